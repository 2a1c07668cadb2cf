# The rules of replication in 0.3.0

[The manual](../../docs/internals/replication.md) explains the idea. This entry records the exact rules, with their thresholds, that the decisions on
[failover](fast-failover.md), [incarnations](votes-belong-to-incarnations.md), [arbiters](arbiters.md) and [moving copies](moving-copies.md) led to.

## Epochs, watermarks and cuts

A leader appends records to its open **epoch**, and seals it within about a millisecond. An idle shard seals
epochs only to [log its clock](../../docs/internals/architecture.md#snapshot-reads). Election and log matching follow Raft, with pre-vote and check-quorum; an epoch is a log entry.

A **position** is a shard, a term and an epoch index. After fsync, a replica publishes its last position if
that is in its current term. Publications of two [slots](#membership) in one term give the term's **watermark**, so each node learns of
durability by the shortest path.

A publication goes to the nodes with a copy of one of the worker's shards, and to those that **demand** publications, as a node does until a second after its last transaction (`durability/publisher.h`).
If it has to wait for a frame, only the latest is sent. An idle node takes the watermarks from the leaders' heartbeats.

A new leader announces the last index of every earlier term in its log. These **cuts** take effect when its
first epoch is durable. A position is **durable** if its term's watermark or cut reaches it, and **lost** if a
later term's cuts end before it or omit its term.

## Failover

Nodes that share a shard send each other a datagram at least every 20 ms, and a **beacon** if they have nothing else. A node **suspects** a peer after 100 ms without any datagram, and regards it as **failed** after 250 ms
(`session/failure_detector.cc`). Both timeouts are fractions of `election_timeout`, and grow with the longest silence of the last minute. Time in which the node itself did not run does not count.

1. Once the leader is suspected, messages for it wait, and the two followers report their log ends to each other. From the two reports, both derive the same **successor**: a follower that can lead, is healthy and is not on
   [probation](#returning-home). If both are, the failed node's shards are divided so that the two lead equal loads, measured in logged bytes (`replication/successor_choice.cc`).
2. Once the leader has failed, the other follower syncs a vote for the successor in the next term, and sends it unasked, together with the epochs that the successor lacks. It must have heard the successor during the whole silence.
3. The successor counts that vote only if it has voted for no other in that term, has all epochs of the voter, and the two are [listed incarnations](#membership).
4. The voter also tells all nodes, which send to the successor without waiting for its announcement. They answer the sends that the failed node has not reported on as unknown, so clients resend them at once.

A shard thus confirms again after the timeout and one trip around its sites. A pause of a whole node that exceeds the timeout costs an election. In all other cases, as when only a worker or a disk of the leader hangs,
a follower starts an ordinary election after `election_timeout` without a message of its shard's leader.

## Handovers

A leader hands over at a planned stop, when the shard's home replica has caught up, and when it is
[impaired](../../docs/operations/monitoring.md#health-checks): it runs, but cannot do its work. One rule covers all impairments (`replication/replica_health.h`).
The shard goes to a follower that has had none for 4 s, and a leader that is impaired again soon stays away twice as long each time, up to 64 s.

A stopping node divides its shards like a failed one. A leader announces a
handover first, waits for every other leader to confirm that it names this shard as decider no more, and finishes
the attempts that do. It then sends its vote behind its last epochs. So a handover aborts nothing, unless that takes more than about four seconds, or
[stalled syncs](../../docs/operations/restart.md#planned-restarts-and-slow-disks) leave the shard without a leader for two seconds.

It does not wait for the attempts that it has begun as their origin, and its successor cannot repeat them. So it returns those sends to their gateways, each with
its provisional verdict. If such a send then ends in a lock conflict or a presumed abort, the gateway submits it again under another send id, which no late report can reach.

### Returning home

A shard returns once its home replica has kept up for a second, and the other replicas of that node have caught up too, for which it waits at most 10 s. A node's shards return 400 ms apart, or faster if that would take over 8 s.

Each node counts how often a peer has become unreachable while it led a shard, except while it is cut off itself, and halves the count every hour (`replication/peer_health.cc`). From the second such failure, the peer is on **probation**
until it has been reachable for `leader_probation` without interruption. Each further failure doubles that, up to 64 times. A node on probation leads only if no other copy can, or if an operator moves a shard to it.

## Snapshots

A follower that needs epochs which the leader's log no longer has is offered a snapshot, and pulls it from one **source** (`replication/snapshot_fetcher.cc`). That is a copy at its own site if there is one, as in a move. Otherwise the
shard's id chooses between the two nearest copies that are up to date, so a node that rebuilds many shards loads both.

Each copy has its own files, so another source means starting again. A transfer therefore keeps its source whichever replica leads, and waits for a silent one as long as it has received from it, up to 5 minutes. All copies keep the log that follows the snapshot.

The follower requests up to 16 chunks of 2 MiB at once. That window shrinks when a chunk waits more than 150 ms for the link, when the follower's disk falls behind, or when the node's memory for packets is half used. Chunks travel in the lane with the lowest priority.

## Lost and stale disks

Raft assumes that a voter never forgets. A disk cannot prove that, because a restored disk looks like one whose node crashed earlier. So votes belong to **incarnations** (`ports/incarnation.h`), not to nodes.

The **local witness**, in shared memory, has the position of the log's last sync, and no restore of a disk changes it. A process continues the last incarnation in its log only if the witness names that
incarnation, the log has that sync, and no other process locks the witness. A reboot, another machine, a restore or a damaged log end begins a new incarnation, which each shard must admit.

A replica that loses only its store or older epochs keeps its incarnation, and stores the end of its former log as its **bound**. A replica whose log ends before its bound does not campaign, and its incarnation elects no log
that does. It sends a candidate the epochs that it lacks (`replication/tail_transfer.cc`).

## Membership

A shard logs its **membership** in epoch headers: its copies, and three **voters**, each a node and an incarnation in a numbered **slot**. A membership applies once it is appended. The first one lists incarnation 0, which no process has.

A **quorum** (`replication/quorum.cc`) is two listed incarnations, or all three nodes in any incarnation. Such **unanimity** is safe because two sites have each durable epoch, and only one has faulty disks. The receiver of a
reply decides what it counts for. It counts only a process that it had heard before it began that election or sealed that epoch.

- **Elections.** Any replica votes, for one incarnation per term. The candidate counts by the last membership in its log.
- **Durability.** An epoch is durable when two sites store it and a quorum has acknowledged it. A replica publishes only if it and its leader hold a slot. The leader counts all other quorums, and announces their watermark
  (`replication/leader_quorum.cc`). A voter that is far behind, or reachable only through a relay, acknowledges by raising its bound.
- **Changes.** A leader that hears a new incarnation logs a **joint** membership, which needs a quorum of both the old and the new list, and then the final one. Each step waits until the term's watermark has reached the previous one.

A [waiver](../../docs/operations/repair.md#a-reboot-while-a-site-is-down) lets a replica also count for the earlier incarnations that its log lists on the same machine. It skips 256 terms, which keeps apart any history that it lacks.

### Arbiters

While a copy is absent, a reboot of another would leave no quorum. So once a copy has been unreachable for 5 s, the leader gives its slot to an **arbiter**: the nearest reachable node without a copy, at a site without another voter
(`replication/voter_placement.cc`). Every node keeps a term, a vote and a bound for every shard (`replication/arbiters.cc`). An arbiter needs nothing else: it receives no data, and acknowledges by raising its bound.
Two copies must still store each epoch, so a leader without a direct link to another copy moves no slot.

The absent node stays a copy, and gets its slot back as soon as it answers, or if the arbiter is being drained or removed. Until then, it and one other copy cannot confirm without the arbiter. Each move of a slot resets the [common end](#detecting-faults-at-two-sites).

### Moving a copy

The [topology](../../docs/internals/topology.md) names each shard's desired copies, and the shard's leader changes its membership until it has them (`replication/copy_placement.cc`). It moves one copy at a time:

1. It logs the incoming node as a fourth copy, the **learner**, which has no slot. That node finds itself in the leader's heartbeat, creates an empty replica, and catches up from a snapshot and the log.
2. Once the learner receives epochs as they are sealed, a joint membership gives it the slot of the outgoing copy, which becomes the learner.
3. If the leader is the outgoing copy, it hands over, preferably to the new home. Its own vote no longer counts, so the shard pauses for one round trip.
4. The leader removes the learner.

No step is stored outside the membership, so any later leader continues a move, or undoes one that the topology has cancelled. The membership records the topology version, and a leader with an earlier one changes no copy.
Step 1 waits for nothing, so one copy and an arbiter can repair a shard.

A durable membership **releases** every node that it does not list as a copy. Heartbeats carry its position. Such a node raises its term and its bound to that position, and then deletes its replica, if it has one. It ignores
a release that its log has passed, because it may have been added again. A node without a copy applies releases too, also after each start. So a restored disk whose old membership names it cannot be elected with its vote.

A bound that a leader has set is always stored at two sites, so no vote ignores it. Only a bound from lost epochs may be after every log.

## Detecting faults at two sites

Unanimity fails if two sites have lost data. A site has lost data if its storage says so, if it lost epochs that the candidate lacks too, or if its log and bound end before the **common end**, a logged position that all three had acknowledged.
The exception is a restored cluster: all three sites report a loss, and at least two of those are restores. Before an election by unanimity or by a waiver, the candidate also asks all reachable nodes for their watermarks, and a later one vetoes it.

Terms and indexes repeat when a cluster is created again or restored. So each leader draws a random **term id**. Two replicas have different histories if a term has two ids, or an index two durable epochs
(`replication/history_check.cc`). They neither follow nor elect each other, so a disk of another history is kept, but never used. A running node exits if a leader announces a history that contradicts what it has seen confirmed.
A directory that is still as `init` or an upgrade left it exits if a peer's membership shows that its node has run on another one.
