# Bug 107: a send could take twice its `send_timeout`

**Found by** an independent tester (a model), from the code alone.

**Symptom.** A resend with an `id_partition` on a stalled shard was answered as unknown later than `send_timeout` after its arrival.

**Cause.** The copy to `id_partition` is another send of the gateway, and had its own deadline. A send that is repeated after a handover kept its deadline, but the timer looked
only at the oldest send, which could have a later one.

**Fix.** Both keep the deadline (`Gateway::create_successor`), and the timer has them in a set by deadline.

**Test.** `ShortSendTimeout.CoversTheCopyToTheIdPartition`. **Cost.** One entry for each such send.
