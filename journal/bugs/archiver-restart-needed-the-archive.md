# A move during an outage of the archive stopped all archivers

An independent tester found this, and three related faults, all in what an archiver did when the topology changed: it ended everything, and started again.

| Symptom | Cause | Fix |
|---|---|---|
| One move or split while the archive was unreachable made every archiver exit. After `log_retention`, the archive had a permanent gap. | The restart emptied the spool into the archive, and opened the archive again. | The archive and the spool outlast the restart. The log continues after the spool's last object, and a child's at its first epoch. |
| Spooled objects of a shard that had moved away stayed for good. | Only shards on the archiver's nodes had tasks. | Every shard with spooled objects has them. |
| With `--site`, the feed used a removed node's certificate. | Removed nodes keep their ids in the topology. | They are skipped. |
| After a failed reload, the next split ended the archiver. | The restart read the certificate files again. | The feed's credentials outlast the restart. |

The new node's archiver cannot find the end of the archived log during an outage. Starting it at the current state would leave a gap if all three copies moved, so the old one keeps copying
until three minutes after its next upload. That costs one more reader of the shard's log after most moves.

An archiver still cannot *start* while the archive is unreachable, and a restart still reads the admin certificate again.

Tests: `test_a_split_and_a_move_during_an_outage_leave_no_gap` in `tests/archive/test_s3.py`, and the last test of `tests/archive/test_splits.py`. The end of the three minutes has no test.
