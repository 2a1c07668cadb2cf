# A backup that starts during an outage waits for its whole timeout

**Found by** an earlier check of the promises (by a model).

**Symptom.** After moves or splits, it succeeded only after 61 s.

**Cause.** It kept the placement of the cluster file until an attempt had failed, and then started again, any number of times.

**Fix.** It polls the topology while it runs. It follows moves, and adds the children that it finds in the logs, so it never starts again.

**Test.** `test_a_backup_that_starts_during_an_outage_follows_the_stored_topology` in `tests/archive/test_archiver_faults.py`.

**Cost.** None.
