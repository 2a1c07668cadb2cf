# Suspected bugs of the network

Earlier reviews and testers (models) left these leads about the transport, TLS and the listeners without a script.

| Lead | Verdict |
|---|---|
| K30: loss or a full link starves control frames | **Fixed:** bugs [38](38-catch-up-at-moderate-loss.md) and [42](42-large-reads-depose-leader.md). |
| K37: a flood of connections holds all slots | **Reproduced and fixed:** [bug 120](120-idle-connections.md). |
| K38: whoever reads challenges and injects datagrams starves a handshake | **Open, not tried.** It needs control of the path, as `docs/network.md` says. |
| Snapshot chunks and relayed results have no memory limit | **Reproduced** in a scenario and in unit tests, and [**fixed**](packets-without-memory-limit.md). |
| Handshakes on the client port are as expensive as forged hellos | **Fixed** without a reproduction on real processes: [bug 32](32-expensive-hellos.md). |
| Resumed sessions outlive a certificate until a restart | **Fixed:** [bug 33](33-expired-client-certificate.md). No session is resumed. |
| With two authorities in `ca.crt`, the wrong expiry is reported | **Fixed** by [bug 44](44-certificate-rules.md). With an expired authority first in the file, a cluster was healthy and reported the expiry of its verified chain. |
| `certificates` issues under an expired authority | **Fixed:** in a run, it exited with 1 and named the authority. |
| An IPv6 address in long form fails with TLS | **Reproduced**, and [**fixed**](ipv6-address-text.md) for the cluster file. **Reproduced and fixed** there too for endpoints that are passed to a library. |
| `client_listen = "0.0.0.0:PORT"` also binds IPv6 | **Reproduced:** a connection to `::1` succeeded. **Fixed:** [bug 126](126-ipv4-wildcard-binds-ipv6.md). |
| A hung worker shows as unreachable; a status query delays a stop by 5 s | **Reproduced** in tests, and [**fixed**](hung-worker-shown-as-unreachable.md). |
| A handshake's reply can exceed 1,200 bytes | **Open, not tried.** The socket permits fragmentation, so by reading it needs a path with a small MTU that also drops fragments. |
| Two unresolved neighbors fill the shared UDP send buffer | **Open, not tried.** It needs a link with address resolution, which loopback lacks. |
| gRPC accepts 9 KB of metadata before the client has acknowledged its settings | **Open, not tried again.** |
| A pause between the clock readings of `publish_links` | See [suspected-bugs.md](suspected-bugs.md). |
