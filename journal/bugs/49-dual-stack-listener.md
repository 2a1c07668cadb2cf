# Bug 49: a node that listened on `[::]` never joined peers with dual-stack names

**Found by** an independent tester (a model) of assumptions about libraries.

**Symptom.** The node stayed in the state starting, without an error.

**Cause.** A node binds the IPv4 address of its name. A peer with an IPv6 socket resolved that name without `AI_ALL`, and so got only the
IPv6 address.

**Fix.** A socket on `[::]` tries the IPv4-mapped address first. While the peer is disconnected it changes the family at each resolution,
because the peer may have bound its IPv6 address instead; always using IPv4 would break that layout, which worked.

**Test.** `SocketAddressTest.ADualStackSocketFindsTheAddressThatANodeBinds`.

**Cost.** Such a node may take 2 s longer to reach a peer that has restarted.
