# An unmounted archive is created again, and gets the spools

**Found by** a tester (a model) of the operator's tools.

**Symptom.** While the volume was unmounted for 40 s, the archivers wrote the log below the mount point. The real archive kept a gap, with no warning.

**Cause.** The directory store created every missing parent, and took an absent directory for an empty one. Nothing ever went back to copy epochs that an archive lacked.

**Fix.** An open directory store checks for the object `cluster` before and after each write, and wherever it finds nothing. The spool records that it has found its archive, so a restarted archiver does not create one either. An upload that does not continue the archived log starts a repair from the replicas (`gap_repair.cc`), as does each `backup`.

**The first fix was incomplete,** as a tester (a model) showed. After the prefix of a bucket was emptied, running archivers went on writing there without `cluster`, and exited with 0. `restore` and `backup` then refused the remains. An archive now reads `cluster` before each write. Also, a spool of 0.3.0 has no record of its archive, so the first start after the upgrade created one in the mount point. Such a spool now counts as having found it.

**Test.** `SpoolTest.ASpoolOfThePreviousReleaseHasFoundItsArchive`, `test_an_archiver_writes_nothing_to_a_deleted_archive` in `tests/archive/test_s3_errors.py`, `DirectoryStoreTest.AnAbsentVolumeIsNotAnEmptyStore`, and `test_writes_nothing_to_the_mount_point_of_an_absent_archive` and `test_repairs_a_gap_from_the_nodes` in `tests/archive/test_archiver_faults.py`.

**Cost.** A few more `stat` calls for each object, and a read of `cluster` before each write. Whoever deletes an archive on purpose runs `backup` or empties the spools before archivers use that URL again, as does whoever changes the URL at the first start after the upgrade. A repair looks only at the log after the second newest base.
