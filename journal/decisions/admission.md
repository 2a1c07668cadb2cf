# Admission control and slow clients

## Problem

At 2.5 times the capacity, a node must keep confirming at over 90% of it, in bounded memory, and refuse the rest at
once. Peer packets must never be dropped for this, since they finish work that is already admitted.

## Options

Only the last was built; the others were rejected by reasoning.

| Signal | Objection |
|---|---|
| Sends in flight | Depends on the round trip and on slow shards, not on CPU. It remains as the memory bound. |
| Duration of a worker's iteration | A healthy worker that is preempted for 20 ms would refuse traffic. |
| Age of the oldest queued send alone | Refuses until the queue is empty, so the worker idles and throughput oscillates. |
| Queue size alone | Refuses one large batch on an idle node. |
| **Size and age together** | |

The first version of the rule follows; "A backlog that outlasted the overload" has its present values.

Each worker has a queue of sends, apart from its peer packets. An iteration takes all packets but only 128 KiB of
sends, so peer traffic has priority and iterations stay short. The front end refuses a send if its worker's queue
has over 256 KiB and also a send older than 25 ms. An overloaded worker therefore always has two iterations of
work waiting. A refusal costs a parse and an answer, and touches no worker. Other workers' shards are unaffected.

## Measurements

With the echo core of `threading.md`, spinning for 25 µs per send on four workers, the capacity is at most
160,000/s. One run of 3 s each:

| Offered | Confirmed | Refused | Refusal p50 / p99 | Provisional p50 / p99 | Peak memory |
|---|---|---|---|---|---|
| 160,000/s | 147,000/s | 10,000/s | 1.4 / 6.2 ms | 5 / 48 ms | 29 MB |
| 400,000/s | 155,000/s | 237,000/s | 1.8 / 7.0 ms | 48 / 79 ms | 33 MB |

### Few large transactions

`tideline bench operations` reported `OVERLOADED` with only 33 to 55 unary calls in flight. The first guess, the
estimate of result sizes, was wrong: the refusals came from the rule above. With one worker per node, on a busy machine,
a burst of 33 payouts to 5,000 accounts took 0.4 to 0.5 s, so the queue was far older than 25 ms:

| Interval between the 33 calls | Refused |
|---|---|
| 0 | 11 |
| 2 ms | 20 |
| 20 ms | 0 |

Admitting them all would delay every small transaction of that worker by as much, so the rule stayed. The stream gets
the same refusals, and the library resends after the retry hint. The benchmark's unary loop resent at once and counted
a failure each time; it now waits for the hint too.

## A backlog that outlasted the overload

With the real core, the median excess reached 3 s during an overload and was 1.2 s six seconds after it. The runs below use
a quarter-size cluster (`--workers 1 --shards 15 --accounts 1000000`) on six cores of a shared machine. Its capacity was
60,000/s, and it saturated at 150,000 to 170,000/s. There were three causes.

1. **The library resent every refusal until its timeout.** The excess load then stays in the client and is offered again
   every 50 to 300 ms. The resends take the CPU from the workers, and they compete with new arrivals at random, so the
   admitted transactions are the old ones. The `overload` fault had hidden this by turning resends off for its arrivals.
2. **The generators saturated**, at 9 us per transaction (`client-library.md`), and their lag counts as latency.
3. **Long iterations.** 128 KiB are about 600 sends, or 20 ms of work with what they cause at the peers, and a cross-shard
   transaction waits for about five iterations. That cost more than the queue did.

The stream's pause was not involved: fewer than 65,536 sends were in flight. A refusal is parsed in full, and with the
in-place parser no cheaper path was needed.

### The resend budget

A resend of a refused request takes one of 5,000 tokens, and 200 confirmations return one. The tokens cover a stall of a
worker; in a lasting overload, resends are 0.5% of the confirmations, and so stay out of the p99. A steady 200,000/s for 8 s,
one run each:

| | Confirmed | Resends | Excess p50 | Memory of the clients |
|---|---|---|---|---|
| Unlimited resends (`d941184`) | 82,000/s | 12,213,000 | 6,488 ms | 1,020 MB |
| Budget, and the changes below | 152,000/s | 5,900 | 91 ms | 291 MB |

| Rejected by reasoning | Objection |
|---|---|
| `submit` blocks while many refused requests wait | One overloaded shard would stop the requests for all others. |
| A fixed number of refused requests may wait | 1,024 of them are resent up to 17,000 times per second, whatever the client's own rate. |
| A budget for `try_submit` only | The default call would still build the backlog. |

The cost: a bulk loader with more than 256 requests in flight must raise the budget, or handle refusals.

### The queue and the iteration

One threshold cannot both ride out a stall and keep a standing queue short. So a queue may reach 100 ms, and for 50 ms
after each refusal only 5 ms. 225,000/s offered for 5 s, with the budget, one run each:

