# Bug 61: copies of running nodes restore to a cluster without leaders

**Found by** an earlier review; an independent tester (a model) of the operator's tools reproduced it.

**Symptom.** Five data directories, copied 2 s apart under load, restore to nodes that recover for ever.

**Cause.** Each later copy remembers more of the earlier ones than they hold, so the witnesses call those stale. They are right: such copies are no state that the cluster was ever in, and a transfer may be on one shard only.

**Fix.** `status` names the cause, and the manual says how to copy a cluster. Starting from such copies would need a consistent cut across shards, which is a backup feature. The shards still wait, and the manual no longer promises this procedure, so it is a documented limit.

**Test.** `tests/reproductions/restore_of_running_copies.py`, expected to fail; `ClusterStatus.NamesTheCausesOfAWaitForDisks`.

**Cost.** None.

**Since 0.3.0,** [`tideline backup`](../decisions/archive.md) replaces this procedure. The handling of such copies has not been changed for it.
