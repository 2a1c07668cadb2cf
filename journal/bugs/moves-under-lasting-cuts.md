# Shards that stopped under lasting cuts

The simulator's check of progress under lasting link faults had been off for seeds that move or split. [With it restored](../decisions/loosened-checks.md#the-simulator-after-moves-and-splits), and every such seed
forced to have lasting faults, at least seven of the first 900 seeds failed. None lost data. In each, two connected copies could have continued.

| Cause | Fix | Test |
|---|---|---|
| A link that was cut during a pause kept a round trip of many seconds, which no later sample corrected. Election timeouts grow with it, so a follower waited more than 30 s. This needs no move. | A disconnected link reports at most the link timeout. | `LinkMonitor.ForgetsTheRoundTrip…` |
| A leader's only direct link went to the learner at its own site. That counted as contact, but an epoch needs two sites. | Contact and campaigns need a copy at another site. | `Move.LeaderThatReachesOnlyALearner…` |
| A leader's only direct link went to a learner elsewhere. A follower that did not hear it still sent statuses, and those counted as a quorum. | A status counts as contact only from a reachable node. | `Move.LeaderThatReachesOnlyItsLearner…` |
| An outgoing leader handed over to a copy that reached only that leader. The successor removed it, lost its quorum, and the former leader was elected again, every 5.5 s. | A copy accepts a shard, and a leader removes a learner, only with a link to another slot's copy. | `Move.OutgoingLeaderStays…` |
| A parent logged `Split` before it had admitted the current incarnations. The child inherited the outdated list, so its first election needed all three copies. | `Split` waits until the membership is durable and no change is due. | `Split.ChildOfARebootedCopy…` |

## Open

Seed 52005322 of `fdbc94b5` fails the check without any cut. It has 13 shards on three nodes, and a pool of 2 KiB for the epoch packets of each node. No leader changes, and the followers of the failing shard advance, but they receive
less than half of the epochs that are sealed. So do those on links without a fault. The pool is the likely limit, as in [seed 31221](../decisions/votes-belong-to-incarnations.md#open); that was not confirmed with a larger one.
The check was not relaxed for it.
