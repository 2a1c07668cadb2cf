# 283: `finalize-upgrade` passes beside an archiver of 0.3.0 whose spool is full

**Found by** an independent tester (a model), in the fix of bug 270.

**Cause.** Nodes learned of an old archiver from its reads of the log, and one with a full spool makes none. After the command, nodes refuse it, so it copies nothing more until it is upgraded.

**Fix.** Such an archiver still asks every node for the topology every 2 s. That request now carries the caller's newest cluster version, and a node reports a caller with an older one as it reports a reader.
The announcements of the feed would have missed an archiver with `--no-feed`.

**Test.** `ReplicaServiceTest.ACallerOfGetTopologyWithoutAVersionIsAnOutdatedReader`. Beside a real archiver of 0.3.0 with a full spool, the command passed before the fix, and now refuses.

**Cost.** One gRPC field. An admin command of 0.3.0 also delays `finalize-upgrade` by 10 s, and a monitor that repeats one more often prevents it. The error names its address. Such a command could not decode the topology afterwards.
