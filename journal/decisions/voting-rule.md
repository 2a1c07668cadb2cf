# When a replica may vote

This is the rule of release 0.2.0. [Votes now belong to incarnations](votes-belong-to-incarnations.md).

## The problem

Eleven of the sixteen known ways to lose confirmed data had one cause: a replica voted although it could not show that it still held
what it had acknowledged. The witnesses were to notice a disk that had gone back. They forgot (bug 1), never knew (2, 11), answered late (8), were
misled (9) or were different ones (10). Each could be patched, but not all: a confirmation needs two nodes, so two nodes can always know something
that nobody else does.

## The rule

A replica votes and counts as a copy only if it knows a bound of all that it has acknowledged, and it elects no log that ends before that bound.
[The list of rules](../../src/protocol/replication/README.md#lost-and-stale-disks) has the four sources of a bound.

The argument for the bound from two peers, with faulty disks at one site at a time:

- An epoch that was confirmed with this replica's publication was also published by a peer, or will be. It came from a leader that is one of
  the peers, or from this replica's earlier process. So a peer's log has it, and the greater of their log ends covers it.
- A peer accepts no frame of this replica's earlier process once it has answered the new one. An epoch of a *peer's* earlier process could still be on its way
  to the other peer, and exist nowhere else. So an answer counts only from a process that has been connected to the third replica, or [whose earlier terms that one has left](../bugs/reboot-beside-cut-link.md), and a bound
  is the maximum of two consecutive rounds.
- A vote of this replica mattered only if a peer has that term. So it takes the greater term of the two, and casts no vote in it.
- If a peer is recovering, that peer has the faulty disk, and this replica's own log is whole.

Every such bound holds by itself, so the replica keeps asking and uses the least. With only the first, two rebooted followers would wait for ever for the
unconfirmed tail of a leader that then lost its disk (`DiskVerification.BoundFallsIfThePeerThatSetItLosesItsDisk`).

## Restarts while a site is down

With only that rule, every restart needs both peers. Bug 39 asks for the opposite. The two cannot both be had from disks and messages alone. Let A and B be cut off
together, B die, and A restart. Whether they confirmed something and A was then restored from a block snapshot, or nothing happened, the others see the same.

| Option | Why not, or why |
|---|---|
| Inode numbers and change times | They reveal a copy, but not a block snapshot or a lost frame. Their silence proves nothing. |
| Witnesses pass on what they have seen | It passes the tester's script, in which B still reaches the others. It fails if A and B are cut off together. |
| A and C agree durably that B is out, and A needs a third node's consent to readmit B | Sound, and it covers reboots. But A and B could then not confirm when C fails just as B returns, which works today and takes no disk fault. |
| A mark of a clean stop | A backup of a stopped node has it too (bug 10). It would have to name the one witness that the next start must reach. Not built; it would cover planned reboots. |
| **The last sync's position in shared memory** | Chosen. It is proof, not silence, it costs one `pwrite` to memory per sync, and partitions are as available as before. A reboot loses it. |

The shared memory is named by cluster, node and peer address, not by directory. Otherwise an old directory would keep its proof while the node ran on a new one.

## What now waits

In each case a replica is unverified and one of its peers is unreachable. The shard then has one voting copy, until the peer returns, even on an empty disk, or
until `waive-site`.

- A machine reboots, or a container starts with a new `/dev/shm`, while a peer is down. With five sites this needed no operator before.
- A peer fails while the machine is down, or before the replica has caught up after the reboot.
- All machines lose power, and one does not return.
- A new or upgraded cluster, or a local one after `cluster down`, starts without one of its nodes.

Three more cases wait, although all nodes run:

- A restored disk beside an empty one, also in a restore of the whole cluster, until `waive-site` ([bug 80](../bugs/80-empty-and-restored-disk.md)).
- Rebooted peers of a disk of another history, until that disk is replaced ([bug 66](../bugs/66-directory-of-earlier-cluster.md)).
- A node whose volume is not mounted, or whose disk is from before its first start or the upgrade, exits until the volume is mounted or `rebuild` is run.

The loss of one site, a restart of any processes, and a power loss of all nodes that all return need no operator. With three sites, less waits than before.

## Evidence

The simulator used to restore a backup only after the witnesses had seen later writes, and waived sites as an operator would. Both are gone. It now
reboots machines, restores backups of any age, and drops the end of a log as all nodes crash. The planted bug `unverified_replica_votes` is the behavior of
`2334fa5`, and failed 10 of the first 763 seeds. `forget_lost_epochs` failed 9 of 1,000.

A second reader (a model) then added only the new faults to the sources of `2334fa5` itself, which have the same oracles:

| Run on `2334fa5` | Result |
|---|---|
| Its simulator, with lost log ends and backups of any age, seeds 1 to 1,000 | 5 fail. In four a replica applies another epoch at an index that was applied, and in one a node votes twice. |
| Its `chaos`, with the faults of `73d9147`, two runs of 240 s | Both pass. They had five damaged log ends. |
| The same, with a damaged log end beside a lagging copy in every episode, three runs of 150 s | One fails, after 34 such faults in all: the final read lacks a confirmed transfer. The fixed code passes those three runs, which had 22 such faults. |

So both oracles detect the loss, but a short run of `chaos` rarely causes it. The promise check aims better ([K65](loosened-checks.md#the-fault-runs-k65)).

A wrong guess: the first test of two histories restored four disks at the instant of their crash. Hellos of the dead processes were still in flight,
and told the restored nodes that all of them were stale.
