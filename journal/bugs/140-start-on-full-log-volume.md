# Bug 140: a node cannot start on a full volume, although it needs little of its log

**Found by** an independent tester (a model), as a lead, and reproduced on real processes by the developer of the fix.

**Symptom.** A stopped node had 300 MiB of log, nearly all of it checkpointed, and another file took the rest of its volume. Every start exited with "cannot write identity.tmp: No space left on device". Nothing was lost.

**Cause.** Only a running log retired segments, and a start writes several files before it opens the log. It also kept the spare segment and an unfinished manifest.

**Fix.** Before its first write, a start on a full volume removes the oldest segments whose epochs durable checkpoints cover, until the write buffers and 128 MiB fit. The checkpoint of a store with a missing table or a damaged manifest covers nothing.
The last segment stays, and so does the one that the local witness names, because the log would otherwise count as rolled back. The same node now starts, and its replicas equal the others.

**Tests.** `FullLogVolumeTest.*`.

**Cost.** Such a start reads the covered segments once more, and a follower that needed them gets a snapshot.

**What remains.** A node whose oldest segment has an epoch without a checkpoint frees no segment, and neither does the start that upgrades a directory. It names the cause, and starts once space is added.
