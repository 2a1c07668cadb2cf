# Slow servers and a lost site among many servers

[The first table](where-the-time-goes.md) found one or two slow servers on 95% of the slowest requests, and the loss of a site took 6.9 s. Times are excesses in ms, at 1,000,000/s on 20 servers
with [the manual's setup](../../docs/performance/scaling.md#method). All runs passed their audits. A lost site's servers were stopped with SIGSTOP, killed, and restarted with an empty page cache.

## Questions for separate machines

One machine cannot run 20 servers at that rate, and has neither steal time that differs by server nor an interface for each. So these need 20 servers and five generator machines:

1. How long does a server stay slow, and can it tell that from its own timers?
2. What do the slowest requests wait for when a site is lost?
3. With the changes below: what remains of the largest excess, and how soon is a server that is paused for half of the time off the path?
4. With the final code, alternating with `114eb441`: what are the p99 above the echo, the largest excess at a site's loss, and the phases? Which rate counts on 40 servers? Only that needs 40, with 15 generator machines.

## What a lost site costs

Two runs of `356132f5` lost Tokyo. Its 16 shards had leaders after 0.4 to 0.7 s. The seconds came from four other things.

| When | Largest excess | Cause | Change |
|---|---|---|---|
| The loss | 4,260; 3,407 | All of Tokyo's clients moved to the first node of Singapore. It got 250,000 to 354,000 sends a second while its neighbors got 50,000, sent 60 to 77 MB/s, and lost datagrams for the whole outage. | [300](../bugs/300-lost-site-overloads-one-gateway.md) |
| The return | 5,767; 2,719 | Each leader's node sent its catch-up to four peers at once, up to 89 MB/s. That overflowed its interface, and its links to healthy peers fell to 1 MB/s. | [301](../bugs/301-catch-up-overflows-the-interface.md) |
| Any time | 7,274 in the second run | A server stalled, with 5.6 cores of steal time. The links to it fell to 0.3 MB/s, and took seconds to recover. | [302](../bugs/302-link-stays-slow-after-a-stall.md) |
| The outage | 8,782 in the first run | A merchant's new leader and its only follower both had about 3 cores of steal time. Its reads waited for locks behind 470 ms of replication. | None |

The changes, in the order in which they were added. Each row is one run on machines whose steal time changed between the runs, so small differences say nothing.

| | At the loss: p99 of the worst 250 ms; largest | At the return: the same |
|---|---|---|
| `356132f5` | 3,047; 4,260, and 2,458; 3,407 | 3,440; 5,767, and 893; 2,719 |
| Routes at the next site, earlier probes, and both changes of the links | 2,195; 3,867 | 565; 958 |
| Also the oldest resends first; 40 million accounts, and the connections to the next site happened to be open | 1,524; 2,327 | Not run |
| Also a batch for each node | 1,999; 2,654 | 655; 2,032 |

A trace of the client in the third row shows what remains. The oldest request was 0.35 s old when the site was lost. The client moved after 0.53 s, which is half of `failover_timeout`. Its new connections took
0.3 s to accept their first megabyte, and a request then needed 0.35 to 0.75 s, as its shard had one distant follower and a backlog. That is 1.5 to 1.9 s without any further delay.
The batch for each node removed a wait that this trace showed: three idle connections behind one busy one. The last row does not show its gain.

## How long a server is slow

A thread that sleeps for 10 ms wakes 0.2 ms late on a quiet machine, 0.8 ms late at 2 cores of steal time, 1.5 at 3.3, and 3 to 6 at 5.5. So a node can measure it, and unlike a worker's delay, it does not follow a busy shard.

The first table suggested one or two lastingly slow servers. Samples of each second showed something else: most slow spans last 10 to 30 s, and wander over many servers and generator machines.
Only a few machines stayed slow for minutes, and did so even without any load.

## Moving work away

A shard has one copy at a site, so its leader can move within the site only with its data. That took 4 to 10 s for 150 MB, during which the slow server also sends the snapshot.

| Design | Result |
|---|---|
| Empty a node after 4 s above 0.8 ms, and up to half of a site | 250 moves in six minutes. It found the four lastingly slow machines, but also chased the bursts, and left sites with two overloaded nodes. With one server paused for half of the time, the median p99 of 250 ms was 182, and 77,710 requests were abandoned. |
| After 6 s above 1.5 ms, and a quarter of a site | 311, and 18,152 abandoned. An emptied machine became quiet while the two that had its copies became slow. A new controller then moved copies back to the paused server. |
| No moves: `356132f5` | 147, and none abandoned. Its client lacks [the rule that ends a growing backlog](backlog-in-clients.md), which the other two rows had. |
| **A busy leader after 15 s, and the other copies after 45 s** | Chosen. See below. |

**So the first two designs made it worse.** A move pays only if the machine stays slow for several times as long as the move disturbs it. A slow machine merely delays an ordinary shard, but it cannot keep up with a merchant's,
which needs half a core. Those leaders therefore go first and alone. An emptied node gets no copies for 4 minutes, doubling to 64, and never while it is much slower than their source.
The C++ and Python libraries fetch a new description while they are busy, so the node also stops being a gateway.

The handover to another site needs no data, and remains the fast reaction. It [rarely started](../bugs/303-late-worker-keeps-its-shards.md), because the delay had to stay above its limit for a round trip and two heartbeats.
Its return after 4 to 64 s is unchanged.

The chosen design has two runs of evidence, and neither has a control on the same machines.

- **It helped once.** A server with 4.6 cores of steal time throughout was emptied within 17 s. The median p99 of 250 ms was 113 in the first 16 s of that run, and 44 in the last 16, with an echo of 45 and 27.
  Another server became quiet at about the same time, so part of that gain is not the design's.
- **It did not help with the paused server,** which led no merchant. The moves began after 46 s, and the first snapshots took 19 to 26 s, because they came from that server. The p99 of 250 ms reached 614 meanwhile.
  The whole run had a p99 of 141, against 129 for `114eb441`, which moved nothing away.

Not built: a fourth copy at the leader's site, which would make the local move instant at a third more disk and CPU time; and a snapshot from a distant follower, which would spare the slow server.

## Against `114eb441`

One set of machines, in this order, with builds without a profile. Healthy runs took 30 s, and runs with a lost site 50 s, of which Tokyo was away for 20. Every arrival was confirmed.

| Build | Healthy: p50; p99; median p99 of 250 ms | Echo | Highest steal time | Server CPU, us | Site loss: largest excess | Balancing moves |
|---|---|---|---|---|---|---|
| `114eb441` | 20; 92; 56 | 27 | 2.0 | 35.9 | 2,490 | 20 |
| `d4dd5349` | 18; 113; 63 | 36 | 3.7 | 31.8 | 2,327 | 2 |
| `114eb441` | 25; 143; 129 | 40 | 3.8 | 35.7 | Not run | 33 |
| `3bcbb911` | 22; 143; 98 | 42 | 4.2 | 32.0 | 4,719 | 0 |

**Both targets are missed, and these runs show no gain in either.** The median p99 lay 28 and 56 ms above the echo, against 29 and 89 before and a target of 15. The steal time differed between the runs by more than the code did.

- **The site's loss.** The release ran on quiet machines, and its return caused no peak. In the last row, the node of Singapore that got Tokyo's clients first and
  several of its shards had 4.5 cores of steal time. Its copies cannot move then, because those shards lack their third.
- **The p99.** An echo passes two machines once. A request passes a generator machine twice, and two to five servers, and waits for the slowest. Generator machines had up to 4.8 cores of steal time, which no server can avoid.
  Slow spans are shorter than a move. Only a second local copy, or machines without steal time, would remove them from the path.

**The table of phases is missing for the new code.** The trace patch applies to `3bcbb911`, with two conflicts among includes. A first run recorded nothing, because the recorder finds only programs whose names begin with `tideline`.
In a second, all 22,320 samples got a path, but the machines were released before the tables had been written. That run of 26 s had an excess p50 of 22 and a p99 of 66, an echo of 19, and at most 2.6 cores of steal time.

## Forty servers

[The manual](../../docs/performance/scaling.md#throughput) has the three trials, of `138719c5`. 2,000,000/s now counts, and 4,000,000/s was confirmed whole, where `707b8452` confirmed 99.8% of 3,500,000/s with a p99 of 5.4 s. Those were other machines,
with more steal time. At 4,000,000/s, 3.8 million sends were refused with `worker_queue`, and the slowest request took 6.6 s. A merchant's shard then has 80,000 credits a second on one thread, which is the likely cause; the trial had no trace.

## Left open

- `election_storm` had a p99 of 250 and 160 ms in two runs beside other work, against a limit of 200. With 4,096 shards it was 186 even before the crash. The profile is flat: visits of about 2,400 replicas by one worker.
- One nearly full disk still stops new data on all shards of its node.
