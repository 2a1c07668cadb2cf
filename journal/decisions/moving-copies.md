# Moving copies

[The list of rules](../../src/protocol/replication/README.md#moving-a-copy) has the steps.

## The problem

A replica took its peers from the topology, and a worker refused messages about a shard from any other node. So no copy could move, and a lost site left two copies for good.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who drives a move | A controller that stores steps, or each leader from the difference between its membership and the topology | The leader. Nothing needs fencing, and cancelling is one more change of the topology |
| How many copies move at once | Any number, or one learner | One. The slot of a copy stays its index, and a shard sends at most four streams |
| How a node learns of its copy or its release | A message from the leader, repeated until it is acknowledged, or the heartbeat that all nodes get anyway | The heartbeat. It costs about 13 bytes, and needs no state in the leader. It also reaches a node that was down during the move, or whose disk is restored years later |
| How the home copy moves | Hand over to a remote copy first, or let the outgoing leader lead without a slot | The latter. The former takes two handovers, and seconds of remote provisional answers. The new home needs a remote vote, so the shard pauses for one round trip |

## What building it changed

- **A bound has two kinds.** A replica whose log ended before its bound was allowed to ignore that bound in a unanimous election, as the one faulty site. A released node that is added again has an empty log and a bound, but no
  fault. With a silently restored second node and a stale third, that would have elected a log without confirmed epochs. `VoteState::promised_end` now keeps the bound that leaders have set, and no vote ignores it. The same hole
  existed, more narrowly, for a lagging copy that had acknowledged by its bound and then restarted.
- **A release ends a known data loss.** A joined node starts like a rebuilt one. If it kept that mark until its first admission, a disk fault at another site during its first move would count as the second. A learner that leads releases itself.
- **The new home must have heard the other copies.** A vote counts only from a process that was heard before the election, and the outgoing leader's vote is not enough. `HistoryReply` now names its process.
- **Adding a learner waits for nothing, and neither does replacing one that is unreachable.** Neither changes a quorum, and a shard with one copy and an arbiter has no durable epoch without it.
- **A replica is released by the leader's watermark,** not by the epoch that removed it. In one of 1,000 seeds, a removed learner installed a snapshot that included that epoch, and then ignored its release for the rest of the term.
- **The admission queue crashed** when a shard's home changed while a client's sends were waiting, because their flow changed its group. The first 100 seeds with moves found it.

## Tests

A quarter of the random seeds move copies, cancel and redirect moves, and add, drain and remove nodes during their other faults. The monitor checks that every deletion follows a durable release, and that voters and copies are at three sites.
Five planted bugs cover the rules of releases and bounds. Runs with lasting link faults first checked their progress only without moves, which hid [four defects](../bugs/moves-under-lasting-cuts.md).

`NewReplicaContinuesWithTheBoundOfTheDeletedOne` expected the new replica to be recovering, and now expects it to be unverified: it has lost nothing. Its checks that no election succeeds and that no write is lost are unchanged.
