# 227a: A copy with a damaged store cannot pass its log to a former leader

**Found by** an independent tester (a model).

**Symptom.** A leader was cut off with 1 MiB that it did not know to be durable, and one later epoch. The second copy took over, and then lost its store.
With the third site down, the shard had no leader. Nothing was lost.

**Cause.** The candidate alternated between two requests. From its last index, the epochs did not match. From its durable index, the reply ended after
1 MiB, before the divergence, and counted as no progress.

**Fix.** The candidate keeps a position for each peer, and continues behind the matching part of each reply. The same limit had a second effect: divergent epochs
of an earlier term than the candidate's last could fill a reply, and may not replace anything until they pass the log's end. The candidate now collects them in memory until they do.

**Tests.** `TailTransferScenario.FormerLeaderFindsTheDivergenceBehindALargeCommonPrefix`, `TailTransfer.CollectsDivergentEpochsUntilTheyPassTheEndOfTheLog`.

**Cost.** Memory for those epochs, which were unconfirmed and so within their leaders' limits. No message has changed.
