# 427 (open): The resend of a committed write is aborted as `time_unknown`

**Found by** the tester (a model) of [the final check](../decisions/promise-check-0.4.0.md). The fix of [bug 188](188-time-stops-without-a-majority.md) introduced it.

**Symptom.** A write with a partition-scoped id read `now` on another shard than that of its `id_partition`, and committed. After a corrected jump of all clocks, every resend was aborted, while a look-up returned the commit.
The abort is true of that send, and nothing is lost or applied twice. A global id, or `now` in the `id_partition`, gets the duplicate.

**Cause.** The piece without the id aborts at once, so the stored outcome of the other piece is never reported.

**Not fixed, and not attempted.** Such a piece would have to vote, as a rejection does, so that a found id takes precedence. That changes the commit protocol's messages, and was found after the last check of the release had begun.

**Test.** `ClusterTime.ExpectedFailureIfAResendReadsTheTimeOnAShardWithoutItsId`.
