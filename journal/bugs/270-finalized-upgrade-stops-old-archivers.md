# A finalized upgrade silently stops the archivers of the previous release

**Found by** a tester (a model) who followed the upgrade guide.

**Symptom.** The nodes were upgraded and finalized, and an archiver of 0.3.0 kept running. At the next split, the archive stopped growing. The archiver logged nothing, and exited with 0 without the confirmed writes.

**Cause.** Cluster version 6 is the first to change the encoding of the topology, and 0.3.0 takes a topology that it cannot decode for a node that does not answer. Neither the guide nor `finalize-upgrade` considered archivers, although they decode the topology and the epochs like nodes.

**Fix.** Calls of the service `Replica` carry the caller's newest cluster version. A node reports an outdated caller of the last 10 s with its topology, and `finalize-upgrade` refuses while any node does. After the switch, nodes refuse such callers with an error that names the cause, so that one which was absent fails at once and not at some later split. Encoding the topology in the caller's version would not suffice, because version 6 also changes records in the log.

**Test.** `ReplicaServiceTest.AnOutdatedReaderPreventsTheSwitchAndIsRefusedAfterIt`.

**Cost.** `finalize-upgrade` waits up to 15 s for outdated callers to end. Archivers and `backup` of 0.3.0 cannot read a cluster of version 6. The check is in the command, so that of 0.3.0 lacks it. An archiver of 0.3.0 that is refused still exits with 0, which only `archive status --max-age` and its log show.
