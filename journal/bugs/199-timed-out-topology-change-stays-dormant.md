# A topology change whose command timed out took effect with the next repair

**Found** by a model's design review, and reproduced by a tester, also a model: the followers of shard 0 paused between the read and the write of `split-shard`. The command timed out,
and `status --settled` showed five shards. The sixth appeared when a node failed and the controller made its first change.

**Cause.** Only the caller of a change adopted the row, and only if it got the answer. A change also waited for the changer's mutex beyond its deadline.

**Fix.** The controller's node reads the row in each new term of shard 0, and at most once a second after that shard has applied any write. `status --settled` has it read the row once more before it succeeds; that strict read waits for a write that the leader has executed.
The wait for the mutex ends at the deadline, and the controller logs why it cannot store a step.

| Option | Verdict |
|---|---|
| The caller keeps waiting in the background | It can crash. |
| The write expires, by a check of `now` | Changes would need a majority of clocks. |
| Replicas report an applied write of the row | A restart or a snapshot skips that write, so a read is needed anyway. |
| Read it every second | Tried first. Each read logs a page, which would use up the last 16 MiB of a full disk in about an hour. |
| Read it only after a new term or a write | Chosen. |

**Test.** `TopologyTest.ChangeThatOnlyShardZeroStoresIsAdoptedWithoutAnotherChange`.

**Cost.** One strict read a second while shard 0 has writes. The counters of sends omit a node's own transactions. A write that waits in a paused process can still arrive later, if no other change has; it then shows within a second.
