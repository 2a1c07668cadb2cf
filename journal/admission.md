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

Admitting them all would delay every small transaction of that worker by as much, so the rule stays. The stream gets
the same refusals, and the library resends after the retry hint. The benchmark's unary loop resent at once and counted
a failure each time; it now waits for the hint too.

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
