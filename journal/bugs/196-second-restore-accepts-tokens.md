# Two restores of one instant get one cluster id

**Found by** a tester (a model) who tried bug reports of other systems.

**Symptom.** The second cluster accepted a token and a feed cursor of the first, and answered without their writes.

**Cause.** The suggested id was a function of the archive and the instant.

**Fix.** It has eight random hexadecimal digits. Ids that earlier releases have suggested stay valid.

**Test.** `test_two_restores_of_one_instant_get_different_ids` in `tests/archive/test_backup.py`.

**Cost.** None. An operator who reuses an id for a second restore, against the manual, is not detected: a restore never writes to its archive, and each node must be able to repeat it.

`test_refuses_the_id_of_an_earlier_restore_that_has_run` is an expected failure for that. The second restore of a node has the same inputs as the first, so no check of them can refuse it.
