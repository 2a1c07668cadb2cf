# `compare-replicas` and `status` counted one node twice

**Found by** an independent tester (a model) of reads.

**Symptom.** Two values of `--endpoint` reached one node, and the third replica was stopped and lacked a write. `compare-replicas` reported equal replicas and exited with 0.

**Cause.** `AdminClient::collect_status` kept one report for each address, and the comparison only counted three reports.

**Fix.** It keeps the first report of each node name, for all admin commands. An error for a repeated node was rejected, because a load balancer reaches another node at each poll.

**Test.** `AdminClientTest.CountsANodeOnceThatTwoEndpointsReach`.

**Cost.** None.
