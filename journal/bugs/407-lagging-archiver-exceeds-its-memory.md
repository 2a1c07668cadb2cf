# 407: An archiver that is behind can exceed 1 GiB (partly fixed)

**Found** in a benchmark whose host withheld a quarter of the cores' time: an archiver took 1,321 MiB.

**Cause.** Two limits applied to each shard, and so grew with their count: 8 MiB of log before an object was written, and 2 MiB of undecoded epochs in the live feed.

**Fix.** Both are now totals, of 96 and 64 MiB. Above its total, a shard keeps an equal share. An object ends at 4 MiB.
A fixed share was tried first. By calculation it would limit a hot shard among hundreds to a few MB/s, because each small object takes three requests.

**Test.** `test_an_archiver_keeps_a_bounded_part_of_all_logs_in_memory` in `tests/archive/test_feed_catch_up.py`.

**Measurements.** An archiver of 256 shards with 24 consumers was paused during 900 MiB of random writes, and resumed on one core of a saturated machine. These are its peaks in MiB, one for each run.

| Version | Peaks |
|---|---|
| Before | 1,027, 938, 861 |
| Fixed shares, and 128 threads that read | 683 |
| Totals, and 128 threads that read | 1,224 |
| Totals, and 64 threads that read (chosen) | 973, 888 |

They vary more than the versions differ, so they do not show a gain.

**What remains.** The limits of `memory_limits.h` and of the copiers still add up to more than 1 GiB. Also, every reader may hold one epoch of each shard, whatever its size, and a stream holds its step after the feed has dropped it.
A bound needs one budget for all of these, with a rule for who waits. That was not built. No test shows the excess, since no run exceeded the limit repeatably.

**Cost.** A shard that logs more than 4 MiB in a log interval has up to twice as many objects.
