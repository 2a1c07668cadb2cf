# Deadlines of erasures, and the age of stamps

Bugs [171](../bugs/171-retention-set-during-clock-jump.md), [203](../bugs/203-retention-set-cancels-erasure.md) and [205](../bugs/205-no-expiry-after-clock-jump.md) had one root: a horizon was the time of day minus the current policy's
duration, and each of the two can change. Unless a row says otherwise, the rejected options were reasoned through, not built.

## Where an erasure keeps its deadline

| Option | Verdict |
|---|---|
| Refuse a longer retention while an erasure is pending | With daily erasures, nobody could put data on hold, and the check races with `erase`. Kept only for cluster version 5. |
| Recover the old duration from the horizon's grace period | Needs no format, but holds one duration. An erasure under the longer policy would expire other customers' results early. |
| A time of day for each erasure | The list grows with the erasures, and the time is wrong after a jump. |
| **A duration for all results up to a clock** | Chosen. A later erasure with the same or a shorter duration replaces the earlier ones, so a cluster usually has one entry. |

Each shard could derive the duration from its own policy. That fails for a shard that hears of the longer policy first, so the limits travel with the settings.

## How old a stamp is

| Option | Verdict |
|---|---|
| Wait for the duration, then raise the horizon to the erasure's clock | Completes erasures, but history and other results still stay. |
| Let a shard's clock keep running while it is ahead | It would never rejoin the time of day, and the data from before the jump would expire early by the jump's length. |
| Samples of the shard's clock with the time of day | The first design. Clocks that fall back a year give a sample that is a year old at once, and expires everything. |
| Samples with an age, counted on the leader's monotonic clock | Built first. It passed 1,800 seeds, and then 2 of 1,500 expired history early, both with skewed clocks: one node's monotonic clock can run fast. |
| **An age that counts only the time that both clocks confirm** | Chosen, with a margin of 2 s. Without that, one of those seeds still failed: a leader's estimate of the time of day may gain up to its error bound. Time without a leader is not counted, which only delays. |

A sample is dropped if its neighbours are within a quarter of their age. The test of a retention of 10,000 steps stays below 100 samples.

## The format

Both lists are in `RetentionRecord`, behind a marker byte before its last field. A checkpoint has further data after the record, so a trailing field could not be recognized. A record without them has the
encoding of 0.3.0, and a leader omits them below cluster version 6. So the data directory needs no new version.
