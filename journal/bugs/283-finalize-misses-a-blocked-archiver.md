# 283: `finalize-upgrade` passes beside an archiver of 0.3.0 whose spool is full

**Found by** an independent tester (a model), in the fix of bug 270.

**Cause.** Nodes learn of an old archiver from its calls, and one with a full spool makes none. After the command, nodes refuse it, so it copies nothing more until it is upgraded.

**Not fixed.** The upgrade steps say to restart the archivers first. The bug has no test.
