# Threads of a node

## Problem

Waking a thread on another core costs 30 to 80 µs on the test machine, and a transaction may cost about 25 µs in
all. A transaction crosses threads at least six times: front end, worker, exchange, transport, and back.

## The first design

[Common ticks and shared threads](#common-ticks-and-shared-threads) have since replaced its separate timers and its thread per worker.

| Thread | Count | Job |
|---|---|---|
| `frontend-N` | `frontend_threads` | One gRPC completion queue: parse, validate, admit, answer |
| `worker-N` | `worker_threads` | One protocol `Worker` |
| `transport` | 1 | The UDP socket and `PeerSessions`; joins all workers' packets into one frame per peer and lane; hands each received batch to all workers as one shared pointer |

The first two use a token bucket (`IterationPacer`): one iteration per period, with a burst of six. A lightly
loaded thread always has a token, so it blocks and is woken at once. A busy thread has none and sleeps on a
timer, so a producer only appends under a mutex and makes no system call. There is no mode switch to tune.

gRPC rounds the deadline of a completion queue up to a millisecond, and wakes the thread for every message
meanwhile. So a busy front end sleeps outside gRPC, and then polls the queue with a past deadline.

## Measurements

The real front end and runtime ran over a throw-away echo core, which answers provisionally at once and finally
after 70 ms. The client sent transfers of four operations at 200,000/s, on four connections with one batch per
millisecond each. CPU is the threads' run time from `/proc`, over 2 s. Compilers shared the 32 cores (load average
17 to 45), so latency tails meant nothing, and the same code varied by 15%. Ranges span three or four runs.

| Variant, µs per transaction | Front end | Four echo workers | Provisional p50 |
|---|---|---|---|
| One front-end thread, woken per input | 3.4-4.3 | 2.6-3.3 | 1.2-1.7 ms in the two quiet runs |
| Two threads, period 0.5 ms | 4.4-4.7 | 1.6-1.7 | 1.6 ms |
| The same, with slots prefetched and buffers reserved | 4.2-4.6 | 1.6-1.7 | 1.5-1.7 ms |
| Two threads, period 1 ms (**default**) | 3.4-3.9 | 1.6-1.8 | 2.5 ms |
| One thread, period 1 ms | 2.9-3.2 | 0.8-1.3 | 2.1-2.3 ms |
| The same with glibc's allocator | 2.8-3.1 | 0.8-1.3 | |

- The echo workers do almost nothing, so their column is the price of sleeping and waking.
- The first guess was that protobuf would dominate. At 0.5 ms, `clock_nanosleep` and `sendmsg` together took about
  twice as long as parsing, validating and encoding. That is why the front end has the longer period.
- One cache miss, on the slot of a send 70 ms after it was written, was 8% of the front end. The prefetch gained
  about 0.15 µs, which is within the noise.
- One thread is cheaper than two, because gRPC has one shared poller, so one thread reads sockets for the other.
  But one saturated at 315,000/s, and a front end must still have time to refuse an overload.
- mimalloc gains nothing in the front end, which allocates only per batch.

A unary call at 20,000/s costs 56 µs with one front-end thread (46 of them on that thread, which is then nearly
saturated), 86 µs with two, and 133 µs with two and no pacing. With two, gRPC moves contended writes to its executor.

## Workers on different cores

At 1,000,000/s, `2bf6537` had a p99 excess of 60 to 200 ms on a machine with a fast disk and 30% of its cores idle. That had been blamed on the host's
other tenants. A trace of 3 s of context switches showed otherwise: the virtual processors had stalled for 13 ms in all, but the twenty workers had spent 14.2 s,
or 24% of their time, in run queues, usually behind another worker. The kernel wakes a thread near its waker, and moves it to an idle core only later.

One run of 126 s changed the threads' policy from outside every 6 s, in three rounds. Each row has twelve seconds. A site has five cores and four workers, and
the last round had compactions.

| Policy | Excess p50, ms | Excess p99 of a second, ms |
|---|---|---|
| The kernel decides | 16-24 | 62-217 |
| **Each worker on a core of its own** | **10-12** | **18-27** |
| The same, and the front end, transport and log on the fifth core | 10-13 | 18-62 |
| The same, and flushes and compactions on the workers' cores | 10-12 | 21-31 |
| The same, and those with `SCHED_IDLE` | 10-13 | 17-57 |
| The same, but those on the generators' cores at their normal priority | 11-18 | 22-54 |
| No affinity; `SCHED_RR` for workers, front end, transport and log | 11-19 | 22-60 |

