# 329: The spool of an earlier cluster with the same id makes the new archive unrestorable

**Found by** an independent tester (a model).

**Symptom.** After a crash and another `init`, the archivers got a new archive, and uploaded the earlier cluster's spooled log to it. `archive status --max-age` passed, but `restore` failed.

**Cause.** A spool knew only its cluster's id.

**Fix.** A spool records the cluster's incarnation before it takes any log. The archiver refuses a cluster or an archive with another one, and names the directory to empty.
The first fix took the value only from the archive, so a spool that had never found one stayed unchecked.

**Tests.** `SpoolTest.WithLogItRefusesTheArchiveOfALaterClusterWithTheSameId`, `TakesNoLogBeforeItKnowsTheIncarnationAndThenRemembersIt`, and `test_refuses_the_spool_of_an_earlier_cluster_that_had_no_archive` in `tests/archive/test_archiver_faults.py`. The first and the last were seen to fail without their fixes.
In the tester's script, `archive status` now fails instead of passing. The script still reports a fault, because nothing is archived until the spools are emptied.

**A related fault,** which another tester (a model) found: an archiver that was killed while it created its spool left one that looked like that of 0.3.0, and was then refused. A placeholder for `destination` now precedes
the object `cluster`, and outlasts a reset. `SpoolTest.AnInterruptedCreationDoesNotPassForASpoolOfThePreviousRelease` shows it.

**Cost.** One object in each spool. A new spool takes no log until a node has answered with its topology, which the archiver asks for every 2 s.
