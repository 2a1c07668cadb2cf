# Readers starve on a lagging shard, and attempts outlast a crashed voter

**Symptom.** Under `slow-shard`, a few dozen requests were not confirmed within 20 s. Under `node-crash`, about 50 sends took 3.3 s and ended with `vote_timeout`.

**Method.** A variant of the replay added 2 s to the round trips among one shard's copies for 20 s, and resent aborted sends. It ran 62,500/s of `payments` on 20 shards. Three shards with a merchant were tried.

**Cause of the first.** All requests that took over 15 s (46 to 91 in a run) were reads and statements of the slow shard's merchant and most popular accounts. A lagging shard withholds each
vote until its prepare is durable, but expected the locks to last only a round trip. They were soon overdue, and a piece that waits for an overdue holder leaves the lock queues. So new deltas kept taking locks, and
the key was never free.

**Fix.** The expected duration of a lagging shard's locks includes its lag, so readers and writers alternate as on any busy key. A writer may then wait one lag in the queue and another for its prepare, which is more than a decider
waited for votes. It now waits twice as long if a voter lags.

With the fix, the slowest request of the worst shard took 8.4 s instead of over 21, which was the end of the fault. The p99 of its credits rose from 2.3 to 4.3 s, and the others' p99 to 8.4 ms.

The other transactions' p99 excess was 8.1 to 8.2 ms before and during the fault without the fix. The replay has unlimited CPU time, so the rise of 100 to 200 ms on a contended host does not come from the protocol. The three extra nodes
of that fault compete for the same cores, which is the likely cause.

On a real cluster at 250,000/s with 10 million accounts, one run of each fault then confirmed everything. The others' p99 excess was 20.5 ms before and 19.5 during `slow-shard` of a merchant's shard, with none of them
rolled back. For `leader-cutoff`, it was 17.7 and 18.2 ms, with 25 rolled back. The host was contended.

**Cause of the second.** A decider did not know who its voters were, so it waited three seconds for a vote or a piece that a crashed leader had lost. A `DecideRequest` now names the voters and their terms, and the decider
aborts the attempt when one of those terms ends without a handover.

**Tests.** `LaggingShard.ReadsAndTransfersOfABusyKeyAreAllConfirmed` and `LostVote.*`.
