# Scaling out to 40 machines

## Problem

On one machine, five nodes talk over loopback. The goal on separate machines was 2,500,000 `payments` a second on 40
servers. [docs/scaling.md](../../docs/performance/scaling.md) has the hardware and the final figures. The figures here are single
10 s trials on machines whose steal time changed by the minute, so only large differences mean anything.

## What did not work at first

| Symptom | Cause | Change |
|---|---|---|
| Every node was "unreachable", although its port accepted connections. | gRPC's c-ares resolver waited for a DNS server that did not exist, for names that `/etc/hosts` had. | The program selects the `getaddrinfo` resolver: `status` took 0.7 s instead of timing out. |
| Provisional p50 was 12 ms at 100,000/s and 77 ms at 400,000/s, with idle workers and 1 to 2 ms inside the server. | Wrong guesses: TCP's window at a large MTU, HTTP/2 flow control, and the server's read loop. It also happened on loopback. A trace of `recvmsg` showed that a busy client read its socket only every 50 ms, because a completed write consumes gRPC's next poll. | The client polls again: 6 and 8 ms. |
| Two audits failed with millions of missing accounts. | The test script: it wiped the servers during an audit, and another time during a load. | Barriers between the steps. All later audits passed. |

## Frames grow with the square of the node count

Each worker publishes its positions to every node in every iteration, up to 2,000 times a second. The options were
relaying through one node per site, which adds a hop and a failure mode, and sending less often. `FrameScheduler`
does the second: the peers inside a site share one frame rate, and those outside another. 40 servers, 1,000,000/s:

| Frame spacing | Datagrams sent per node and second | Transport thread, cores | Provisional p50, ms | Excess p50 / p99, ms |
|---|---|---|---|---|
| none | 24,000-39,000 | 0.5 | 36 | 60 / 2,097 |
| 125 us | 14,000-15,000 | 0.33 | 22, 24 | 44 / 176, 41 / 934 |
| 250 us | 9,000 | 0.30 | 16 | 30 / 76 |
| 250 us, and iterations of 1 ms instead of 0.5 | 9,000 | 0.28 | 16 | 31 / 89 |

The last two rows also had 8,900 B datagrams instead of 57,000 B; at this rate a mean datagram has under 2,000 B.
Waiting longer lowered the latency, because the tunnels' delay grows with the datagram rate. On a network where
datagrams are cheap, expect the opposite: among 40 nodes a message to another site waits 3.75 ms on average. The
kept version has 250 us and discounts two peers, so that five nodes keep their pace of 0.5 ms. Longer iterations saved
10% of the CPU time and no latency, so they were not kept.

The socket thread read at most 32 trains in each 0.3 ms, or 107,000 a second, and 39 unpaced peers can send 78,000. It
now reads up to 512. No trial reached the old limit, so this gained nothing measurable.

What still grows: each worker decodes every publication. At 1,500,000/s, `Worker::State::receive` and the tracker's
publication functions were about 7% of the workers' samples. Waking other threads was 25%.

## Publications on demand

Among 40 idle nodes, each peer got a hello, a reply, a heartbeat, up to three publications of idle epochs, a report and their parity in every 100 ms, mostly in separate datagrams.

| Option | Verdict |
|---|---|
| Each epoch names the nodes that wait for it | Exact for a transaction's own positions, but an inherited dependency reaches a gateway that no epoch names. At 250,000/s on 20 nodes, nearly every peer still gets a frame per tick. Not built. |
| A node subscribes to single shards | Above one transaction a second per node and shard, which is 6,400/s on 40 nodes, all subscribe to all. Inherited dependencies would wait a round trip. Not built. |
| The transport's thread decodes publications for all workers | Outside the simulator. Once superseded ones are not sent, decoding is an estimated 0.4% of a worker among 40 nodes. Not built. |
| **A node demands all publications while it has transactions** | Its demand takes a direct path, so it precedes the epoch. Chosen. |

- A worker encodes one state packet, with its latest stamp and positions, for all nodes that share no shard with it. A held frame carries only the latest, so a peer at another site among 40 nodes
  decodes one per worker and frame instead of up to twelve.
