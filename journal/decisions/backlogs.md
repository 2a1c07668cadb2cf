# Backlogs, and iterations under overload

[Admission control](admission.md) describes the fair queue that these changes extend.

## A budget that limited the rate

An iteration starts sends of 1,200 cost units, about 255 payments. A busy thread ran one iteration per tick, and a tick
lasts up to 2.4 ms, so a worker could not start more than about 106,000 a second, whatever its spare time.

| Option | Verdict |
|---|---|
| Scale the budget with the tick | Still a fixed rate, only a higher one. |
| A budget of CPU time | The protocol core reads no clock, and most of a send's work comes after its start. |
| **A worker with work left runs again at once** | The CPU is the only limit. Chosen. |

A second iteration in a tick must not count as saturation, or an overload would never end at a high load. Now only two
spent budgets in a row do.

## A backlog is no overload

After a failover, a second's requests arrive within a few hundred milliseconds. The queue reached 100 ms, switched to its
limit of 5 ms, and refused most of them, although the node had the capacity to work them off.

| Option | Verdict |
|---|---|
| Raise the 100 ms for all cases | At 2.5 times the capacity, the queue holds 2.5 times that delay when the first refusal comes. Every overload would begin with seconds of delay. |
| Serve the newest first while the queue is long | It reorders a client's sends, and an overload's refusals would come only at the timeout. |
| **Allow 1 s while the queue shrinks** | Covers a pause of a client or of the node. Refused sends count as arrivals, so an overload never looks like this. Chosen. |
| **Allow 1 s for 3 s after a new term** | While a backlog arrives, it cannot be told from an overload, except by its cause. Chosen too. |

The cost: an overload that begins with a failover has a queue of 1 to 2 s for its first seconds.

## Elections under overload

The fair queue admits only new sends. The pieces that all other workers send to a hot shard pass no queue, and an iteration
took all packets that had arrived. If those alone exceed the worker, each iteration is longer than the previous one, and the
heartbeats wait for its end. Now the batches of the peers' transaction lane wait apart, and an iteration takes 256 KiB of them
after all other packets. The network's contract already lets one lane overtake another.

## An overload that ended itself

On five cores, `transfers` kept up with 170,000/s at 21 us, but confirmed only 131,000 to 159,000/s at 26 to 30 us when 190,000/s were offered. The guess was that refused and resent sends take that time.
It was wrong. On a quiet machine, the same code does not collapse (`8d3360ce`, 100,000 accounts, one run of 7 s each):

| Offered per second | Confirmed | Server CPU per confirmed transfer, us | Of that: workers; front end | Generators |
|---|---|---|---|---|
| 150,000 | 150,000 | 24.1 | 16.4; 2.9 | 5.8 |
| 175,000 | 174,000 | 22.8 | 16.6; 3.0 | 4.8 |
| 200,000 | 187,000 | 21.3 | 15.6; 2.6 | 4.3 |
| 260,000 | 176,000 | 22.5 | 16.2; 3.1 | 4.9 |
| 400,000 | 183,000 | 21.6 | 15.4; 3.2 | 4.7 |

The earlier runs had probably shared their cores' caches and siblings with other programs. Beside such programs, one build confirmed 83,000 and 99,000/s in two runs at the same rate.

A trace of the queue on the busy machine did show a defect. With iterations of 12 to 35 ms, a flow refused all arrivals of an iteration until its queue was empty, and that iteration then had less than a budget to start.
This counted as 5 ms of spare time, which ends an overload, so the next 100 ms of arrivals were all admitted. The queue's age swung between 10 and 860 ms, where it should have stayed near 5, and each
send that had waited 125 ms also caused a report for the slow request log.

| Option | Verdict |
|---|---|
| Count an iteration with a refusal as saturated | The overload lasts, but a worker with a core of its own idles in that iteration. Not built. |
| Refuse in the front end | It would save the worker's part of a refusal, an estimated 4,000 instructions against 65,600 for a transfer. Not built. |
| **Refuse for `worker_queue` only while a budget of sends is queued** | Chosen. Every iteration of an overload then spends its budget. |

A queued send has also left the cache: decoding it was the costliest function of the merchants' workers among 20 servers. The queue now prefetches a flow's next send.

## A test that depended on a stall timeout

`ClientThatDoesNotReadIsPausedAndThenCancelled` failed once, under ThreadSanitizer on a saturated machine, and its output was
lost. The code has two races. If the first answer takes 500 ms, the stream's reads count as stalled, are no longer paced, and
fill the window of 1,000 sends, where the test expects under 100. And its `write_timeout` of 3 s also applied to its healthy
calls. Both timeouts now read `ServerLimits::read_timeout_clock`, which the test advances once the stream is paused. It keeps
its assertions, and adds that no timeout comes earlier. `StreamIsPausedWhileItsUnconfirmedResultsFillThePool` had the first
race too.

## Results

Single runs on 32 cores with 3 to 16 million accounts. The changes were not measured apart.

| Case | Result |
|---|---|
| `node-crash` at 250,000/s, with the earlier client and failover | No request abandoned, where 0.2.0 abandoned 13,000 to 26,000 with 40 million accounts |
| `overload` from 1,000,000/s, twice, and `merchant` at 600,000/s | No election |
