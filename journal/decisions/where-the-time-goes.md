# Where the time goes

The first table, for release `114eb441` and `payments` at 1,000,000/s. **Twenty servers mostly wait, and their tail comes from one or two servers that lack CPU time. One machine spends
3.3 times the limit on CPU, and its requests mostly wait for ticks.** Times are in ms unless stated. All runs below confirmed every arrival and passed their audits, except the discarded one.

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

## Repeating it

[where-the-time-goes/](where-the-time-goes) has the patch and the scripts, which need Python 3.11, and `perf` for profiles. The patch applies to `114eb441`; use `git apply --3way` on later commits.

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