- An epoch is never held, and its acknowledgement waits at most 1.6 ms with 16 leaders, instead of 7.25. That adds datagrams under load, which [hurt on the tunnels above](#frames-grow-with-the-square-of-the-node-count).
  **It was not measured on separate machines.** If it hurts, pace epochs like acknowledgements in `FrameScheduler::take_due_frames`.
- Hellos, replies and reports of nodes without a common shard share the heartbeat's datagram, and one parity covers two of those. A reply lists round trips only on request.
- The heartbeats of idle shards were already in one packet per worker. They stay separate messages, because each shows that its leader runs.

| Idle, 64 shards, one worker; per node, single runs on 32 quiet cores | 5 nodes | 40 | 100 |
|---|---|---|---|
| kB/s sent: before; after | 174; 178 | 421; 239 | 790; 387 |
| Cores: before; after | 0.061; 0.059 | 0.124; 0.087 | 0.065; 0.103 |
| Datagrams a second, after | 391 | 1,377 | 1,931 |
| Healthy after, s: before; after | 1; 1 | 2; 2 | Not within 20; 3 |

The emulator also got a thread per twelve nodes, and the two changes were not measured apart. With a load average of 195 from other work, neither 40 nor 100 nodes became healthy within a minute.

Bytes and CPU time stay within twice those of five nodes, but the datagrams miss that factor. 39 peers need 390 a second for heartbeats alone, and each peer with a common shard gets 50 beacons.

## Sending to the origin's node

With four nodes per site, three of four requests reached a node that forwarded them, and their answers came back the same way.

| Option | Verdict |
|---|---|
| Each answer names the better node | The client would need a table of partitions, and most are used once. |
| The description has the split tree and the leaders, and the client refreshes it | Exact, but a second implementation of the mapping in a library that outlives releases. |
| **The description has the routes, and the client uses each shard's home** | A wrong guess costs the hop that every request had. Chosen. |

Only listed endpoints of the client's own site are used, so discovered nodes keep their meaning, and resends and snapshot reads go to the current endpoint. Each node gets its own batches, so the client writes up to
one message per node where it wrote one. Neither the gain nor that cost was measured on separate machines. The other four libraries do not route.

Publications on demand, unheld epochs, routing and [the cheaper visits of replicas](threading.md#followers-of-a-busy-worker) were compared together with their base, in three alternations of 4 s on one machine of 32 cores, with 4 million accounts. Other changes
lay between the two commits. **Both builds were overloaded in both cases**, and the cause was not isolated; the emulator's two threads and the shared disk are the suspects. All audits passed, and no run had an election.

| Before; after | Provisional p50, ms | Excess p50, ms | Server CPU, us | Unconfirmed |
|---|---|---|---|---|
| 20 nodes, 150,000/s | 1,556-7,602; 3.6-7.0 | 2,490-9,044; 487-1,507 | 226-411; 129-197 | 0-3,158; 0-183 |
| 10 nodes, 400,000/s | 12-154; 2.8-3.6 | 197-721; 67-479 | 41-58; 43-48 | 0; 0 |

On 10 nodes the machine sent 2.1 to 2.7 million UDP batches per run instead of 1.5 to 2.4. A flat cost per transaction is not shown, and one machine cannot show it.

One run of 20 nodes at 40,000/s, on a machine with a load average of 186 from other work, confirmed only about 300 a second. Its audit then failed with a `lock_timeout` in a read of the histories.
The cause was not isolated, and the base was not run in that state.

## One link carried all of a node's replication

At 2,500,000/s a few nodes retransmitted tens of megabytes, and elections followed. Plain UDP showed that one tunnel
loses datagrams at 40 MB/s, while a machine can send 100 MB/s over 32. Round-robin placement gave all four shards of a
leader the same two followers. Placement now prefers the follower that shares the fewest shards with the leader.

| 40 servers, 2,500,000/s offered | Confirmed | Excess p99, s | Elections | Aborts |
|---|---|---|---|---|
| Round-robin | 2,385,000 | 7.1 | 3 | 543,000 |
| Round-robin, 6 workers, iterations of 1 ms | 2,421,000 | 5.0 | 1 | 256,000 |
| Spread | 2,459,000 | 2.4 | 0 | 1,500 |
| Spread, with the server that retransmitted most exchanged | 2,487,000 | 2.1 | 0 | 1,800 |

Six workers did not relieve the merchants' threads (0.87 of a core against 0.86), since the load is the shard's own. The
default stays at half of the cores. The exchanged server's successor retransmitted too, so the cause is the merchant's
traffic and not the machine.

## Larger datagrams

The guess was that 57,000 B datagrams would save much of the tunnels' CPU time. With five servers at 100,000/s, the
machines were busy 3.4 cores with them and 2.8 to 3.2 with 1,372 B, and the p99 excess was 30 ms against 24 to 26 ms.
Frames are small at that rate. WAN bytes per transaction rose from 525 to 594, probably because parity is as long as the
longest datagram of its group. Higher rates were not compared. The default stays at 1,372.

## Packet loss

Parity needed no change. The first trials at 0.1% had a p99 excess of 81 to 119 ms, which looked like stalled lanes. But
nothing had been retransmitted, one server had over 3 cores of steal time, and the preceding trial without loss had
105 ms. Later trials therefore ran on six clusters at once.

## Superseded figures

These precede 9b84e11, which fixed a client that stopped reading its socket after a stall. The guess was that this bug had limited
them. The sustained rates of `payments` at 5 and 40 servers did not change, so it had not limited those.

| Servers | Offered | Confirmed | Excess p50 / p99, ms | Busiest machine, cores | WAN bytes per transaction |
|---|---|---|---|---|---|
| 5 | 700,000 | 699,000 | 23 / 154 | 4.7 | 247 |
| 5 | 900,000 | 891,000 | 25 / 332 | 5.1 | 242 |
| 5 | 1,000,000 | 989,000 | 32 / 303 | 4.8 | 240 |
| 10 | 1,500,000 | 1,470,000 | 42 / over 1% refused | 5.3 | 263 |
| 20 | 2,200,000 | 2,148,000 | 38 / over 1% refused | 5.2 | 302 |
| 40 | 2,500,000 | 2,496,000 | 40 / 135 | at most 5.2 | 357 |

- **The network** was worse then. The median machine's one-way p99 above the minimum was 21 ms at 14,000 small datagrams/s, 90 ms at 100 MB/s
  to all peers, and 180 ms at 40 MB/s to one peer, of which 28 to 39 MB/s arrived. Five machines that sent 300 MB/s received 193 to 242.
- **Packet loss** at 100,000/s: a p99 excess of 32 ms without loss, 27 and 28 ms at 0.1%, and 39 ms at 1% before the running XOR parity.
- **Faults:** a valid history of 590,829 sends. The worst p99 excess was 2.6 s for a site's power loss and 3.1 s for the slow disk.
- **A lost site**, with 64 shards and 10,000,000 accounts: 249,000 to 251,000/s during the fault. The runs with limited links were not repeated.

| Tokyo's links | Cut off for | After its return |
|---|---|---|
| Not limited | 18 s | p99 excess of at most 438 ms for 5 s, then as before the fault, apart from spikes of up to 93 ms |
| 60 MB/s | 9 s | Its shards were home after 7.3 s |
| 30 MB/s | 9 s | p99 excess of at most 352 ms, and still 130 ms after 24 s, because the catch-up had not ended |

## All trials of 9b84e11

Each entry is thousands confirmed / thousands offered per second, with the p99 excess in ms; a dash means that over 1% of the arrivals were
not confirmed. A row is one cluster, and its trials ran in this order without a new load. All passed their audits. The reports of one more
round (10 and 20 servers with `payments`, 5 and 40 with `transfers`) were lost before they were read.

| Workload | Servers | Trials | Machines with much steal time |
|---|---|---|---|
| `payments` | 5 | 313/313 (42), 899/900 (105), 1,075/1,100 (-), 1,178/1,300 (-) | |
| `payments` | 5 | 783/800 (-), 945/1,000 (-), 1,043/1,200 (-) | A generator |
| `payments` | 5 | 698/700 (139), 888/900 (-), 972/1,000 (-) | |
| `payments` | 10 | 1,341/1,400 (-), 1,523/1,700 (-) | A generator, and a server with 1.8 cores |
| `payments` | 10 | 1,177/1,200 (1,737), 1,364/1,400 (-) | |
| `payments` | 10 | 1,098/1,100 (98) | |
| `payments` | 20 | 2,000/2,000 (975), 2,328/2,400 (-), 2,344/2,800 (-) | A generator, and a server with 1.5 cores |
| `payments` | 20 | 1,727/1,800 (-), 1,993/2,100 (-) | A server with 4.4 cores |
| `payments` | 20 | 1,599/1,600 (86) | A server with 2.3 cores |
| `payments` | 40 | 2,438/2,500 (-), 3,123/3,200 (4,063), 2,839/2,900 (-) | A generator, and a server with 4.0 cores in the last trial |
| `payments` | 40 | 2,497/2,500 (256), 2,977/3,000 (664) | A server with 2.0 cores; the two machines above were replaced |
| `transfers` | 5 | 350/350 (38), 451/450 (94), 548/550 (139) | |
| `transfers` | 5 | 605/650 (-), 632/750 (-) | A server with 1.5 cores |
| `transfers` | 10 | 860/900 (-) | |
| `transfers` | 40 | 2,991/3,000 (-) | |

In the first trial of 40 servers only Singapore's clients were slow, with a provisional p50 of 1 s, and generators dropped 279,609
arrivals. One of Singapore's generator machines accumulated 545 s of steal time in 10 minutes, against 11 to 196 s on the others. Generators also dropped
arrivals in the first two clusters of 10 and of 20, so those figures may understate the servers.

### Superseded details of 9b84e11

| Workload | Servers | Offered | Excess p50, ms | Busiest machine, cores | WAN bytes per transaction |
|---|---|---|---|---|---|
| `payments` | 5 | 900,000; 1,300,000 | 21; 51 | 5.2; 5.9 | 242; 237 |
| `payments` | 10 | 1,100,000; 1,700,000 | 22; 56 | 4.7; 5.9 | 262; 252 |
| `payments` | 20 | 1,600,000; 2,800,000 (7 elections) | 28; 77 | 4.5; 5.6 | 290; 286 |
| `transfers` | 5 | 550,000; 750,000 | 20; 262 | 5.0; 5.6 | 419; 401 |

- **Machines:** a server typically lost 0.2 to 0.8 cores to steal time. Clusters of under 40 servers ran side by side, and shared generator machines of 8 cores.
- **A lost site**, two runs: 250,500 and 250,300/s during the fault, at a p99 excess of 48 and 78 ms, and of 1.5 and 1.6 s in its first second.
  Latency was normal 10.3 and 12.3 s after Tokyo's return, and the lowest throughput after the first second of that time was 280,000 and 302,000/s.
  Of 11,331,000 requests, 14,743 and 47,254 were abandoned.
- **Packet loss**, three clusters: a p99 excess of 24.1, 231 and 274 ms without loss, 17.2, 24.8 and 32.8 at 0.1%, and 19.2, 25.9 and 32.8 at 1%.
  The median p50 was 12.2, 9.2 and 11.8 ms, with 318, 410 and 490 WAN bytes per transaction. The trials without loss began seconds after the
  load, and the cause of their two high figures was not isolated.
- **Faults:** a valid history of 483,644 sends. The worst p99 excess was 1.5 s for a site's power loss, 0.6 s for the slow disk and 2.1 s for
  the replaced machine, which was normal 17 s after its start. Each cost at most 2% of an interval of 3 s. The power loss of all sites stopped confirmations for 6 s.
- **The starved server** led 0 to 3 of its 4 shards. The cluster confirmed 237,000 to 288,000/s in intervals of 2 s, and recovered after about 10 s.

## All trials of 9af3a4b

The trials ran in this order, and all passed their audits. A letter is one load of the accounts. Virginia's server was replaced in C, and
Singapore's after E, because these two had the most steal time. The five servers were then part of the 20 and of the 10. Forty were not run.
A dash means that over 1% of the arrivals were not confirmed. The last column has the busiest server machine and the most steal time of a server.

| Load | Servers | Trial | Offered | Confirmed | Excess p50 / p99, ms | Abandoned; dropped | Server CPU, us each | WAN bytes each | Busy; steal, cores |
|---|---|---|---|---|---|---|---|---|---|
| A | 5 | `payments` | 313,000 | 312,802 | 29 / 76 | 0; 0 | 36 | 264 | 3.8; 2.4 |
| A | 5 | `payments` | 600,000 | 600,792 | 27 / 72 | 0; 0 | 27 | 249 | 4.9; 1.1 |
| A | 5 | `payments` | 900,000 | 879,564 | 45 / - | 207,309; 0 | 21 | 240 | 5.5; 0.9 |
| A | 5 | `payments` | 1,300,000 | 1,086,780 | 91 / - | 2,153,350; 0 | 20 | 234 | 6.0; 0.8 |
| B | 5 | `transfers` | 350,000 | 349,836 | 30 / 92 | 0; 0 | 40 | 429 | 4.3; 1.4 |
| B | 5 | `transfers` | 550,000 | 526,369 | 71 / - | 166,463; 0 | 35 | 403 | 5.4; 1.2 |
| B | 5 | `transfers` | 750,000 | 622,507 | 176 / - | 1,132,941; 0 | 33 | 402 | 5.7; 1.1 |
| C | 5 | Faults, 180 s | 100,000 | 98,936 | 23 / - | 195,403; 0 | 93 | 419 | 3.5; 1.8 |
| D | 5 | Starved server, 45 s | 300,000 | 287,768 | 23 / - | 554,490; 0 | 37 | 285 | 3.7; 1.6 |
| E | 5 | Site lost, 33 s | 313,000 | 278,296 | 17 / 213 | 13,492; 0 | 42 | 340 | 4.2; 1.4 |
| E | 5 | Site lost, 33 s | 313,000 | 276,318 | 19 / 1,180 | 79,019; 0 | 41 | 351 | 4.2; 1.6 |
| F | 5 | `payments` | 313,000 | 312,960 | 18 / 174 | 0; 0 | 37 | 267 | 3.8; 0.9 |
| F | 5 | `payments` | 750,000 | 748,695 | 24 / 100 | 4,530; 0 | 23 | 245 | 5.1; 0.8 |
| F | 5 | `payments` | 900,000 | 859,223 | 37 / - | 122,723; 17,926 | 21 | 241 | 5.3; 1.2 |
| F | 5 | `payments` | 1,100,000 | 1,018,746 | 62 / - | 726,898; 3,109 | 20 | 233 | 5.7; 0.5 |
| F | 5 | `payments` | 1,300,000 | 1,118,911 | 68 / - | 1,487,392; 256,387 | 20 | 233 | 6.1; 0.4 |
| G | 5 | No loss | 100,000 | 100,054 | 13 / 29 | 0; 0 | 80 | 319 | 3.0; 1.3 |
| G | 5 | No loss | 100,000 | 100,013 | 15 / 39 | 0; 0 | 80 | 322 | 3.0; 2.1 |
| G | 5 | 0.1% loss | 100,000 | 100,003 | 16 / 49 | 0; 0 | 80 | 397 | 2.9; 2.3 |
| G | 5 | 0.1% loss | 100,000 | 100,166 | 16 / 58 | 0; 0 | 81 | 398 | 3.0; 2.3 |
| G | 5 | 1% loss | 100,000 | 99,818 | 16 / 42 | 0; 0 | 84 | 472 | 3.0; 1.7 |
| G | 5 | 1% loss | 100,000 | 100,095 | 13 / 30 | 0; 0 | 82 | 484 | 3.2; 0.9 |
| H | 20 | `payments` | 1,600,000 | 1,599,210 | 28 / 78 | 0; 0 | 32 | 289 | 4.6; 1.5 |
| H | 20 | `payments` | 2,800,000 | 2,307,397 | 90 / - | 4,070,178; 31,927 | 31 | 291 | 5.9; 1.0 |
| I | 10 | `payments` | 1,100,000 | 1,098,894 | 24 / 86 | 3,905; 0 | 27 | 261 | 4.7; 1.4 |
| I | 10 | `payments` | 1,700,000 | 1,589,271 | 47 / - | 929,090; 0 | 23 | 250 | 5.6; 1.1 |

Ten and twenty servers are within 5% of the throughput of 9b84e11. Five are below its best cluster, which sustained 900,000 `payments` and 550,000
`transfers` a second, and are like its other two with `payments`. At 550,000/s and above, a transfer took 33 to 35 us against 27 to 30. The two
commits did not run on the same machines.

## Three variants on the same five machines

[Separate cores for the workers](threading.md) were suspected of that difference. So one set of machines ran three variants alternately, three times each,
with fresh data: the last release without binding, f87dfa0, and f87dfa0 with the affinity of its threads reset. All 27 trials of `payments` passed their audits,
and none had an election.

| Offered | Variant | Confirmed, thousands | Excess p50, ms | Excess p99, ms | Most steal time, cores |
|---|---|---|---|---|---|
| 750,000 | 2bf6537 | 747; 750; 752 | 19; 20; 19 | 143; 92; 133 | 0.8; 1.3; 2.0 |
| 750,000 | f87dfa0, unbound | 749; 746; 749 | 18; 17; 16 | 95; 137; 81 | 0.5; 0.5; 0.3 |
| 750,000 | f87dfa0 | 745; 749; 748 | 15; 15; 14 | 170; 104; 118 | 0.3; 0.3; 1.2 |
| 900,000 | 2bf6537 | 889; 897; 892 | 28; 23; 24 | -; 164; 225 | 1.4; 0.8; 0.8 |
| 900,000 | f87dfa0, unbound | 894; 893; 888 | 27; 20; 24 | 647; 215; 754 | 0.9; 0.7; 2.2 |
| 900,000 | f87dfa0 | 894; 898; 888 | 19; 14; 18 | 174; 139; - | 0.7; 0.1; 1.7 |
| 1,300,000 | 2bf6537 | 1,228; 1,214; 1,143 | 52; 41; 72 | -; -; - | 0.4; 0.6; 1.8 |
| 1,300,000 | f87dfa0, unbound | 1,200; 1,225; 995 | 50; 40; 83 | -; -; - | 0.6; 0.6; 2.5 |
| 1,300,000 | f87dfa0 | 1,196; 1,233; 1,224 | 42; 28; 35 | -; -; - | 0.7; 0.1; 0.6 |

The suspicion was wrong. The throughput is the same, and bound workers have the lowest median. The earlier difference was that of the machines.
`transfers` was not repeated.

## Open

- **A hot shard is one thread.** With 3,200,000/s offered to 40 servers, the merchants' workers used 0.75 to 0.90 of a core
  and the others 0.35 to 0.5. Only less work per credit, or deltas of one key on several shards, would lift the limit.
- **Publications.** Workers publish to every node in every iteration, although a remote peer gets a frame only every 7.5 ms
  among 40 nodes, so most are superseded on arrival. Allocation was 3.6% of a server's samples there, and decoding messages
  2.8%. Reports and parity on thin links were reduced after that run, and WAN bytes per transaction at 40 fell from 357 to 317.
- **Leadership oscillates on a starved machine.** At first a leader handed over only for a slow disk or an apply backlog, and followers
  campaign only after 450 ms of silence, which a saturated worker never reaches. The first three rows below are of that design. Since 7d239b8
  a leader also leaves a worker whose heartbeats run 40 ms late. The fourth row shows that this helps only in part, because the
  shards return. The likely cause, not tested: a worker that leads nothing needs little CPU time, so its heartbeats are punctual again.
  On 9af3a4b, in the last row, they return half as often.

| Slow server | Result |
|---|---|
| 3.6 to 4.2 cores of steal time, `transfers` at 1,500,000/s on 40 servers | 1,540,000 aborts; without that server the p99 excess was 385 ms |
| 3.5 to 5 cores of steal time, leading 9 of 20 shards after a machine's loss, `payments` at 100,000/s | It kept them for over three minutes, refused 17,000,000 sends, and grew to 10.4 GB. The history check passed. The audit failed: it counted 2,310,877 errors, of which the ten listed were outcomes that the generators could not resolve, and its totals differed. The pacer's collapse under jitter ([transport](transport.md#catch-up-in-spare-capacity)) may have contributed. |
| Confined to one core with eight busy loops for 24 s (`taskset -apc 0 PID`), 300,000/s on five servers | No election or handover, 1,154,264 refusals, 38 aborts; the audit passed. Another server had 4.3 cores of steal time in that run. |
| The same on 9b84e11, in a trial of 45 s | First handover after 2.7 s. The new leaders handed shards back 8 times within the 24 s, the first after 1.5 s. 8 elections, 743,565 refusals, 28,723 aborts, 284,214/s over the trial; the audit passed. |
| The same on 9af3a4b | The first shard had a new leader after 2.9 s. Shards returned 4 times within the 24 s, the first after 5 s away. 2 elections, 563,900 refusals, 11,593 aborts, 287,768/s over the trial; the audit passed. |

## Fault runs on one 8-core machine

| `tideline chaos` | Commit | Sends | Kills | Elections | Snapshots | Rollbacks | Result |
|---|---|---|---|---|---|---|---|
| `--duration 1800 --seed 226632263` | 942d8cd | 1,276,796 | 117, and 28 of all nodes | 1,055 | 816 | 5,075 | passed |
| `--duration 1000 --seed 2870221529` | f79bdfd | 703,735 | 55, and 11 of all nodes | 553 | 507 | 2,079 | passed |
