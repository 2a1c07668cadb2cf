# Bug 126: a listener on `0.0.0.0` also accepts IPv6

**Found by** an independent tester (a model) of assumptions about libraries.

**Symptom.** With `client_listen = "0.0.0.0:PORT"`, a connection to `::1` succeeded. A firewall for IPv4 alone left the port open.

**Cause.** The listener copied gRPC, which treats both wildcards alike.

**Fix.** `0.0.0.0` binds only IPv4, as it does for peers and metrics. `[::]` still binds both.

**Test.** `Ipv6ConnectionTest.OnlyTheIpv6WildcardAcceptsIpv6`.

**Cost.** A cluster whose clients relied on it needs `[::]`. The changelog has that upgrade step.
