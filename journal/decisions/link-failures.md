# Links that fail while they look connected

## A shrinking MTU

The receiver reported the largest datagram that it had ever seen, and the sender's size only rose. When a relay began to drop datagrams over
1,252 bytes, reports still passed, and every lane retransmitted at the old size until a restart.

| Option | Verdict, by reasoning |
|---|---|
| Fall back only if small datagrams pass while large ones do not | Under load, reports ride in full datagrams, so a black hole in both directions looks like an outage. |
| Watch only datagrams of the full size | With jumbo frames, a frame of 3,000 bytes is lost on a path of 1,500 and no full datagram is ever sent. |
| Probe at a fixed interval | It costs traffic on every healthy link. |
| Watch the largest unacknowledged size, confirm with probes, and fall back on any silence | Chosen. An outage also lowers the size, so the first report after it causes a probe. |

Probing for ever has two side effects on a path that stays small. Each lost probe would count as loss and turn on Reed-Solomon parity, and on an
idle link it would be much of the traffic and look like congestion. So neither estimator counts probes.

With the same relay, puts of 20 kB now commit again after about 500 dropped datagrams. In simulated time, 70 s of 10% loss never lowers the size, and
it is back within a second of an outage of 2 or 30 s.

A path that drops 1,200 bytes too cannot be used, but `peer_is_connected` stayed 1 for it. A lane that loses the same bytes for 3 s now counts as a disconnection.

## Replayed hellos

Ten recorded hellos of each node, replayed every millisecond, prevented every handshake: they cancelled the node's own attempt and evicted the real one.
The 160,000 replays also took 111 s on a busy machine, about 0.7 ms each, all of it on the thread that serves every session.

| Option | Verdict, by reasoning |
|---|---|
| A timestamp in the hello | A node that restarts with an earlier clock is locked out. |
| Remember the nonces seen | A real hello that was evicted once is ignored for good, unless initiators renew theirs, which makes more to replay. |
| Only a rate limit | A flood then starves the real hello at far less than it took before. |
| Always a challenge | Every restart takes another round trip. |
| A challenge only when the table of handshakes is full or the rate is exceeded | Chosen. |

Whoever can read the challenge and inject datagrams can still starve a handshake.

## Smaller faults

All were tried in a network namespace or in simulated time.

| Event | Before | Now |
|---|---|---|
| The node's own name resolves to 127.0.1.1 | It ran, and logged nothing | It refuses to start, and names `peer_listen` |
| A routing rule prohibits a peer | No cause was logged | The error is logged and counted; the link returns when the rule goes |
| A peer restarts at another address under the same name | Healthy after 4 s | The same |
| 100 rounds of random MTUs, one-way black holes, 50% loss, delays of 2 s and restarts | Not run | Every lane delivers again after each |
| A certificate expires | The session went on (by reading) | The session ends, after 30 days of warnings |

Ending sessions turns an ignored expiry into an outage on a known day, instead of at the next restart. It was chosen because there is no revocation, so expiry
is the only thing that ends a stolen key's access.
