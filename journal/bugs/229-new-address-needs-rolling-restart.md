# Replacing a machine at a new address stopped healthy shards

**Found** by a tester, a model, who followed the manual: its rolling restart ran while the lost node was down, so each step took the majority from their shards.

**Cause.** A node read its peers' addresses only at its start.

**Fix.** SIGHUP also applies the other nodes' peer and client addresses, unless the file contradicts the cluster. The procedure now has a reload instead of the restarts.

**Test.** `TopologyTest.ReloadAppliesTheNewAddressesOfAPeer`. The fix costs nothing.
