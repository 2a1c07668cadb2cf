# Placement rules got lost

Testers, all models, **found** four cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An added `dedicated` node got half of its site's copies | The request had no such field | It has. The command fails if a node of 0.3.0 has ignored it. | `TopologyTest.NodeThatMissedAnAdditionLearnsOfItFromTheNewNodeAlone` |
| Balancing moved the child of a pinned shard | The child did not inherit the pin | It does | `Splitting.ChildOfAPinnedShardIsPinned` |
| The inherited move of a child was cancelled at once | Its placement version of 0 equalled that of a new entry, whose time of progress stayed 0 | A new entry gets the time | `Cancellation.MoveThatAChildInheritsHasNotStalledAtItsFirstSample` |
| A shard whose writes all went to one partition was split | Dominance showed only in the halves of an earlier split | Each copy runs a weighted majority vote over the rows that it applies, and reports the result | `DominanceMeter.*`, `Splitting.SkipsAShardWhoseCopiesReportADominantPartition` |

**Cost.** The vote takes a few additions and comparisons for each applied row; that was not measured. Its report needs cluster version 6. A shard whose *size* is one partition is still split once.
