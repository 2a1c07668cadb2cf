# After an interrupted backup, `restore` refuses an intact archive

**Found by** a tester (a model) of the operator's tools.

**Symptom.** The nodes had truncated their logs since the first backup, and the second got SIGINT. `restore` without `--at` and `verify` failed.

**Cause.** Log after a gap without a base looked like a lost base.

**Fix.** `select_newest_instant` takes the last restorable instant if every later gap was known to its writer, and no completed backup is later. It prints a warning.

**Test.** `PruneTest.TheNewestInstantPrecedesAGapOnlyIfItsWriterKnewOfIt`.

**Cost.** If the only base after an archiver's gap is lost, a restore now warns and uses the earlier instant, where it used to fail.
