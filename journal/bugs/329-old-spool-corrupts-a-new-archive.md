# 329: The spool of an earlier cluster with the same id makes the new archive unrestorable

**Found by** an independent tester (a model).

**Symptom.** After a crash and another `init`, the archivers got a new archive, and uploaded the earlier cluster's spooled log to it. `archive status --max-age` passed, but `restore` failed.

**Cause.** A spool knew only its cluster's id.

**Fix.** A spool records the incarnation of the first archive that it finds. Before any upload, the archiver refuses an archive with another one, and names the directory to empty.

**Test.** `SpoolTest.WithLogItRefusesTheArchiveOfALaterClusterWithTheSameId`. It was seen to fail without the comparison of incarnations.
In the tester's script, `archive status` now fails instead of passing. The script still reports a fault, because nothing is archived until the spools are emptied.

**Cost.** One object in the spools of clusters that were created at cluster version 6. A spool that has never found any archive is still not checked.
