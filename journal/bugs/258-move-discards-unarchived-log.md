# After a copy has left a node, the node discards log that a stopped archiver needs

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Each of three nodes lost one copy, and the archiver was stopped for seven minutes. The shards that never moved got a gap, far within `log_retention`.

**Cause.** A node purges its log five minutes after a replica was deleted, and that purge did not wait for archivers.

**Fix.** That of [bug 177](177-purge-drops-unarchived-log.md), which covers every purge of the log.

**Test.** `ArchiverPurgeTest.*`, for the wait that both kinds of purge share.

**Cost.** Archivers that are absent for over an hour after such a move still get a gap.
