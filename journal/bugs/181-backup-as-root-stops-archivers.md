# One `backup` as root stops the archivers' bases and prunes

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** The archivers could not read the new base, so they took no further one and pruned nothing. `archive status --max-age` passed.

**Cause.** Objects had mode 0600 and the owner of their writer. The alert looked only at the log.

**Fix.** What root writes goes to the owner of the archive, and a group that may write to the archive's directory gets the owner's access. An archiver whose prune has failed for 10 minutes, or whose base has for a base interval, writes an object `failure/TASK`, and `archive status --max-age` fails with its text.

**Test.** `DirectoryStoreTest.WhatRootWritesBelongsToTheOwnerOfTheStore` and `ObjectsAreSharedOnlyWithAGroupThatMayWriteToTheDirectory`, and `test_status_reports_a_prune_that_keeps_failing` in `tests/archive/test_s3_errors.py`.

**Cost.** A new kind of object, which earlier releases ignore, and one more list in `archive status`. Objects that root has written earlier need a `chown`.
