# Bug 244: a cluster with `--proxy-clients` has no feed

**Found by** independent testers (models) of the clients and of the operator's tools.

**Symptom.** Nodes named archivers at addresses that nothing served.

**Cause.** An archiver listened on its node's host, but announced the proxy's, which forwards only the node's port.

**Fix.** If both hosts are loopback addresses and the port is not chosen, it listens on the one that it announces.

**Test.** `test_cluster_with_a_client_proxy_has_a_feed`.

**Cost.** None.
