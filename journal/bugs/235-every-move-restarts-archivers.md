# Every move restarts all archivers

**Found by** a review of the design, and a tester of the guards (both models).

**Symptom.** With 24 consumers, the feed lagged by up to 70 s during a drain, and the archive by up to 36 s.

**Cause.** The connections, the tasks and the feed's server were built for one topology, and were all replaced at each change.

**Fix.** `ReplicaClient` adopts each new topology, and keeps its connections. Sources look up the replicas at each read. The archiver starts tasks only for shards that are new to it, and the feed's readers add the child of a split while they run.

**Test.** `test_a_move_and_a_split_interrupt_no_consumer` in `tests/archive/test_archiver_faults.py`, `AssemblerTest.ResolvesTheClocksAfterASplitOnceItHasTheChild`.

**Cost.** After a split, the feed still waits for the next poll of the topology, up to 2 s.
