# `finalize-upgrade` exits with 0 while all nodes run the previous release

**Found by** a tester (a model) of the operator's tools.

**Symptom.** It printed "already uses cluster version 5", although the manual says that it refuses.

**Cause.** It requested the newest version that any node supports.

**Fix.** It requests at least the next version, if the command's release has one. The nodes then refuse with "upgrade it first".

**Test.** `TopologyTest.UpgradeIsNotFinalizedWhileAllNodesRunThePreviousRelease`.

**Cost.** An upgrade must be finalized with its own release's command, or before the next one is installed.
