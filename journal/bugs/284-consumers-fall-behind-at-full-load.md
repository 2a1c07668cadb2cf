# Bug 284: 24 consumers fall behind at 250,000/s, and an archiver exceeds 1 GiB

**Found by** its developer (a model), with `scripts/benchmark_archive.py consumers --change-topology --duration 50` on 32 cores.

**Symptom.** During a drain and a split, the last consumer lagged by 13 to 56 s, and an archiver had 1,159 to 2,038 MiB, in six runs. The targets are 5 s and 1,024 MiB.

**Cause.** The first guess was that streams leave the shared transactions. Timers in an archiver on a saturated machine refuted that: the live reader itself fell behind, with no other reader running.
Each of its steps visited every waiting transaction, under the mutex that all 64 decoding threads needed. That mutex was held for 70 to 95% of the time. As the backlog grew from 13 to 232 MiB, a step went from under 1 ms to about 40 ms,
and the throughput fell from 97,000 to 15,000 transactions a second. So a delay grew by itself.

Two more costs took the cores that a recovery needs. Every stream decoded every transaction to find its share, which was 19% of the profile. And each stream that was behind decoded all shards by itself.
The limit on memory counted, by calculation, about four fifths of what a transaction took, and omitted those that waited for a late shard.

**Fix.** See [the decision](../decisions/feed-at-full-size.md#keeping-up).

**Test.** `AssemblerTest.TheWorkForAStepDoesNotGrowWithTheBacklog` takes 0.3 s. The earlier assembler needed 10 s for the first 1,000 of its 300,000 steps.
Also `CatchUpPoolTest`, and `BatchBuilderTest.ThePartitionMaskHidesNoChangeFromItsConsumer`.

**Cost.** A stream may wait while a shared reader decodes up to 5 s of log before its cursor. If that reader fails, the stream searches again.
