# Bug 68: a damaged replica that is ahead of the intact copy stops the shard

**Found by** the developer of the fix of [bug 16](bug-16-small-damage-stops-shard.md), as its remainder.

**Symptom.** One copy missed a deposit, one was being rebuilt, and the third found a damaged table. The shard had no leader again, although an intact store and an intact log together held all its data.

**Cause.** A replica that loses its store discards its epochs, and keeps only the end of its log as its bound. It must refuse its vote to a shorter log, because those epochs may be confirmed.

**Open. Left to try:** keep the epochs, and send them to the intact copy before the election.

**Test.** `tests/reproductions/damaged_replica_ahead_of_intact_copy.py`, expected to fail.
