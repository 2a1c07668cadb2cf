# A failover of half a second

[The list of rules](../../src/protocol/replication/README.md#failover) has the result.

## The problem

A shard confirmed again 1,070 ms after its leader's node failed: 450 ms of silence, a pre-vote, a vote, the winner's announcement and its first epoch. All 13 shards of that node then went to the same follower, and returned
together one second after the restart, also to a node that crashed every 20 s.

## Options

| Option | Result |
|---|---|
| Halve `election_timeout` | Not built. It would leave 3.5 round trips after the timeout, and a worker that is late by two heartbeats would lose its shards. |
| A pre-vote during the silence, and an ordinary vote after it | Not built. It costs one more one-way trip, 35 to 110 ms, than the next. |
| A detector per node, and a vote that is sent unasked | Chosen. In the simulator, each of the five sites' shards confirms within 260 ms, the leader's last datagram and three one-way trips between the followers. |
| Beacons as a new unordered datagram type | Not needed. New frames leave whatever was lost before them, so the receiver only has to count datagrams instead of frames. Busy links carry no beacons at all. |
| The follower with the longer log succeeds | If the crash drops what is in flight, that is always the nearer one, so nothing is spread. The vote therefore carries the missing epochs, up to 512 or 1 MiB. |
| Spread by handovers after the failover | Not built. Each handover pauses a shard again, while it works off its backlog. |

## Details that building it changed

- **The term of the vote need not be new to the successor.** Its own pre-vote can reveal that term first, and in a handover it is already a candidate. What matters is that it has voted for no other.
- **Only two listed incarnations use this path.** Unanimity and waivers need the veto, and votes that were cast after the election began.
- **Handovers use the same vote,** which shortens their pause by a round trip.
- **Messages wait from the suspicion on.** Before, all that was sent to the failed leader during 450 ms was lost, and ended as unknown.
- **Probation counts only failures of a node that led a shard.** That excludes planned stops without a new message. A crash during the probation restarts it, but does not double it.
- **The link timeout of 700 ms stays.** It needs replies, so it also detects links that work in one direction, and it starts the relays.

## The sends that the failed node swallowed

Eight unbatched clients still saw a gap of 1,070 to 1,115 ms, although the shards had new leaders after 430 ms. A first guess was the client's failover timeout, but 5 s instead of 1 s changed nothing.
A trace showed that each client had resent to another node within 60 ms, which forwarded the send to the failed one, not yet suspected. The gateway then waited two round trips and two heartbeats after the new term, in case
the send had been forwarded. That wait now applies only if the receiver is alive, or has reported on the send. The gap fell to 468 ms in one run on a busy machine, where TigerBeetle's was 704 ms.

## Measurements

Only single runs on a machine with a load average above 100 exist, with 100,000 accounts and one worker per node. There the adaptive timeout is probably above 250 ms. The figures at 250,000 a second have yet to be measured.

| Fault | Rate | Result |
|---|---|---|
| `node-crash` | 6,000/s | Confirming again after 646 ms; none abandoned; the slowest request 1.3 s above its floor; 13 elections. After the restart, the worst 250 ms had a p99 excess of 186 ms. |
| `reboot-beside-outage`, with 6 s between the two failures | 3,000/s | None abandoned. Confirming again 3.5 s after the rebooted node's start, which then still waited a second for the absent one. |

## Cost

An idle node sends up to 50 instead of 20 frames a second to each node that shares a shard with it. A pause of a whole node costs an election from about 230 ms on, instead of 350 to 450 ms, unless shorter pauses have preceded it.

## Every fault at 250,000 a second

These are single runs of 37298e2a on 32 cores, with 40 million accounts and TLS. Every audit passed. The second group of three ran while the host withheld about 3% of the CPU time.

| Fault | Not confirmed | Confirming again, ms | p99 excess from 1.5 s on, ms | Worst 250 ms after the end, ms |
|---|---|---|---|---|
| `node-crash` | 0; the slowest took 1,311 ms | 665 | 40 | 227 |
| `leader-crash` | 0 | 560 | 26 | 89 |
| `cold-start` | 0 | 112 | 11 | 35 |
| `site-loss` | 0 | 692 | 25 | 291 |
| `node-starved` | 1,248,031, [before its fix](gray-failures.md#pauses-with-the-heartbeats-period) | 521 | | |
| `reboot-beside-outage` | 3,259 dropped by the generators | 600 | 3,637 | 182 |
| `site-rejoin`, five generators per site | 0 | 649 | 14,811, with the isolated clients | 3,736 |
| `node-flap` | 0; 26 elections, so two crashes interrupted the shards | 683 | 104 | 90 |

One run of `node-crash` on 54463bfe gave 659, 39 and 221 ms. All requests were confirmed, and the slowest took 1,507 ms.

## A round trip that half of the shards wasted

Under load, the crash of Frankfurt or Singapore made the slowest request take 1,820 to 1,870 ms. A dump of every request at 40,000 a second showed that the shards which went to the nearer follower answered
the queries of their participants 340 ms later than the others. That follower has the longer log. It started its stream at its own end, the voter rejected it, and the stream began again a round trip later. The
leader also counted as lagging for that time, so origins decided instead of it, which cost them a second round trip. The simulator's test had missed this, because its shard was idle and both logs were equal.

Each vote already names the voter's log end, so the stream now starts there. It is only a hint: the follower still tests each append.

| | Before | After |
|---|---|---|
| Simulator, five sites: the first confirmation, ms | 648 to 879 | Within the bound of 523 to 668 |
| `node-crash` of Frankfurt at 40,000/s, one run each on a busy machine: confirming again; slowest request, ms | 748; 1,469 | 639; 1,294 |

The slowest requests are now cross-shard writes whose decider failed just before it would have answered. With 220 ms between the followers, their path is 150 ms before the crash, 440 for the election,
220 until the cut is final, 110 for the presumed abort, 70 until the origin's record of it is durable, and 230 for the resend. No step of that is idle.

The link timeout of 700 ms is on none of these paths.

## The excess after a failover and during the return

The same dump explains the two other misses of `node-crash`. Neither is load, and neither was changed.

- **After the failover.** The floor of a transaction is the highest of its shards' floors, but the commit protocol visits them in turn. With Virginia down, its clients use Oregon. A transfer between a shard in Tokyo and
  one that Frankfurt now leads travels around that triangle in 232 ms, against a floor of 215. In the dump, that route was half of all requests with an excess above 18 ms. While the shards return, the triangle of Virginia,
  Frankfurt and Tokyo takes 247 ms against 160. Only a gateway that sends the pieces to all shards itself would avoid that.
- **The worst 250 ms after the restart** precede the first handover. The floor counts the node as a follower once it serves, and its replicas need another half second to catch up. Until then, requests still take
  as long as during the outage, against the lower floor.
- **A handover** makes origins decide in place of the shard for about 260 ms, at the cost of a second round trip. A merchant's shard has over 1% of the traffic, so that shows in the p99. Attempts that
  outlast the decider's term would avoid it, and were not built.
