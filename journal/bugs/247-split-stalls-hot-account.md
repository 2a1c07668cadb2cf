# 247: A split stops a hot account for 6 s, up to three times

**Found by** an independent tester (a model), with `chain` and `split-shard --partition`.

**Cause.** After the split, both shards published the account as hot, and the last list won. The parent's decaying count replaced the child's, and finally erased it.
Origins then chose other deciders, which built the queue of [bug 246](246-handover-stalls-hot-account.md).

**Fix.** Each entry of `ClusterView` has its publisher. Another shard's list replaces it only with a higher rate, and never erases it.

**Test.** `ClusterViewTest.DecayingRateOfASplitShardNeitherReplacesNorErasesThatOfItsChild`.

**Cost.** None that is known.
