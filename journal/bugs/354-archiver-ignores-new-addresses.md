# Bug 354: an archiver never learns the new address of a replaced machine

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After three machines had been replaced, with SIGHUP to every process, an archiver for all shards stopped archiving.

**Cause.** It reloaded only the access rules, and the stored topology keeps a node's first address.

**Fix.** A reload also takes the client addresses from the file, as on a node.

**Test.** `test_a_reload_replaces_the_addresses_of_the_nodes` in `tests/archive/test_archiver_faults.py`.

**Cost.** None.
