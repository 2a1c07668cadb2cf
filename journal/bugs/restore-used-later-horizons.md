# A restore applied a retention that was set after its instant

A replay continues past the chosen clock until the shard has resolved it, and the restore kept the horizons of the replay's end. An independent tester set a history retention by
mistake, and restored to 1 to 100 ms before that: 20 to 80 of 100 history rows came back, without an error. The replay now follows the horizons only while they are in effect
at the clock. A plain write waits until its prefix is logged, so its stamp is later than that record, and the same rule keeps its prefix.

The restore also dropped the last purge, as no old log was left. But a base can precede the purge, so erased values returned to the table files, although no read showed them.
The purge is now kept, and the new nodes repeat it. That rewrites their tables once.

Tests: `ReplayTest.IgnoresHorizonsThatTookEffectAfterTheClock`, and the last test of `tests/archive/test_retention.py`.