Nothing beat the simplest rule. A node does not know whether it has its cores to itself, so it does not bind a worker to one core. It deals all its cores out to
its workers in turn, which keeps them apart and leaves each a choice on a large machine. With fewer cores than workers it does nothing. The
cost is that a worker cannot leave a core that another process keeps busy; the kernel has to move that process.

The same idea had been [rejected](performance.md#what-was-tried-before-d941184) after one run on a noisy machine.

## Smaller decisions

- **Raw gRPC methods.** A batch is split at its top-level fields, and each transaction is parsed into one reused
  message. One unparsable transaction then gets its own answer, and 16 MiB of empty operations cannot become
  gigabytes of messages. Answers are serialized straight into the stream's buffer, whose size is then exact.
- **An own health service.** gRPC's uses the callback API, which brings its own polling threads, and reflection
  cannot describe it.
- **The metrics library's stop took 2 s**, the timeout of its poll, which took a whole-cluster stop to 3.6 s or more by
  arithmetic. A connection to its port wakes it. `cluster down` now takes 2.1 s, of which 1.5 s is the drain timeout.

## Suspected costs of binding

Three results of `9af3a4b` were worse than those of earlier commits, and binding the workers was suspected of each.

- Five real machines sustained less. [On the same machines](scale-out.md#three-variants-on-the-same-five-machines), there is no difference.
- Statements from the disk delayed others more. That was [the disk's queue](statements-from-disk.md).
- Latency was not normal within 5 s after a `leader-cutoff`, nor in two of four runs of a slow merchant shard. These faults put two nodes on a site's five cores, so
  their workers might have collided.

For the last, each of the two faults ran six times on a quiet machine, with a sample every 250 ms of the disk's counters and of each thread's run and queue times. In
eleven runs latency was normal after 1,250 to 2,750 ms, and no later 250 ms had a p99 excess above 18. In the twelfth, 7.5 s after the fault's end, two intervals had 46
and 51, which restarts the measure. No thread queued longer than usual in them, but the disk's mean write time doubled, during a burst of 543 MB/s. So these
peaks are neither a collision nor a slow recovery. On a contended host, an interval with a p99 of 50 to 59 had writes of 1.3 to 2.3 ms instead of 0.2.

A later run had a third kind of peak, of 29 and 37 ms, with a fast disk and no steal time: one thread of the link emulator used 167 and 204 ms of CPU time per
interval instead of about 90. It had used 109 in the twelfth run. Why was not isolated.

## Common ticks and shared threads

At 250,000/s, 20 of 36 µs were the fixed cost of iterations, and 5.3 of 6.5 ms of median excess were some 14 waits for unaligned timers.
The goals were 22 µs and 3.5 ms. **Neither is reached.**

- **`TickClock`.** The front end and the transport poll a third of a period before a node-wide tick, the workers run at it, and the last to finish
  sends all frames itself and starts the log's sync. One period, which grows with the square of the workers' utilization, replaces the front end's
  doubled period and the log's three pauses. A slow worker delays nobody for long: the transport also sends at its poll, and the log holds a batch for 1.5 periods at most.
- **`WorkerPool` and `WorkerAssignment`.** Workers share the fewest threads that stay below 80%. Each worker has its own `ArenaSet`, which moves with it.
  An iteration of over 3 ms spreads them again, so one large transaction does not stop the other workers' heartbeats.
- The emulator batches for 0.2 ms instead of 0.5, and a client with little work for 0.2 instead of 0.4. These shorten a local benchmark's delay
  and raise its emulator's CPU by a fifth and its clients' by a tenth.

Two set-ups were used, on virtual machines of 8 cores with up to 2 cores of steal time, whose speed differed by 25%. The machine of 32 cores was **not** measured.

**Five machines**, a node of four workers on five cores of each, 64 shards, 5 million accounts, round trips of 100 ms through tunnels, 7 s. Means of the five nodes:

| | Before | After |
|---|---|---|
| 250,000/s, three alternations: server CPU, µs | 42.5 (36.6-46.7) | 39.9 (34.7-44.1) |
| Of that: workers, front end, transport, log | 23.7, 4.5, 4.7, 6.0 | 21.4, 4.9, 3.7, 6.2 |
| Context switches of the workers, per node and second | 7,100-8,500 | 1,700-3,000 |
| Provisional p50, ms | 2.3 | 1.9 |
| Excess p50; p99, ms (the histogram's step is 0.5) | | 0.7; 1.6 less |
| 800,000/s, one pair, with `epoch_interval` at 500 µs and the earlier client: CPU | 22.3 | 20.7 |
| The same: provisional p99 of the best and the worst node | 12, infinite | 9.7, 61 |

**Five sites on one machine**, one worker each, 15 shards, 40,000/s, data in tmpfs unless stated. The first group is one run of each cumulative step, with ticks of 0.5 ms.

| Variant | Provisional p50 | Excess p50 | Server CPU, µs |
|---|---|---|---|
| Before | 2.0 | 6.3 | 94 |
| Common ticks | 1.8 | 4.9 | 100 |
| and `epoch_interval` of 250 µs | 1.8 | 4.7 | 103 |
| and client and emulator at 0.2 ms | 1.5 | 4.0 | 100 |
| Three alternations: before | 1.9-2.1 | 5.8-6.5 | 92-101 |
| **As built**, with ticks of 0.6 ms | 1.6-1.8 | 4.6-5.1 | 92-101 |
| and `epoch_interval` of 500 µs | 1.5-1.7 | 4.1-4.7 | 92-100 |
| On the disk, three alternations: before; as built | 2.0-2.1; 2.0 | 7.4-7.6; 7.0-7.1 | 103-105; 104-106 |

With four workers and 64 shards, sharing threads by itself took the workers from 116 to 85 µs at 25,000/s (one run). The whole change took 1,000/s from
3.0-3.5 to 2.8-3.0 cores, and an idle cluster from 0.48-0.99 to 0.34-0.57. At 20,000/s on the disk, with all eight cores nearly busy, it saved 10 to 15%, but the
excess was 7.9-9.9 ms against 6.7-14.2, so no gain in delay is shown there.

### Batches on followers

A follower applies its epochs every 20 ms instead of at once, with a phase for each shard. With that, the packed epochs and the new tables,
three alternations with `496d624` on one machine of 32 cores gave these medians for `payments` at 250,000/s, 40 million accounts and 30 s:

| | `496d624` | After |
|---|---|---|
| Server CPU, µs | 36.0 (35.2-36.3) | 34.1 (31.8-34.1) |
| Provisional p50; excess p50, p99, ms | 2.1; 6.7, 9.6 | 1.6; 5.8, 8.8 |
| Bytes written; sent over the WAN | 656; 334 | 354 (515 with the final flush); 219 |

The batches were not measured by themselves.

### What failed

- **Ticks of 0.5 ms cost 5% more CPU than before.** The old timers drifted, so their threads ran only 1,500 to 1,700 times a second. Hence 0.6 ms.
- **A longer period saves much less than its share.** 0.65 instead of 0.5 ms saved 12% at 15,000/s, and 0.75 instead of 0.6 about 5% at 40,000/s. Each iteration got dearer, probably from colder caches.
- Leaving the sending to the transport's thread saved 4% and cost 0.25 ms. A longer period saved three times as much for the same delay.
- An input lead of 15% of the period was 0.1 to 0.2 ms slower than 25%, and 40% was 0.1 ms faster in the provisional answer.
- The first assignment shrank only after 100 ms in which every 20 ms was below 55% and no iteration was long. At 250,000/s three of five nodes then hardly shared, and the CPU rose by 3 to 7%.

### What remains

| Step | Expected gain at 250,000/s | Cost |
|---|---|---|
| `epoch_interval` of 500 µs, so that every tick seals | 0.2 to 0.5 ms of excess (measured) | Up to 10% more bytes with LZ4. `attempt_expiry_epochs` must double |
| Write a new segment once before its use | 0.4 ms and a fifth of the log's CPU, until the log is recycled. A sync of a growing file makes three context switches, and is the longest wait left | Writes the retention twice |
| Submit the log's write through io_uring from the flushing thread | 2 to 3 µs | The storage simulation replaces libc's calls, and would need a model of the ring |
| Poll the socket on the worker thread that starts a tick ([since built](hand-overs.md)) | 1 to 2 µs, 0.4 ms | The transport's thread must take over when the workers idle or stall |
| Run the front end on that thread too, and answer within the tick | 1 to 2 µs, 0.4 ms of provisional latency | gRPC's calls are bound to their thread's queue |
| Visit only the replicas that have work | Unknown. With 64 shards, the workers of a node use 0.4 core at only 25,000/s | In the protocol |
| Profile-guided optimization | 10% of the workers | `make` would have to run a cluster and build twice |

The gains other than the first are estimates.

## More workers than busy threads

With four workers on a site's five cores, 1,000,000/s was partly refused while the servers used 20 of their 25 cores. The workers averaged 76 to 82% of a
core, and the busiest had 94 to 99%. Thirteen leaders do not divide by four, and a merchant's shard has more than twice the work of another.

| Option | Verdict |
|---|---|
| Move a replica to another `Worker` | A leader's objects are linked into its worker's durability tracker, arenas and log batches, and messages for it are in the queues of both workers. Not built. |
| Hand the shard to another node, and create its replica again on another worker | Two handovers and a cold overlay for each move. Not built. |
| Deal followers out so that they even out the leaders | After a failover, one worker would lead most of the failed node's shards. |
| **Smaller workers, which move between threads** | A worker already owns all its state. Chosen. |

The pool now sets the thread count from the sum of the workers' times, at most one per core. A thread runs its own workers, the longest first. It then takes over
any worker that has waited a tick behind a busy thread, and keeps it. No per-worker statistics are needed, and a saturated worker ends up alone on its thread.

All figures are single runs of 4 or 5 s with 3 or 4 million accounts on 32 cores, from several hosts of unequal speed. Compare only within a group.
So few accounts were a mistake: at these rates, their lock conflicts alone make the p99 excess 74 ms in the replay.

| `payments` | Workers | Sends refused | Excess p50; p99, ms | Server CPU, us |
|---|---|---|---|---|
| 1,000,000/s, earlier pool | 3 | 554,000 | 45; infinite | 19.7 |
| | 4 (three runs) | 20,000-323,000 | 29-70; 137 to infinite | 20.1-25.3 |
| | 5 | 20,000 | 20; 139 | 20.2 |
| 900,000/s, new pool, quiet host | 4 | 36,000 | 26; 205 | 21.4 |
| | 7 | 0 | 25; 95 | 21.9 |
| 900,000/s, new pool, contended host | 4; 5; 7 | 83,000; 32,000; 34,000 | 38; 32; 44 at the median | 24.9; 22.9; 24.4 |
| 250,000/s, new pool | 4; 5; 7 | 0 | 6.1-6.6; 11-12 | 40.8; 40.6; 48.6 |
| Later, with a faster commit path, 16 million accounts and a contended host: 1,000,000/s | 5; 7 | 424,000; 4,400 | 99; 35 at the median | 21.9; 20.8 |
| The same at 1,200,000/s: 987,000; 1,096,000; 1,071,000/s confirmed | 5; 6; 7 | Many | | 22.8; 21.6; 22.2 |
| The same build at 250,000/s, quiet host | 5; 6; 7 | 0 | 6.4-6.6; 12-13 | 39.0; 41.4; 41.4 |

Every worker reads all packets and tracks all shards' publications, so seven cost 6 to 20% more than five at light load. With six, one worker has three of the thirteen leaders,
and in the replay it had a quarter of its node's work. The default of the local cluster became seven, and that of a server one per core up to eight.

- **Short time slices** for the front end, the transport and the log let them preempt a worker when they wake. At 1,300,000/s offered, the transport's and the log's waits
  in run queues fell by 30 to 40%, and the median provisional latency from 42 to 28 ms. That run also had flushes under `SCHED_IDLE`, which by itself changed nothing at
  1,000,000/s.
- An iteration of over 3 ms at first activated another thread even on a saturated node. The workers then waited in run queues for two thirds of their run time. Without a
  spare core, the limit is now 30 ms.

### What did not help

| Variant | Result |
|---|---|
| No core partition and no binding | 900,000/s: 5,200 refused instead of 0, and 23.9 us instead of 21.9 |
| No binding within the partition | 900,000/s: median excess 74 ms instead of 44 |
| One thread fewer than cores | 900,000/s: 56 ms instead of 44 |
| Ticks of at most 1.5 ms instead of 2.4 | 900,000/s: 51 ms instead of 44, and 5% more CPU |
| Three times the nice value for flushes | No difference |
| Zeros written 256 KiB ahead in a growing log segment | 250,000/s: excess 5.9; 9.5 ms instead of 6.2; 10.1, and the same CPU. It doubles the log's writes until the first segment is recycled, after which it gains nothing. Not kept. |

At 250,000/s, one worker with ticks of 2.4 ms cost 22.1 us at a median excess of 14.5 ms; two cost 33.0 at 7.4 ms, and four 37.5 at 6.2 ms. Of the last, the workers have
23.6 us, the front end 5.4, the log 4.4 and the transport 2.9.

### Cache misses of the runtime

A worker now prefetches its packets, and an allocation prefetches the next block of mimalloc's free list. The second took `operator new` from 3.2 to 2.0% of the
replay's samples at 250,000/s. On the cluster, one pair of runs could not show a gain of the two: 41.4 us with them and 38.5 without, while the unchanged emulator
differed by 30%.

## Idle replicas

Each iteration visited every replica about eight times. `ReplicaSchedule` now lists those with an input, a due wakeup or an unsynced log batch. The timers needed no
change, because a replica already requests its wakeups in every iteration; the schedule only notes whose they are. Two things have no input that names the shard: the events
of a store, and the work that a leader gets when a dependency becomes durable. So each iteration still polls every store once, and tests two flags of every leader. While sends
are queued or snapshot reads are open, all replicas are active as before.

| One run each on 32 cores, six workers | All replicas | Active replicas |
|---|---|---|
| 5,000/s on 1,024 shards: cores of all workers; of the servers | 5.6; 8.4 | 2.6; 5.1 |
| 250,000/s on 64 shards: server CPU, us | 39.5 | 41.4, within the noise above |

**250,000/s on 1,024 shards still costs 70 us, or 1.7 times as much as on 64.** No shard is idle at that rate. Nearly every record has an epoch of its own, so the rest is
the cost of epochs.

### Followers of a busy worker

At 250,000/s every follower had an input in nearly every tick, although it applies only every 20 ms. An epoch or a publication now makes a busy worker visit only the follower's log, and the rest within 6 ms.
A worker that is not busy behaves as before, since the later visit would cost it a wake-up.

| 250,000/s | Before | After |
|---|---|---|
| Samples of the workers in the replay, both builds at the same time, one run | 32,500 | 31,100 |
| Server CPU on 32 cores, us; three alternations with 8 million accounts, together with publications on demand | 39.2-42.8 | 39.8-40.8 |
| Excess p50; p99, ms, in those runs | 6.2-6.4; 9.9-11.8 | 6.2-6.5; 10.0-12.3 |

The 4% of the workers are within the cluster's noise. **The targets of 22 us, 4 ms and 7 ms are still missed.** A node spends about 1,200 us per tick of 30 transactions, of which 550 are the cost of those
transactions at saturation. So 22 us leave 110 us for all wake-ups, syncs and epochs, and a single sleep costs 30. Polling the socket on a worker's thread would save one sleep, or an estimated 1 us per transaction, and was not
built. The replay, which has no threads, disks or sockets, has an excess of 2.0 ms at the median, so 4 of the 6 ms are syncs and hops between threads and processes.

### Prefetching the shards' state

A worker's state leaves the cache between two ticks, and each visit then missed one line after another. Both builds of the replay ran at the same time at 250,000/s, three times, on a machine whose speed varied by a factor of
two. The figures are therefore ratios of samples within one run.

| Prefetch | Ratio | Before | After |
|---|---|---|---|
| A shard's durability state, at a publication | The tracker to the whole worker | 8.3-9.2% | 5.7-6.4% |
| The active `Replica` and `Leader` objects, at the start of a busy iteration | The whole worker to unchanged functions that pack and apply records | 4.9-5.6 | 4.6-5.1 |

The replay overstates both gains, because its workers share one core's cache.

## Longer ticks in a large cluster

Among 20 servers at 1,000,000/s, a node sent about twice the datagrams of release 0.2.0, because an epoch is never held. The workers were so lightly used that the tick stayed at 0.6 ms.

| Option | Verdict |
|---|---|
| Pace epochs and acknowledgements in `FrameScheduler` | Not built. Holding them for 2.25 ms would remove about 40% of the datagrams, but no log write and no wake-up. |
| **The shortest tick is 0.6 ms times the square root of a fifth of the node count** | Chosen. Among 20 nodes it is 1.2 ms, and most frames already wait 3.25 ms. Five nodes are not affected. |

In [three alternations on 20 servers](twenty-and-forty-servers.md), it took the server CPU from 44.4-45.0 to 36.7-37.3 us, and the median excess from 18.9-20.0 to 17.7-18.4 ms.
Those are virtual machines, on which a wake-up and a datagram are expensive. Where they are cheap, expect an estimated 2 ms more instead.

## Replaced tests of the worker assignment

The four cases of `WorkerAssignmentTest` were rewritten for the rule that spreads workers by load. `TwoBusyWorkersDivideTheCoresAndOneThreadHasAll` now keeps its workers busy instead of blocking them.
A review found two of these weaker than before, and both are restored:

| Lost check | Now |
|---|---|
| An iteration of 10 s causes no further reassignment | `IterationOfTenSecondsCausesNoFurtherReassignment`. `WithoutASpareCoreOnlyAnIterationOfOver30MillisecondsActivatesAThread` names the second threshold. |
| Blocked workers divide the cores at once, not eventually | `TwoBusyWorkersDivideTheCoresAndOneThreadHasAll` blocks them again, and compares one sample of each. |
