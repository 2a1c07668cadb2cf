# Bug 23: a fresh snapshot had a later commit and lacked an earlier one

**Found by** an independent tester (a model) of snapshot reads, from a caveat in the manual. A tester of histories found the same cause in stamped rows.

**How it showed.** With one site 0.8 s ahead, which the manual permits, 29 to 113 pairs in 100 fresh snapshots had a put without one that was
confirmed before it was sent. With a slow link as well, the stamped rows of one partition sorted against real time.

**Cause.** A snapshot is a prefix of the stamps' order. The other sites adopted the fast clock only from heartbeats, and stood still between them,
so they were up to 100 ms plus a one-way delay behind. A confirmation takes less.

## Fix

Before a later transaction reaches leader B, the earlier one's epoch has travelled from its decider A to a second replica, has been synced, and has
been reported to a client. That path is longer than the direct one from A to B. So it suffices that B lags A by no more than the direct delay. Two
mechanisms give that, and each covers the other's gap:

- **Every node follows the highest time of day that is not wrong** (`session/clock_guard.cc`). It intersects its samples of each
  peer's clock, so a late or lost message changes nothing, and takes the middle if that clock is certainly ahead. Only uncorrected clocks are exchanged, so no error circulates. This needs a sample
  since the last step of a clock, and does not help while the stamps are ahead of every time of day.
- **A worker announces its stamps** to all others in the iteration that creates them, and later stamps exceed them. This needs no time of day, but
  the announcement must not be delayed.

| Rejected | Why |
|---|---|
| Wait out the clock error before a confirmation, as Spanner does | A second for each payment. |
| Always take the middle of a sample | An asymmetric delay would create skew between clocks that are right. |
| Always take its lower bound | Built first. It suffices by the argument above, but with no margin: a test client that is at two sites at once still reversed 1 of 8 histories in two of three runs. |
| Extrapolate the stamps' clock | The fastest oscillator would lead for ever, and stamps that are ahead would never return to the true time. |
| Choose the snapshot's clock in further rounds | Each round covers the predecessors of the commits so far, and admits new ones. Under load it never ends. |
| Hold confirmations above the snapshot's clock until all leaders have passed it | It is exact, but writers would wait for readers, and for the slowest shard. |

## What remains

The order can still be wrong if both mechanisms fail at once: the clocks differ, and the direct link from A to B is slower than the way through a replica
and the client, either since before the clocks came to differ or for so long that the sample has expired or drifted.

No protocol closes this without a wait. Let A's messages to B be delayed, and let the client go from A's confirmation to B. B cannot tell this run from
one without A's commit, so it chooses the same stamp, while A's clock can be ahead by the whole permitted error. Either A confirms only after B has heard
it or the error has passed, or B waits for A. Each makes a write wait for a site that it does not touch, or for a second.

## Tests and cost

`tests/scenarios/stamp_order_test.cc`, whose last test is expected to fail and shows the remainder, and `ClockGuardTest.FollowsTheHighestClockThatIsNotWrong`.
One expectation of `ReplacesReadingThatJumpsBetweenSamples` changed: a reading that is a second slow is now raised to the peers' time.

Each iteration that commits broadcasts about 12 bytes more, which under light load can be a packet of its own. Stamps follow the fastest permitted clock,
as they did through heartbeats.
