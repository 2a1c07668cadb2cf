# A purge drops log that paused archivers still need

**Found by** a review of the design (by a model).

**Symptom.** The archivers were down for a minute during an erasure. The archive got a gap, and the feed failed with `OUT_OF_RANGE`, although `log_retention` was 2 GiB.

**Cause.** A purge waited for absent copies, but gave archivers only 15 s. Nodes did not know what archivers had read.

**Fix.** Every two seconds, archivers report their last spooled epoch to all replicas of a shard (`ReportArchivedEpochs`). A purge removes no segment with a later epoch for up to an hour, and then forgets those archivers. The file `data/log/archived-shards` keeps the wait across a restart of the node from cluster version 6 on, and the child of a split inherits it. Inferring the position from reads would not do: the feed reads ahead of a full spool, and a replica that was read once would wait for an archiver that now reads another.

**The first fix was incomplete,** as a tester (a model) showed. A node kept only the highest reported epoch of each shard, so with two archives, the archiver of one hid the absence of the other, whose archive got a gap. Reports now carry a hash of the archive's URL, and a purge waits for each of up to 8 archives.

**Test.** `ArchiverPurgeTest.*`, and `test_a_purge_waits_for_the_archiver_of_each_archive` and `test_an_erasure_waits_for_the_archiver_and_then_leaves_the_archive` in `tests/archive/test_archiver_faults.py`.

**Cost.** An erasure takes up to an hour longer while all archivers of a shard are absent, and once after they are switched off for good or get another URL. Meanwhile the node allocates new segments instead of reusing old ones. While the cluster version is 5, a node that restarts forgets absent archivers. Earlier releases refuse the method, which the archiver ignores. Archivers and nodes of both releases were run against each other, forwards and back, without a gap.
