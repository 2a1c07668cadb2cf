# Bug 66: a directory from an earlier `init` is served

**Found by** an independent tester (a model) of disks.

**Symptom.** After 17 restarts of the cluster, one node got its directory from a trial with the same cluster file. In 4 of 9 runs it led again with the trial's balance, and 100 + 1 committed as 1,000. In the others it was down; in the four that were inspected, it failed an invariant of the applier at every start.

**Cause.** `cluster_id` is only a name, the incarnation is compared with nothing outside the directory, and `StartHistory::lacks_progress` cannot judge what precedes its 16 starts. The node recovers as stale, but keeps its log and store, whose terms and indexes match by chance.

**Open. Left to try:** have witnesses remember each node's incarnation and refuse an earlier one, or discard the log and store of a node whose last start no witness can place in its history.

**Test.** `tests/reproductions/directory_of_earlier_cluster_is_served.py`, expected to fail.