| Queue in overload | Sends per iteration | Confirmed | Excess of the admitted, p50 / p99 |
|---|---|---|---|
| 25 ms | 128 KiB | 161,000/s | 176 / 705 ms |
| 5 ms | 128 KiB | 160,000/s | 112 / 487 ms |
| **5 ms** | **32 KiB** | 162,000/s | 65 / 279 ms |
| 5 ms | 15 KiB | 153,000/s | 58 / 315 ms |
| 10 ms | 32 KiB | 147,000/s | 89 / 340 ms |

### Result

`--fault overload` offers 2.5 times the rate for 10 s. The capacity of 60,000/s barely saturates this cluster, so three more
runs start from 100,000/s.

| Rate | Confirmed in the overload | Refusals, p50 / p99 | Excess of the admitted, p50 / p99 | Normal latency after | Servers' peak memory |
|---|---|---|---|---|---|
| 60,000/s | 136,000/s | 1.6 / 113 ms | 54 / 234 ms | 0.25 s | 3.1 GB |
| 100,000/s | 166,000 to 184,000/s | 1.6-1.8 / 60-67 ms | 72-76 / 283-344 ms | 0.25 to 0.5 s | 3.3 to 3.4 GB |

The p99 of the refusals is that of the requests that the budget let wait for one resend. The p99 of the admitted includes
those and the first 100 ms queue. In two runs from 100,000/s with an overload of 8 s, `d941184` confirmed 123,000/s, and
its p99 excess three seconds after the end was 0.9 and 3.0 s.

## Small requests with large results

A get of 30 bytes can return 1 MiB, so a bound on request bytes bounds nothing. There are four layers:

1. A stream's window charges each send that has results with the moving average of recent result sizes, which
   starts at 256 KiB. At the limit the node pauses in the middle of the batch. The first design refused instead,
   which would have aborted the first reads of every new stream.
2. A stream with 4 MiB of unsent answers is not read.
3. The average lags when results suddenly grow. Past 128 MiB per stream or 512 MiB per node, a large result is
   dropped: a read is answered as overloaded, and a write as unknown, whose resend returns the stored results.
   Cancelling instead would also hit a fast client that merely asked for much.
4. A call that does not accept a message for 30 s is cancelled, or after 1 s while the node is short of buffers.

The test asks for 10 GiB in one batch and never reads; fewer than 100 of its 10,000 sends execute.

These layers bound what the front end holds. Results that the workers hold until confirmation are bounded only
through the average of layer 1, which unary calls share and start at zero.

### Refusals that kept a stream running

That test once counted 307 sends on a loaded machine. With six copies on one core it counted 17 to 46, of which at most 5 committed and the others were
refused with `result_memory`. Two unconfirmed results fill a shard's share of a small pool, but the window admits four. Each refusal freed its slot at once, so the
stream had reads executed and refused for as long as the confirmation was late. Now a refusal pauses a stream that has large unconfirmed results, until one of
them is final. A stream without any is not paused, because its other sends may wait for a stalled shard. With both followers stopped, a stream had 1,378 refusals
in half a second without the pause. With it, the 254 that remain are the sends of its initial window.

## Saturated disks

One quiet machine's disk slowed to 465 MB/s after a minute at 1,000,000/s. Nothing refused work until a shard held 64 MB, so the logs
queued for seconds, every leader found its own disk stalled, and hundreds of thousands of transactions were rolled back. A leader now
refuses while its oldest unsynced batch and its confirmations are both 150 ms late. One stalled disk does not trigger that, because the
followers still confirm. With direct writes limited to 50 MB/s for 8 s at 250,000/s (one pair of runs, on a contended host):

| | Elections | Revoked provisional answers | Admitted excess p50, p99 in ms | Servers' memory |
|---|---|---|---|---|
| Without the rule | 28 | 65,963 | 770, 5,439 | 7.5 GB |
| With it | 0 | 0 | 215, 877 | 5.9 GB |

## Riding out a late checkpoint

A leader refuses new transactions as soon as its node's write buffers are full, which costs a node with a small budget throughput at every stall of its disk.
`52f7846` refused only once a quarter of the shard's limit was unapplied too. On a saturated disk, the ordinary shards then kept admitting, while the merchants'
shards, which take 2.5 times the pieces, fell behind until they aborted transfers that already had a provisional answer. The rule was removed.

| Direct writes limited to 200 MB/s for 20 s, at 600,000/s with 2 GiB per node | Revoked provisional answers | Servers' memory |
|---|---|---|
| Refuse at a quarter of the limit (one run) | 86,357 | 6.8 GB |
| **Refuse at once** (two runs) | 0, 0 | 5.6, 5.7 GB |

## Recovery needs spare capacity

On `f7a59de`, six overloads from a base of 1,000,000/s were normal after 4.25, 6.25, 6.75, 9.0, 9.75 and over 10 s. In five of them the host was contended, and the p99 excess was
33 to 89 ms before the overload, so the base rate exceeded the capacity. The sixth ran on a host whose slow disk also failed a plain trial at that rate.

