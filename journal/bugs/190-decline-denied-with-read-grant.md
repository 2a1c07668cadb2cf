# Bug 190: a declined `transact` stays unknown, and its repeat pays

**Found by** an independent tester (a model) of the clients.

**Symptom.** A caller that may only read the exchange rates got `Unknown` for every `Decline`. After a deposit, the repeat that `Unknown` asks for committed.

**Cause.** The send that stores the rejection had a `DELETE` in every partition that the body had read, which needs a write grant.

**Fix.** If that send is denied, the library sends it again with checks in the partitions that were only read. The id is then stored in `id_partition` and the written partitions, as that of a commit is.

The first attempt always used checks, and failed `test_exception_excludes_a_delayed_send_without_id_partition`: a caller with all grants would have lost the rejection in the partitions that it read. It would also have changed the operations under ids that earlier releases have stored.

**Test.** `tests/client_cluster/test_grants.py`, and `InteractiveTest.DeclineNeedsNoWriteGrantForWhatTheBodyRead`. Only C++ and Python have `transact`.

**Cost.** Such a decline takes one more round trip to its node, which logs the denial.
