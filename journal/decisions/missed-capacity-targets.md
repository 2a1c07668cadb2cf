# The capacity targets that release 0.3.0 misses

This entry collects the targets, the cost that remains beside the roofline, and the designs that were built against it. The linked entries have each design's own measurements.
[The results](../../docs/performance/results.md) have the release's figures. Those here are of `8d3360ce`, which precedes [packet routing](packet-routing.md), on 32 cores unless stated.

## Targets

| Case | `d5f339d` | `8d3360ce` | Target |
|---|---|---|---|
| `payments` at saturation | About 1,150,000/s | 1,285,000/s | 2,000,000/s |
| Server CPU near saturation | 21 us | 17.7 us | 10 us |
| Server CPU at 250,000/s | 40 us | 40 us | 22 us |
| Excess p50; p99 at 250,000/s | 6.2; about 10 ms | 6.3; 9-12 ms | 4; 7 ms |
| `merchant` | About 100,000/s | 276,000/s | 300,000/s |
| CPU of 1,024 shards, relative to 64 | Not measured | 1.7 | 1.3 |
| `transfers` on five cores, relative to TigerBeetle | 0.6 | 0.55-0.73 | 1.3 |

## TigerBeetle

TigerBeetle 0.17.10 ran three synced replicas with round trips of 70, 90 and 145 ms, a grid cache of 2 GiB and an account cache of 256 MiB. Eight closed-loop clients beside its primary sent batches of 8,189 transfers.
Tideline ran `transfers` with its defaults. The servers, the delay and the clients of either system shared the same five cores. Both had 100,000 accounts, and their runs alternated.

| | Transfers per second | Server CPU, us | Write outage after the leader is killed, ms |
|---|---|---|---|
| TigerBeetle | **217,000-237,000** | **11-12** | 670-676 |
| Tideline, offered 190,000/s | 131,000-159,000 | 26-30 | **445-481** |

On five cores of a quiet machine, Tideline [confirms 174,000 to 187,000/s at 21 to 23 us](backlogs.md#an-overload-that-ended-itself). TigerBeetle was not run beside that.

Three more alternations ran on the final code, on an idle machine, and all audits passed. This time TigerBeetle used its own load generator, and its accounts had no overdraft check.

| | Transfers per second | Server CPU, us |
|---|---|---|
| TigerBeetle | 268,652; 248,634; 234,309 | 10.4; 11.0; 12.0 |
| Tideline, offered 220,000/s | 144,620; 88,409; 86,929 | 27.0; 41.6; 42.1 |

So on these cores overload still lowers the throughput, with 1.2 to 1.4 million refusals in each run. The fix of the queue did not end that. No run compared it with the earlier code at this rate, so it may have made it worse.

The work differs. A TigerBeetle transfer is one fixed record in one log, and its cost of replication is shared by 8,189 of them. In Tideline, 95% of these transfers cross shards. Each then has
about seven log records and six rows on each of three copies, and takes 65,600 instructions of the workers. An epoch has only tens of records, because latency is the goal.

## Near saturation

| us per transaction of `payments` | Measured | Roofline | Why it stays |
|---|---|---|---|
| Workers | 11.1 | 2.5 | 32,700 instructions against 12,000, at about one per cycle. About 45% pack the log, unpack it on three copies and turn it into rows. No function has a tenth |
| Flushes | About 3 | 1.7 | Three copies each sort and encode the same rows |
| Front end | 1.7 | 0.7 | It parses, validates and encodes each operation |
| Log, transport and scans | About 1.5 | 0.7 | System calls and wake-ups |
| **Servers** | **17.7** | **5.6** | |
| Generators | 3.9 | | They share the machine |

2,000,000/s on 32 cores leave 16 us for all of these together, against about 22. The disk is not the limit: the machine waits for it 1% of the time.

| Design built | Its gain |
|---|---|
| [Batches in the commit path](commit-path.md), and [execution without overlay keys](keyless-execution.md) | 43,200 to 34,200 instructions |
| [Huge pages for the workers, and rows read straight from effects](worker-capacity.md) | 8 to 10% of the workers' time |
| [Workers that move between threads](threading.md#more-workers-than-busy-threads) | No single worker limits a node |
| [A budget that does not limit the rate](backlogs.md) | Removes a cap of about 106,000/s per worker |
| [Throttling the pieces of a hot shard](hot-shard-overload.md) | An overloaded merchant keeps its capacity |

Two larger designs, whose gains overlap, were not built. Followers that receive finished tables would save about 3.5 us, but have no rows for snapshot reads or a failover.
A log in the write buffer's format would save about a third of the workers' instructions, for several times the WAN bytes. Both figures are estimates.

## At 250,000 a second

The same transactions cost 40 us, so about 22 us are paid per tick and per epoch. The target leaves 4 us for that, or about 110 us per node and tick, and one sleep of a thread costs 30.

| Design built | Its gain |
|---|---|
| [Common ticks and shared threads](threading.md#common-ticks-and-shared-threads) | 42.5 to 39.9 us on five machines, and 0.7 ms of median excess |
| [Visiting only active replicas, and prefetching their state](threading.md#idle-replicas) | Half of the workers' time on 1,024 nearly idle shards, and about 4% at this rate |
| [Leaders that apply in batches](replication-fixed-cost.md) | None; reverted |
| [Routing packets once per node](packet-routing.md) | A fifth of the workers' instructions, and a tenth of their time in the replay |

The two targets at this rate conflict. Ticks of 2.4 ms with one worker reach 22.1 us, at a median excess of 14.5 ms. Without threads, sockets and disks, the replay has an excess of 2.0 ms, so 4 of the 6 ms are syncs and hops between threads and processes.
One loop that polls the sockets, executes and submits the log's write would save an estimated 3 to 5 us and 1.5 ms. It was not built, because any blocking call would then stall the node, and the storage simulation has no model of such writes.

On 1,024 shards nearly every record has an epoch of its own, and the time goes to the first access to each replica's state in a tick. No function has 4% of it.

## One hot account

The limit is the thread of that account's leader, which takes up to 3.6 us per credit at 276,000/s. A separate path for credits would save an estimated 3,000 of its 23,500 instructions, which is about the missing 9%. It was not built.
