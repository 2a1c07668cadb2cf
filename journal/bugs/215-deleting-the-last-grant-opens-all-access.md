# Deleting the last grant opens all access

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** After the only `[[clients]]` table was deleted, its read-only caller could write everything.

**Cause.** "No grants" meant both "never configured" and "all removed".

**Fix.** A process that loads a grant remembers that, and a node sets `requires_grants` in the stored topology once the cluster version is 6. A process that starts or reloads after that gives a name without a grant nothing, unless its cluster file has no grants and `allow_all_without_grants = true`. An archiver reads its node's topology file. A running node does not apply the flag before its next load, because it would refuse all clients while the first grants reach the nodes one at a time.

Refusing the reload was the other option. It would protect against an old file that is deployed by mistake, but the deleted grant would go on working, and so would a certificate that the same file revokes.

**Wrong first fix.** It created a file in the data directory. A tester (a model) rebuilt a node, which then lacked the file and allowed every certificate. The file was also not gated on the cluster version. The same tester found that the manual omitted that `erase` needs `read`; it now says so.

**Tests.** In `AccessTest`: `DeletingTheLastGrantAllowsNothingUntilTheClusterFileAllowsAll`, `RebuiltNodeAllowsNothingAfterTheLastGrantIsDeleted`, `FirstGrantsOfAnotherNodeApplyOnlyFromTheNextLoad` and `UnfinalizedAccessTest.GrantRequirementIsStoredOnlyOnceTheUpgradeIsFinalized`. Also `test_archiver_admits_nobody_after_the_last_grant_is_deleted` in `tests/server/test_revocation.py`.

**Cost.** One field and one version of the topology, and one setting. A cluster file that lacks its grants by mistake now refuses all clients of that node. A restart forgets the grants until the flag is stored, which needs `finalize-upgrade` and a leader of shard 0. A node that is rebuilt while no peer answers has only its cluster file until it learns the topology. One that was down for all the time that grants existed applies the flag from its next load.

`UnfinalizedAccessTest.ExpectedFailureIfANodeRestartsAfterTheLastGrantIsDeleted` shows the restart before `finalize-upgrade`.

**Why that remains.** Take two clusters of version 5 with TLS: one never had grants, and the other has lost its last. After a restart of all nodes, their cluster files, data directories and messages are equal, because version 5 stores
nothing about grants. So a release either admits every certificate in both, or in neither. The first cluster is the default of 0.3.0, and must upgrade node by node with its file unchanged.

| Option | Why not |
|---|---|
| Refuse to start without grants or `allow_all_without_grants` until the upgrade is finalized | It stops the upgrade of every default cluster. The setting would then stay in those files, and disable this fix for good. |
| Refuse the reload that deletes the last grant | The next restart reads the same file. |
| Ask the peers, which remember it | A restart of all nodes forgets it, and a cut-off node must still decide. |
| Store the flag before version 6 | It misses the grants that only 0.3.0 has loaded, and 0.3.0 must be able to read what is stored. |
