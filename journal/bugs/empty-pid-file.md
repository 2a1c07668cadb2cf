# A start returned before its pid file was written

**Found by** a developer (a model), when a reproduction ended in a `ValueError`.

**Symptom.** `Cluster.is_running` of the reproductions read an empty pid file directly after `tideline cluster fault start`.

**Cause.** The starter empties and locks the file, and the child writes its pid. The command did not wait for that. The product's own readers did, because they go by the lock.

**Fix.** A start waits for the pid. An atomic rename is no option, because the lock belongs to the file's inode. `is_running` now tests the lock too, so neither a concurrent start nor a reused pid misleads it.

**Test.** `LocalClusterTest.PidFileIsCompleteWhenAStartReturns`, which fails without the wait.

**Cost.** Each start of a local node waits until its shell runs.
