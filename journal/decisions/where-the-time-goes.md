# Where the time goes

The first table, for release `114eb441` and `payments` at 1,000,000/s. **Twenty servers mostly wait, and their tail comes from one or two servers that lack CPU time. One machine spends
3.3 times the limit on CPU, and its requests mostly wait for ticks.** Times are in ms unless stated. All runs of that release confirmed every arrival and passed their audits, except the discarded one.
[The tables of 0.4.0](#after-040) follow those of `114eb441`.

## Questions

1. One machine of 32 cores at its capacity: which phases make up the excess of a request, and which components use the CPU?
2. Twenty servers miss their latency target while no process uses half of its cores. What do the typical and the slowest requests wait for, at 1,000,000/s on
   200 million accounts with TLS? One machine cannot answer that: it saturates near this rate with five nodes. It needs 20 servers and a generator machine at each of five sites.
3. The same two tables for 0.4.0. On the same 25 machines, without the patch: how far is the p99 above the echo, and what is the largest excess through the loss of a site?

## Method

| | Twenty servers (full size) | One machine |
|---|---|---|
| Setup | [That of the manual](../../docs/performance/scaling.md#method), with 80 shards, TLS, and five generator machines of 8 cores | The default local cluster on 32 quiet cores: five nodes, **no TLS** |
| Accounts; traced time | 200 million; 60 s | **40 million; 30 s** |
| Runs | Three. For runs 2 and 3, five machines with much steal time were replaced, and the accounts loaded again. | Three, each on a new cluster, alternating with the unpatched release |
| Shown below | Run 1, with 57,128 samples. Runs 2 and 3 lack the samples of two sites' clients, because the recorder failed there. | Run 1, the median by p99, with 28,342 samples |

A patch follows one request in 1,024, and records every epoch, frame, sync and worker iteration. A script then finds each request's critical path: through its last position to become
durable, and the second replica to publish that. The path's parts add up to the request's excess. Every sample got a path, and on 20 servers their p50 and p99 (37.6; 657) match the benchmark's (37.4; 655).
Clocks were aligned by a UDP echo. **Typical** is the mean of the requests from the 45th to the 55th percentile of the excess, and **slowest** the mean of the last 1%.

## The time beside the limit

| | Limit | Twenty servers, three runs | One machine, three unpatched runs | The same, traced |
|---|---|---|---|---|
| Excess p50 | About 1 | 37; 39; 37 | 17; 16; 18 | 15; 15; 15 |
| Excess p99 | About 3 | 655; 631; 381 | 78; 143; 36 | 28; 74; 27 |
| Provisional answer p50 | Under 1 | 9.5; 10.4; 13.3 | 5.6; 4.5; 5.9 | 5.4; 4.7; 5.2 |
| Server CPU per transaction, us | 5.6 | 44.0; 44.2; 42.7 | 18.9; 17.7; 18.9 | 18.2; 17.4; 17.9 |
| A UDP echo between sites above its minimum: p50, p99 | 0 | 5.5, 97; 4.5, 101; 4.3, 48 | | |
| Steal time in cores: mean, highest | 0 | 1.6, 4.5; 1.5, 5.0; 1.4, 3.5 | | 0.08; 0.01; 0.02 |

The excess omits the [floor](../../docs/guarantees.md#what-physics-bounds), which is 70 for the median request and 92 on average. Beyond it, a request needs one sync, which took 0.9 (p99: 2.9) on the quiet machine.
The CPU limit is an estimate, not a measurement: 12,000 instructions at two per cycle and 60 prefetched cache lines in the workers (2.5 us at 3.4 GHz), 1.7 for flushes and compaction,
0.7 for the front end, 0.3 for statements, and 0.4 for the log and the network.

The servers had more steal time than in the manual's run (0.9, 2.6), so compare their latencies only with runs that alternate on the same machines. The one machine missed the bound of 25 ms,
so 1,000,000/s was slightly above its capacity. The traced runs' excess is that of their samples. Their benchmarks reported a p99 of 55, 108 and 70, but ran for 4 s more, while the recorder already
read the trace on the same cores. It now waits. The patch's cost is below the spread between runs.

## Phases

Each phase is without the configured delay between sites. "By server" takes each server's quantile over the requests that had this phase there, and lists the server at half, at 90%, and the last.

| Phase | 20 servers: typical | Slowest | p50 by server | p99 by server | One machine: typical | Slowest | p99 by node: half; last |
|---|---|---|---|---|---|---|---|
| Client, until the front end has read it | 5.2 | 34 | 3.3; 9.4; 28 | 24; 136; 232 | 1.6 | 2.6 | 3.0; 3.2 |
| Gateway's queue | 1.3 | 10 | 0.9; 1.7; 7.9 | 6.4; 26; 85 | 1.4 | 2.2 | 3.7; 3.8 |
| Origin, with its queue and the hop to it | 0.2 | 95 | 0.1; 0.1; 14 | 3.5; 159; 444 | 0.1 | 0.1 | 0.3; 0.3 |
| Reading rows (2% of requests) | 0.0 | 1 | 1.3; 2.3; 10 | 6.7; 53; 212 | 0.0 | 0.1 | 4.0; 4.3 |
| Locks (0.6%; on one machine 0.2%) | 0 | **163** | 87; 228; 380 | 102; 446; 981 | 0 | **20.8** | 203; 223 |
| Resends and retries (0.9%; none) | 0 | **208** | 178; 294; 540 | 794; 1,905; 3,069 | 0 | 0 | |
| Votes that `lag_isolation` withholds (1.3%; none) | 0 | **134** | 135; 170; 234 | 168; 294; 659 | 0 | 0 | |
| Decider, with the hops to and from it (30%) | 2.5 | **254** | 2.9; 5.1; 47 | 47; 151; 508 | 0.7 | 3.5 | 4.5; 4.7 |
| Sealing | 0.5 | 6 | 0.2; 0.4; 1.8 | 3.9; 12; 46 | 0.4 | 0.8 | 2.4; 2.6 |
| Link, until the follower's worker has the epoch | **8.5** | 28 | 1.7; 7.2; 8.6 | 32; 60; 75 | 2.5 | 4.0 | 4.0; 4.1 |
| Sync, with its queue | 3.8 | 5 | 1.8; 4.9; 9.5 | 13; 35; 84 | 2.4 | 4.0 | 6.0; 6.3 |
| Publication, until the gateway confirms | **9.0** | 31 | 2.7; 5.8; 29 | 28; 66; 261 | **3.9** | 6.2 | 5.3; 5.3 |
| Answer, until the client has it | 5.1 | 17 | 4.1; 8.7; 21 | 19; 52; 113 | 2.4 | 3.8 | 5.7; 6.0 |
| A longer route than the floor's | 1.6 | 35 | | | 0 | 8.5 | |
| **Excess**, by gateway | **37.6** | **1,020** | 40; 61; 183 | 461; 864; 1,234 | **15.4** | **56.4** | 28.5; 28.8 |

## Computing, sending, disk and waiting

The same paths, by what the request waited for:

| | 20 servers: typical | Slowest | One machine: typical | Slowest |
|---|---|---|---|---|
| Computing: its worker runs, mostly for other requests | 1.8 (5%) | 100 | 2.6 (17%) | 4.9 |
| Its worker is in an iteration, but off the CPU: steal time, the run queue or a mutex | 0.7 (2%) | 90 | 0.3 (2%) | 0.8 |
| Sending: from socket to socket, and the link's rate limit | 10.7 (28%) | 132 | 0.5 (3%) | 1.7 |
| Sending: the generator, and the client's connection with the polls at both ends | 8.8 (23%) | 45 | 2.4 (16%) | 3.8 |
| Disk: the sync, and reading rows | 2.0 (5%) | 4 | 1.1 (7%) | 1.8 |
| Waiting for a worker's next iteration | 4.7 (13%) | 30 | 3.4 (22%) | 5.4 |
| Waiting for the transport to read its socket | 2.4 (6%) | 59 | 1.7 (11%) | 2.8 |
| Waiting for the frame's flush; the log's thread; the front end | 2.0; 1.5; 1.4 (13%) | 14; 2; 6 | 1.2; 0.8; 1.5 (23%) | 2.0; 1.3; 2.6 |
| Waiting in the protocol: locks, resends, withheld votes, longer routes | 1.6 (4%) | 540 | 0 | 29.2 |

The machines, in cores. At this rate, a core in all is also 1 us per transaction.

| | A server of 8 cores: half; 90%; last | All 20 | One machine |
|---|---|---|---|
| Computing: workers | 1.06; 1.24; 1.47 | 21.1 | 11.5 |
| Sending: front end | 0.46; 0.50; 0.56 | 9.0 | 1.9 |
| Sending: transport | 0.29; 0.33; 0.39 | 5.8 | 0.7 |
| Disk: the log's thread | 0.19; 0.21; 0.22 | 3.5 | 0.8 |
| Disk: flushes and statements | About 0.2 | 4.1 | 3.1 |
| Outside the servers: tunnels and the recorder; on one machine, generators and the emulator | 1.28; 1.46; 1.57 | 24 | 3.2 |
| Idle, waiting for the disk | 0.18; 0.21; 0.23 | 3 | 1.5 |
| Idle | 2.9; 3.7; 4.7 | 54 | 8.6 |
| **Steal time** | **1.3; 3.3; 4.5** | **32** | 0.1 |
| Apart from these: the servers' threads in the run queue | 0.8; 2.2; 4.4 | 23 | About 5 |

No thread used more than 0.56 of a core. A log's thread was inside a sync for 43 to 87% of the time.

## Why the last ones were last

**Twenty servers: a slower machine, whose delay the protocol then multiplied.** Two servers lost 4.3 and 4.5 of their 8 cores to other tenants. They used about as much CPU time as the others, and nothing failed.

| Highest mean steal time of a machine on the path, cores | Of all requests | Of the slowest 1% | Excess p50 | p99 |
|---|---|---|---|---|
| Under 1 | 22% | 0% | 21 | 89 |
| 1 to 3 | 48% | 3% | 29 to 36 | 143 to 149 |
| 3 to 4 | 13% | 2% | 45 | 271 |
| Over 4 | 18% | **95%** | 124 | 1,282 |

- The longest step of a slowest request was a resend or retry in 25%, a lock in 23%, a withheld vote in 20%, a worker in 20%, and a socket or the network in the rest. 698,000 sends were refused with `worker_queue`.
- That step was on the slowest server in 63%. Merchants' credits are 20% of the traffic, and were 67% of the slowest.
- **The slowest server kept getting its work back.** In the 60 s, it logged `worker_late` 18 times and handed over only one shard, three times, to a site 70 ms away. Each time, the shard
  was handed back after 5 to 17 s. The second slowest server started no handover in the first 58 s.
- The controller started 15 moves of copies in those 60 s. Their cost was not isolated, and no run had balancing off.
- In run 2, other machines were slow: paths with over 4 cores of steal time had 18% of the requests and 81% of the slowest, and withheld votes led with 40%. In run 3, two generator machines
  had 2.8 and 4.4 cores of steal time, and the client's connection led with 52%. So replacing machines did not help.

A test for steal time during each slow step told nothing: it held for 84% of them, but also for 79% at random times on the same machines.

**One machine: locks, and in one run the disk.** All five nodes were alike. A lock was the longest step for 23, 18 and 27% of the slowest, with a mean of 85 to 115 ms. In runs 1 and 3, most others
had no long step, only longer ticks throughout. In run 2, the p99 of a sync rose from 3 to 16 ms, and the sync or its queue was the longest step for 71%. Why the disk stalled was not isolated.

## CPU by component

The unpatched release on the one machine: the median of three profiles of 15 s, scaled to the servers' 18.9 us in those runs. A function counts with all that is inlined into it. Compactions had 0.3% of the
samples, because the runs are short.

| Threads | Component | us | Limit |
|---|---|---|---|
| Workers | All | **12.4** | 2.5 |
| | Execution: evaluation, locks and the overlay | 2.4 | |
| | Log records: packing, unpacking and applying | 2.0 | |
| | `src/base`, such as varints | 1.3 | |
| | Commit protocol | 1.2 | |
| | Store and write buffer | 1.2 | |
| | libc, the allocator and library templates | 1.2 | |
| | Gateway and the worker's loop | 1.1 | |
| | Durability; replication and messages; kernel; the rest | 0.6; 0.6; 0.4; 0.4 | |
| Flushes | Write buffer 1.0, table encoding 0.9, the rest 0.8 | 2.7 | 1.7 with compactions |
| Front end | Own code 1.2, kernel 0.3, gRPC and the rest 0.4 | 1.9 | 0.7 |
| Transport and log | Half of it in the kernel | 1.2 | 0.4 |
| Statements | | 0.6 | 0.3 |
| Not servers | Generators; emulator | 2.6; 0.4 | |

The top function, `unpack_record`, has 2.7% of all busy samples.

A first attempt on another machine of 32 cores is discarded. It had 2.6 cores of steal time, needed 24.6 us, and confirmed only 943,000/s. Its audit passed.

## What to work on first

1. **The tail of many servers: take a slow server off the path, and keep it off.** It is 95% of the slowest requests, and costs users hundreds of ms, where the rest costs tens. Keep its leaders away
   for longer, and prefer another server of its site. Then bound what the protocol adds: resends, locks and withheld votes are half of the slowest requests' time. Even paths with under one core of steal time
   have a p99 of 89, so expect a gain down to about that on such machines.
2. **The typical request: fewer hand-overs between threads.** Waits for the next tick, poll or flush are 8.6 of 15.4 ms on the quiet machine, and 12 of 38 on the servers. Half of the 38 is
   the path through sockets and tunnels, of which the echo shows 5.5 per round trip.
3. **CPU on one machine: the workers.** They have 10 of the 13 us above the limit, and no component has a fifth of their time. The designs for a log without unpacking and for fewer records aim at
   log records, `src/base`, the store and the write buffer, about 4.5 us together. Tables that are built once aim at the flushes' 2.7. Reaching 11 us needs both and more. But at 1,000,000/s, a quarter of the cores was idle, and
   locks and the disk set the p99.
4. **CPU on many servers** is 44 us, and the front end, the transport and the log take 18 of it instead of 3.4. Smaller batches and TLS were not measured apart.

## After: 0.4.0

**Twenty servers still mostly wait, and still for the machines that lack CPU time. But the protocol no longer multiplies that delay: it adds 32 ms to the slowest requests, instead of 540.**
The method is the same. The servers ran `739354d8` without a profile, with four generators on each generator machine, and were traced once. They were other machines than before, with less steal time at the top, and no run
of `114eb441` shared them. So the sums do not compare the code; the shares say more. Every sample got a path, and their p50 and p99 (32.1; 137) match the benchmark's (32.3; 139).
One machine ran the default build with the patch added after its profile was recorded. Its columns show the first of three runs, of `4d30a1be`, with 28,264 samples. The other two ran `c9981f50` on another machine, passed their audits, but **did not confirm every arrival**.

| | Limit | Twenty servers, 57,141 samples | One machine, three traced runs |
|---|---|---|---|
| Excess p50 | About 1 | 32 | 21; 38; 332 |
| Excess p99 | About 3 | 139 | 119; infinite; infinite |
| Provisional answer p50 | Under 1 | 11.8 | 5.9; 4.2; 215 |
| Server CPU per transaction, us | 5.6 | 37.4 | 16.9; 16.2; 20.8 |
| A UDP echo between sites above its minimum: p50, p99 | 0 | 4.3, 45 | |
| Steal time in cores: mean, highest | 0 | 1.5, 3.6 | 2.5; 0.03; 12.7 |

| Phase | 20 servers: typical | Slowest | p50 by server | p99 by server | One machine: typical | Slowest | p99 by node: half; last |
|---|---|---|---|---|---|---|---|
| Client, until the front end has read it | 6.1 | **32** | 3.8; 8.7; 11 | 20; 55; 64 | 2.2 | 5.4 | 5.7; 7.1 |
| Gateway's queue | 1.3 | 9 | 0.9; 1.5; 2.1 | 5.8; 19; 28 | 1.4 | 2.3 | 5.2; 5.5 |
| Origin, with its queue and the hop to it | 0.1 | 8 | 0.1; 0.1; 0.1 | 0.5; 11; 38 | 0.1 | 2.0 | 1.8; 2.4 |
| Reading rows (2% of requests) | 0.0 | 0 | 1.5; 1.9; 2.9 | 5.0; 23; 36 | 0.0 | 0.1 | 5.8; 6.5 |
| Locks (0.1%) | 0 | 7 | 122; 215; 266 | 158; 232; 266 | 0 | 17.4 | 226; 312 |
| Resends and retries (none) | 0 | 0 | | | 0 | 0 |  |
| Votes that `lag_isolation` withholds (0.1%) | 0 | 16 | 105; 145; 159 | 125; 289; 330 | 0 | 37.5 | 174; 257 |
| Decider, with the hops to and from it (30%) | 2.1 | 25 | 2.3; 4.2; 6.3 | 21; 55; 104 | 0.9 | 5.8 | 7.9; 9.1 |
| Sealing | 0.4 | 3 | 0.2; 0.3; 0.4 | 3.1; 10; 15 | 0.5 | 1.3 | 3.5; 3.7 |
| Link, until the follower's worker has the epoch | **6.2** | 20 | 2.0; 3.2; 8.0 | 17; 36; 46 | 3.1 | 4.2 | 6.3; 7.1 |
| Sync, with its queue | 2.6 | 4 | 1.5; 2.8; 5.7 | 11; 29; 32 | **5.2** | **60.6** | 71; 85 |
| Publication, until the gateway confirms | **7.0** | **36** | 2.6; 4.1; 4.5 | 18; 44; 55 | 4.6 | 10.3 | 8.7; 10 |
| Answer, until the client has it | 6.0 | 26 | 5.2; 7.7; 10 | 29; 41; 59 | 2.9 | 11.5 | 15; 20 |
| A longer route than the floor's | 0.2 | 8 | | | 0 | 14.6 |  |
| **Excess**, by gateway | **32.1** | **193** | 31; 51; 63 | 109; 162; 275 | **20.8** | **173** | 117; 136 |

| What the request waited for | 20 servers: typical | Slowest | One machine: typical | Slowest |
|---|---|---|---|---|
| Computing: its worker runs | 1.4 (4%) | 9 | 2.9 (14%) | 9.4 |
| Its worker is in an iteration, but off the CPU | 0.3 (1%) | 13 | 0.3 (1%) | 4.2 |
| Sending: from socket to socket, and the link's rate limit | 7.0 (22%) | 41 | 1.0 (5%) | 2.0 |
| Sending: the generator, and the client's connection | 11.0 (34%) | 48 | 3.4 (17%) | 10.5 |
| Disk: the sync, and reading rows | 1.4 (4%) | 2 | 2.9 (14%) | 34.6 |
| Waiting for a worker's next iteration | 4.6 (14%) | 16 | 3.5 (17%) | 5.9 |
| Waiting for the transport to read its socket | 2.6 (8%) | 12 | 2.1 (10%) | 3.4 |
| Waiting for the frame's flush, the log's thread and the front end | 3.6 (11%) | 19 | 4.8 (23%) | 33.3 |
| Waiting in the protocol: locks, resends, withheld votes, longer routes | 0.2 (1%) | 32 | 0.0 (0%) | 69.5 |

| Cores | A server of 8 cores: half; 90%; last | All 20 | One machine |
|---|---|---|---|
| Computing: workers | 1.09; 1.24; 1.28 | 21.3 | 11.8 |
| Sending: front end | 0.41; 0.45; 0.46 | 8.2 | 1.8 |
| Sending: the transport's thread | 0.04; 0.09; 0.14 | 0.9 | 0.05 |
| Disk: the log's thread | 0.19; 0.22; 0.23 | 3.7 | 0.7 |
| Disk: flushes and statements | About 0.15 | 3.1 | 2.6 |
| Outside the servers | 1.29; 1.36; 1.40 | 24 | 3.3 |
| Idle, waiting for the disk | 0.19; 0.21; 0.22 | 4 | 2.3 |
| Idle | 3.3; 3.9; 4.5 | 61 | 8.4 |
| **Steal time** | **1.0; 2.9; 3.6** | **30** | 2.5 |

### Why the last ones were last

| Highest mean steal time of a machine on the path, cores | Of all requests | Of the slowest 1% | Excess p50 | p99 |
|---|---|---|---|---|
| Under 1 | 4% | 1% | 17 | 83 |
| 1 to 2 | 31% | 4% | 25 | 85 |
| 2 to 3 | 45% | 23% | 34 | 119 |
| Over 3 | 20% | **72%** | 51 | 212 |

- The longest step of a slowest request was the client's connection in 37%, the network in 25%, a worker in 12%, a withheld vote in 11%, a lock in 5%, and never a resend. 91 sends were refused, instead of 698,000.
- That step was on the two servers with over 3 cores of steal time in 65%. The controller moved six copies away from one of them after about 20 s, and none from the other. It made no balancing move.
- **One machine.** The host disturbed all three runs, so they do not show the tail of a quiet machine, where [10 s at this rate](measurements-of-0.4.0.md#against-114eb441) had a p99 of 20.
  In run 1, syncs took up to 109 ms. The sync or its queue was the longest step for 52% of the slowest, a withheld vote for 27% and a lock for 12%, and 93% of them arrived in ten intervals of 250 ms.
  In run 2, all five nodes had a sync p99 of 37 to 40 ms and a maximum near 290, as in [the disk's episodes](disk-contention.md#3-the-disk-slows-down-by-itself). Resends then made up the tail, and 1.7% of the samples were not confirmed.
  Run 3 lost 12.7 cores. No profile by component was taken.
- **CPU on one machine.** In run 2, without steal time, the workers used 11.3 of the 16.2 us, against a limit of 2.5. The flushes used 1.8, the front end 1.8, the log and the transport 0.6, and statements 0.4.
  So the workers alone exceed the target of 11 us at this rate.

### The two targets of twenty servers

The same machines then restarted without the patch, and made three runs of 80 s at 1,000,000/s. At 30 s, Tokyo's four servers got SIGSTOP. They were killed, and restarted at 50 s with an empty page cache.
Tokyo's clients kept sending. Every arrival was confirmed, and every audit passed. The figures of the healthy part are medians over its intervals of 250 ms.

| Run | Healthy: p50; p99 | Echo p99 | p99 above it (target 15) | Largest healthy excess | Steal time: mean; highest server; Tokyo's generators | Largest excess through the loss (target 1,500) | Revoked | Server CPU, us |
|---|---|---|---|---|---|---|---|---|
| 1 | 35; 245 | 50 | **195** | 1,540 | 1.4; 3.3; 4.9 | **5,046** | 33,114 | 40.4 |
| 2 | 38; 135 | 37 | **99** | 950 | 1.3; 3.5; 3.3 | **2,851** | 37,928 | 39.9 |
| 3 | 41; 232 | 80 | **152** | 6,357 | 1.7; 4.5; 2.3 | **4,325** | 44,169 | 40.1 |

**Both are missed,** by more than in [the two earlier runs](slow-servers.md#against-114eb441), whose machines had an echo of 36 and 42. The traced run was 80 above its echo. Without a control, these runs cannot tell
whether the machines or the code made that difference. Run 1 also began just after 30 balancing moves, which followed the restart.

- **The p99.** Sockets, tunnels and the client's connection take 56% of the typical request, and 46% of the slowest. Only 4% of the paths avoided every machine with a core of steal time. Even those had a p99 of 38 above the echo, and the quiet
  single machine has about 20. So the target needs both machines without steal time and fewer hand-overs between threads.
- **The loss of a site.** The slowest requests were those of Tokyo's clients, whose p99 over a whole run was 1.0 to 2.9 s, against at most 0.33 s elsewhere. In run 2, no other site's request exceeded 1.7 s. In run 1, their machine had lost
  4.9 of its 8 cores, and their backlog lasted 16 s. [The client's failover](slow-servers.md#what-a-lost-site-costs) alone takes 1.5 to 1.9 s.
- The 6.4 s of run 3 came without a fault. One server reported `worker_late` and `slow_links` and handed two shards over, and the p99 stayed above 1 s for 5 s.

## Repeating it

[where-the-time-goes/](where-the-time-goes) has the patch and the scripts, which need Python 3.11, and `perf` for profiles. The patch applies to 0.4.0. This directory at `fc6fe5e4` has the one for `114eb441`.

```bash
scripts=journal/decisions/where-the-time-goes
git apply --3way $scripts/trace.patch && make
# One machine. This writes the tables to results/*.md; the suffix "p" adds a profile.
$scripts/run_one_machine.sh build/tideline results 40000000 30 1000000 1000000p

# Several machines: start all servers and generators with this variable, and the generators with
# --start-time $START --warm-up 10 --duration 62. Meanwhile, run the recorder on every machine.
export TIDELINE_TRACE_DIRECTORY=/dev/shm/trace && mkdir -p $TIDELINE_TRACE_DIRECTORY
$scripts/record_machine.py --trace-directory $TIDELINE_TRACE_DIRECTORY --start-time $((START + 10)) --duration 60 \
    --host $HOST --peers $ALL_HOSTS --output $HOST.record
# On one machine, with all records (3 GB).
$scripts/follow_requests.py --config cluster.toml --output run.json.gz *.record
$scripts/print_tables.py run.json.gz
```
