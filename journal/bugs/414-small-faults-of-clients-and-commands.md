# Bug 414: two overrun timeouts and two misleading messages

**Found by** testers (models), as leads. Each was reproduced before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In Java, the first request with TLS took 0.94 s, with a timeout of 0.2 s. | The event loop built the channel, which loads the classes of gRPC and TLS. | Another thread builds it. | `test_request_times_out_while_a_connection_is_being_prepared` |
| With one node paused, `split-shard --timeout 3s` succeeded after 24 s. | Each of its polls waited 2 s for that node. | `TopologyClient` skips a silent node for 10 s. The check for outdated archivers still asks all. The command now takes 15 s, because each collection of the status still waits. | `TopologyTest.SilentNodeIsAskedAgainOnlyLaterOrIfNoOtherAnswers` |
| `status` said that a node with a hung disk "waits for both other copies". | It had the message of a restarted node. | It names the disk. | `ClusterStatus.NamesAHungDiskAsTheCauseOfALostVote` |
| With both `topology` files damaged after `add-node`, a node said only that its directory had other nodes. | It fell back to the cluster file. | The error names the file, which can be copied from another node. | The test of a changed topology in `data_directory_test.cc` |

**Cost.** A change of the topology may return before a node that was just silent has saved it. `--timeout` bounds each step of a split, and a step can exceed it by its calls to a silent node.
