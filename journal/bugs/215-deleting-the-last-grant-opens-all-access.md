# Deleting the last grant opens all access

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** After the only `[[clients]]` table was deleted, its read-only caller could write everything.

**Cause.** "No grants" meant both "never configured" and "all removed".

**Fix.** A process that loads a grant remembers that, and a node sets `requires_grants` in the stored topology once the cluster version is 6. A process that starts or reloads after that gives a name without a grant nothing, unless its cluster file has no grants and `allow_all_without_grants = true`. An archiver reads its node's topology file. A running node does not apply the flag before its next load, because it would refuse all clients while the first grants reach the nodes one at a time.

Refusing the reload was the other option. It would protect against an old file that is deployed by mistake, but the deleted grant would go on working, and so would a certificate that the same file revokes.

**Wrong first fix.** It created a file in the data directory. A tester (a model) rebuilt a node, which then lacked the file and allowed every certificate. The file was also not gated on the cluster version. The same tester found that the manual omitted that `erase` needs `read`; it now says so.

**Tests.** In `AccessTest`: `DeletingTheLastGrantAllowsNothingUntilTheClusterFileAllowsAll`, `RebuiltNodeAllowsNothingAfterTheLastGrantIsDeleted`, `FirstGrantsOfAnotherNodeApplyOnlyFromTheNextLoad` and `UnfinalizedAccessTest.GrantRequirementIsStoredOnlyOnceTheUpgradeIsFinalized`. Also `test_archiver_admits_nobody_after_the_last_grant_is_deleted` in `tests/server/test_revocation.py`.

**Before `finalize-upgrade`** the topology has no such field, so a restart used to forget the grants. A node now also creates the file `requires_grants` in its data directory, which its archiver reads too.
Nodes report the flag with their topology, and `join` and `rebuild` create the file if any peer has it. That closes the gap of the first fix. The file is the one exception to the gate on the cluster version:
0.3.0 ignores it, so a node can still go back. `UnfinalizedAccessTest.RestartedNodeAllowsNothing` and `RebuiltNodeLearnsTheGrantRequirementFromAnyPeer` test it.

| Other option | Why not |
|---|---|
| Refuse to start without grants or `allow_all_without_grants` until the upgrade is finalized | It stops the upgrade of every default cluster. The setting would then stay in those files, and disable this fix for good. |
| Ask the peers at each start | A restart of all nodes forgets it, and a cut-off node must still decide. |
| Store the flag in the topology before version 6 | 0.3.0 must be able to decode that. |

**Cost.** One field and one version of the topology, one file and one setting. A cluster file that lacks its grants by mistake now refuses all clients of that node.
A node that is rebuilt while no peer of this release answers has only its cluster file until it learns a topology with the flag, so until `finalize-upgrade` at the earliest.
That remains a known issue (`ExpectedFailureIfANodeIsRebuiltWithoutPeers`): its directory equals that of a cluster that never had grants. `--topology-from` avoids it. One that was down for all the time that grants existed applies the flag from its next load.
Grants that only 0.3.0 has loaded leave no trace, so such a cluster equals one that never had any.