Three were sampled. Four seconds after the end, the busiest workers still used 77 to 97% of their cores, and flush threads waited for one 50 to 78% of the time. Refusals
came and went, probably because the write buffers stayed full. From a base of 750,000/s, three runs confirmed about 1,300,000/s in the overload and were back
at their earlier latency after 250 ms. One had a single peak of 95 ms at 5 s, like one before its overload. No other design was tried.

## One queue for every resource

By `496d624`, 17 conditions refused work, and no metric said which. The queue above was first come, first served, and counted only
a node's own clients: forwarded sends arrived as peer packets, which had priority. So one client with 50 transactions of 20,000 puts
got more of another's deposits refused than committed, with a p99 above 1 s. After 15 s of isolation, one site's backlog made a healthy site abandon up to 11,965 transfers.

The queue moved from the front end into the worker, in front of the origin, where local and forwarded sends meet and where the simulator
runs it. A shard that lacks memory, or whose store or log is late, no longer refuses: its sends stay in the queue. The delay rule then covers those
four conditions too, and the resource goes to the client whose turn it is, not to the one that resends fastest.

| Rejected by reasoning | Objection |
|---|---|
| A queue per shard | The shards of a worker share its CPU time. A small send would wait for one large transaction of each other shard. |
| A flow per client, for all shards | One blocked shard would block the client's sends to the others. |
| Equal shares for all clients, wherever they connect | A returning site with many clients would take nearly everything. |
| Queue the pieces of begun transactions too | They hold locks elsewhere, and a handover relies on their order. |
| Refuse the oldest send instead of the newest | A burst of large transactions on an idle node would be refused after 100 ms. |
| Keep the front end's gate as a shortcut | It cannot tell clients apart, which is the fault. |

The price is that a refusal passes through the worker. In one overload of the quarter-size cluster at a load average of 70 to 100 on 32 cores, refusals
took 21 ms at the median, where the front end alone had needed under 2 ms on a quieter machine.

| Measurement, on 32 cores at a load average of 40 to 75 | Result |
|---|---|
| 100 deposits/s beside the bulk loader, three runs | No refusal; p50 80 to 94 ms, p99 290 to 303 ms |
| `site-rejoin` of the quarter-size cluster at 60,000/s, one run | The other sites abandoned nothing. The returning site had 133,000 sends refused within 2 s. |
| The full cluster at 250,000/s, one run at a load average of 29 to 35 | The same, with 1,404 sends refused and resent at one other site, and 611,000 at the returning one. |
| The same at 60 to 79, before the next section's change | Every site had refusals even before the fault, and the others abandoned 7,000 to 30,000 each. |

A 20,000-put transaction is never interrupted, and a deposit needs several iterations. It used to share its first one with a large transaction, so its epoch
left only after that had executed. Now a send that exceeds a whole iteration's budget is postponed once if others have started. In three simultaneous pairs of runs, the
deposits' p50 fell from 73-82 to 45-47 ms, and their p99 from 147-168 to 115-127 ms. The loader's throughput was not measured.

Fitting the causes showed one that had been wrong. If a participant refused its piece before the decider had the origin's request, the
origin was told "unavailable". The decider now remembers why it fenced an attempt.

### An overload that renewed itself

The guess in "Recovery needs spare capacity" was full write buffers. With causes, a run that did not recover showed only `worker_queue`, about 15% of the
arrivals, at a base rate of half the throughput of the overload. Each refusal extended the 5 ms limit by 50 ms, and on a machine busy with compactions and
other programs a worker pauses for 5 ms more often than that. The front end's gate had the same rule. Now an overload also ends once no iteration has spent its budget for 5 ms.

| `--accounts 10000000 --rate 600000 --fault overload`, 32 cores, one run each | Load average | Confirmed in the overload | Refused afterwards | Normal latency |
|---|---|---|---|---|
| Only the 50 ms hold | 29 to 34 | 1,223,000/s | Until the run ended | Not within 9 s |
| **Spare time ends it too** | 44 to 52 | 1,123,000/s | None | After 100 ms |

Other programs shared the machine, so the two runs did not have equal conditions.

## Disk space

Only the origin decides, from a report that every node broadcasts with its heartbeats. A participant that tested its own disks would refuse after the
provisional answer. The test follows the evaluation, so the resend of a stored id is answered.

| Rejected by reasoning | Objection |
|---|---|
| A reserve of 5% of the volume | It refuses a small database on a large shared disk, and does not cover the compaction of a large shard. |
| A follower with a full disk drops epochs, and the shard continues with two copies | Deletes would never reach it, and its later snapshot needs more space than the epochs. |
| Always admit deletes | Each takes log space and stores an id. A second threshold stops them before the node exits. |

One run had a follower on a tmpfs of 600 MiB, with `log_retention` at 64 MiB. Writes of 500 KB were refused at 287 MiB free. Deleting everything took the free space down to 192 MiB,
through compactions. Writes resumed 14 s after the last delete, and no node exited.

## Cancellation

The gateway knows only a send's origin, so it broadcasts the ids of abandoned reads, at most every 50 ms per front-end thread. The shards abort what
has not run, and the gateway waits for that answer as for any other. Had it answered at once, its limits would no longer count work that the shards still hold.
