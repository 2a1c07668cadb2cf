# Bug 35: a leader whose table writes block keeps its shard

**Found by** an independent tester (a model).

**Symptom.** The leader refused every write for as long as its table writes blocked, and `status` was healthy.

**Cause.** The impairment `store_backlogged` measured the unapplied epochs. Admission refuses work before that backlog can grow.

**Fix.** A store that has taken no write for four election timeouts is impaired too, whatever the reason.

**Test.** `ImpairedLeader.StoreThatTakesNoWritesEndsInAHandover`, `.StoreThatTakesWritesBetweenBacklogsKeepsItsShard`. `AdmissionScenario.SendWaitsForABackloggedStoreAndThenNamesIt` now blocks all copies, since one blocked copy no longer refuses the send.

**Cost.** An overload that keeps one node's store backlogged for 1.8 s moves its shards.
