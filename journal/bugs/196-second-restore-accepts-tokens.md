# A second restore accepts the tokens of the first

**Found by** a tester (a model) who tried bug reports of other systems.

**Symptom.** The second cluster accepted a token and a feed cursor of the first, and answered without their writes.

**Cause.** A token named only the cluster id. The suggested id was a function of the archive and the instant, and an operator can also reuse a cluster file.

**Fix.** Tokens and cursors carry the cluster's [incarnation](../decisions/cluster-incarnation.md), which also covers a second `init`. The suggested id has eight random hexadecimal digits.
Those digits were the first fix, and left a reused id undetected. Refusing the second restore is impossible, because it has the same inputs as the first.

**Tests.** `TopologyTest.TokenOfAnEarlierClusterWithTheSameIdIsRefused`, and in `tests/archive/test_backup.py`, `test_second_restore_with_one_id_refuses_the_tokens_and_cursors_of_the_first`
and `test_two_restores_of_one_instant_get_different_ids`.

A leftover directory with added nodes still gave a new node the old incarnation. `ForeignTopologyTest.NewNodeTakesNoIncarnationFromAPeer` and
`TopologyTest.NodeThatFirstStartsAfterShard0HasMovedToAnAddedNodeServes` test [that fix](../decisions/cluster-incarnation.md#added-nodes). The bug remains between two clusters that earlier releases have created.

**Cost.** A new cluster serves only once shard 0 has stored the incarnation. A client that outlives the first cluster gets its writes refused until it restarts, as after any restore.
