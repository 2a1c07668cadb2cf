# Bug 284 (open): 24 consumers fall behind at 250,000/s, and an archiver exceeds 1 GiB

**Found by** its developer (a model), with `scripts/benchmark_archive.py consumers --change-topology --duration 50` on 32 otherwise idle cores.
The consumers share the feed, and use the archivers of all five sites. A node is added, another is drained, and five shards split. Every run passed its audit, and no consumer exited.

| Figure, in three runs each | Target | Cold archivers | After a first consumer of 3 s |
|---|---|---|---|
| Highest lag of any consumer, in s | 5 | **56, 20, 13** | **23, 20, 18** |
| Highest age of the newest restorable instant, in s | 10 | 7.6, 6.7, 6.9 | 6.2, 5.9, 5.8 |
| Peak memory of an archiver, in MiB | 1,024 for the feed | **2,038, 1,250, 1,243** | **1,195, 1,174, 1,159** |
| Descriptors of an archiver | 1,024 | 27, 27, 31 | 27, 27, 27 |

The memory is that of the whole process, so it includes the backup. At 5,000/s on a saturated machine, one run had a lag of at most 5.0 s, and 311 MiB.

**Cause.** Not traced. The first guess was that the consumers start before a cold archiver has shared transactions, but the last column refutes that as the only cause.
There, the lag of the last consumer was 2 to 3 s when the topology began to change, and grew steadily, by up to half a second each second. The archivers used 670 to 710 CPU seconds in a run, the consumers 60 and the script 13.
The likely cause is that a stream which leaves the shared 256 MiB decodes the whole log by itself, and so cannot return on a machine that also runs the cluster and its load. No run has separated that from a lack of cores, or from the drain.

**Not fixed.** Streams that are behind by similar amounts could share one reader. The bug has no test, because it needs the full load.
