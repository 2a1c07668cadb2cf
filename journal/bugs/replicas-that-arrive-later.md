# Rules that assumed a fixed set of replicas

| Defect | Fix |
|---|---|
| The [restart check](167-health-before-catch-up.md) counted only existing replicas. A node that a shard listed as a copy, but that had yet to create it, reported that it had caught up. | It counts the shards whose leaders list the node. |
| During a repair, that check took the new three copies for the quorum, although the joint membership also needs two of the old ones. | In a joint membership, a node can be spared only if all other voters are ready. |
| A store that failed between its fork and its arrival at the worker was never rebuilt, because the worker had no replica to remove. | The worker keeps the request for its next replica of that shard. A report that crosses a deletion thus empties one later replica needlessly, which only costs a snapshot. |

## Splitting a shard that is moving

`split-shard` does not refuse it, and that stays so. A move can begin between the request and the `Split` record, so the protocol must handle the case anyway: the child inherits the membership with its learner,
and finishes the move itself. A refusal would keep an operator from isolating a hot partition for as long as the controller moves its shard, and would end `--all` halfway. The cost is that the incoming node may fetch the shared
tables twice, so the controller does not split such shards. `SplitDuringMove` has each step, and a twelfth of the simulator's seeds do both.
