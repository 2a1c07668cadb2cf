# An archiver exits with 0 at SIGTERM without confirmed writes

**Found by** a tester (a model) of the operator's tools, and one who tried bug reports of other systems.

**Symptom.** With a backlog of 700 MiB, or within 2 s of a split, the exit status was 0, and a restore lacked confirmed transactions.

**Cause.** The drain had a fixed 5 s, used the topology of the last poll, and only warned. The exit status said only whether each shard had some base.

**Fix.** The copying, the uploads and the polls of the topology keep running during the drain, which ends when 20 s pass without progress. It waits for each child whose split a parent has logged before the clock of the drain. The status is 0 only if the archive then has a base and a log without a gap up to that clock for each of the archiver's shards.

**The first fix was incomplete,** as a tester (a model) showed. The check assumed that a child without a base starts from its parent's. In an archive that was started after the split, all bases of the parent are too late, and the archiver exited with 0 during the upload of the child's first base. It also exited with 0 while the tables of the only base were in Glacier. A stop now reads the newest base of each shard and lists the tables, and where that does not suffice, asks the catalog of the whole archive for an older or inherited base.

**Test.** `test_a_stop_fails_if_a_child_has_neither_its_own_base_nor_an_inherited_one`, `test_a_stop_archives_the_child_of_a_split_that_it_has_not_seen` and `test_a_stop_fails_if_the_cluster_does_not_answer` in `tests/archive/test_archiver_faults.py`, and `test_a_stop_fails_if_the_tables_of_the_only_base_are_offline` and `test_an_archiver_stops_with_an_error_while_the_server_hangs` in `tests/archive/test_s3_errors.py`. No test of the project builds a backlog of over 5 s.

**Cost.** An archiver that is stopped after its cluster takes 20 s instead of 5 s, and exits with 1. A backlog of over a minute ends in the SIGKILL of the unit, which loses nothing that is in the spool.
