# The target on 20 servers, and the headroom on 40

## Questions

One machine of 32 cores saturates near 1,285,000 payments a second with 40 million accounts, and it was
[overloaded by 20 nodes](scale-out.md#sending-to-the-origins-node) at 150,000/s. So it cannot answer these:

1. Do 20 servers of 8 cores confirm every arrival at 1,000,000/s, with 200 million accounts and TLS, while one server and then one site is lost?
   Epochs that are never held and clients that route to the origin's node have not run on separate machines. This needs 20 servers and five generator machines.
2. What limits those servers at higher rates, and do 40 confirm 6,000,000/s? The 40 are needed only after the limit of the 20 is known.
3. The first run cost 45 us per transaction and 20,000 UDP sends per server and second. Does a shortest tick that grows with the node count lower the CPU time without raising the
   excess? The answer depends on the cost of a datagram and a wake-up on separate machines, so it needs the 20 servers again, with fewer accounts.
4. With the final code: does the target still hold, what do 40 servers sustain, and what do five? This needs 40 servers and, at 8.5 us per transaction in the generators,
   15 generator machines for the trials of the 40 only.

## Method

[The manual](../../docs/performance/scaling.md#method) has it. Each question had a new set of machines. "Lost" servers were cut off and then killed, and restarted with an empty page cache.

## The target

| | 8d3360ce | 707b8452 |
|---|---|---|
| Lost for 8 s; for 60 s | A server in Tokyo; Virginia | A server in Virginia; Tokyo |
| Arrivals, all confirmed; audit | 180,000,089; passed | 180,010,418; passed |
| Excess p50; p99; maximum over the whole run, ms | 23; 311; 2,490 | 23; 479; 6,947 |
| Highest p99 of 250 ms at the server's loss; at the site's, ms | 1,475; 1,360 | 1,032; 1,376 |
| Refused sends; revoked provisional answers | 177,313; 45,028 | 611,651; 41,021 |
| Server CPU, us | 48 | 34 |
| Highest steal time of a server, cores | 2.2 | 2.6 |

The generators kept the floor of the original placement, so the excess of the 60 s includes the longer routes. The second run's p99 reached 2 to 3 s twice during that time; the cause was not isolated.
Before its first fault, the median p99 of 250 ms was 169 ms, against 64 for the echo. A healthy run of 20 s on 8d3360ce had a p99 excess of 127 ms.

The slow stretch of the first run coincided with one server that had 2.2 cores of steal time and an echo p99 of 150 ms, and whose shards left and returned twice. A transaction takes several hops, and a
merchant's shard takes 2% of all transactions, so one such server sets the p99 of all. The machines with the most steal time were not replaced.

After the site's return, 18 of its copies got a snapshot instead of the log. That follows the rule that a log larger than the shard's tables is not kept.

## Moves without a failure

The controller made 38 balancing moves in the eleven minutes of the first cluster. The first guess was that it chased steal time, but it measures log bytes. The load of the accounts and then the merchants
make those uneven, and their average takes minutes to follow. Two moves started while the returned site was still receiving snapshots, so optional moves now wait until every copy is complete. Its gain was not measured.
The moves did not stop: the trials on 40 servers had about 200 in their logs, together with the earlier runs on those machines. What they cost in latency was not isolated, and no run had balancing off.

## The tick

Three alternations of 15 s at 1,000,000/s with 10 million accounts. They have no audit: a first attempt with audits was lost, because the script erased the servers before the results were merged.

| Shortest tick | Server CPU, us | UDP sends per server and second | Excess p50, ms | Median p99 of a second, ms |
|---|---|---|---|---|
| 0.6 ms | 45.0; 44.5; 44.4 | 18,300; 18,600; 18,000 | 20.0; 18.9; 19.2 | 70; 72; 86 |
| 0.6 ms times the square root of a fifth of the node count; chosen | 36.7; 37.0; 37.3 | 12,100; 12,100; 12,000 | 17.9; 17.7; 18.4 | 100; 58; 47 |

## The limit

On 707b8452, five servers confirmed all of 600,000/s with an excess of 18 (p50) and 97 ms (p99) at 24 us, and all of 800,000/s with 12 and 94 ms at 22 us. The manual has the other trials. On 8d3360ce, 20 servers that were offered 2,500,000/s refused work with the cause `worker_queue`, while their busiest worker used 0.74 of a core and the servers had up to 4.2 cores of
steal time. That trial has no audit. It led to the [fix of the queue under overload](backlogs.md).

At 6,000,000/s, the busiest of the 40 server processes used 4 of its 8 cores, and the busiest thread 0.86. One server had 4.8 cores of steal time. Nearly all refusals had the cause `worker_queue`. A merchant's shard then has
120,000 credits a second beside its 30,000 other requests, on one thread. Whether quiet machines would carry that is not known.
