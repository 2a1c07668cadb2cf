# Finding hot accounts and the causes of slow requests

**Problem.** With every payment going to one account, no metric, log line or command named it, and nothing said why a request was slow. Grants and diagnostics together may cost 2% of the server's CPU.

## `top` samples in the front end, and only while it runs

`Diagnostics.GetLoad` blocks for the requested time, and the front-end threads sample for it meanwhile. Otherwise a transaction costs one load of a flag, and the node keeps no partition names.
A sample covers all partitions of its transaction: the merchants of `payments` are mostly the second. The sampling interval doubles or halves to keep about 128 to 512 operations per 100 ms and thread,
each sample weighs its interval, and the gaps are geometric, so periodic traffic does not bias them.

| Rejected | Why |
|---|---|
| The leaders' `HotPartitions` | It has only hashes, counts only exact accesses (a credit is a delta), and knows no client. |
| A sketch that always runs | It would cost its CPU all the time, and keep names after an erasure. |
| Metrics with a label per partition | Unbounded cardinality, and personal data on an endpoint without authentication. |
| A fixed interval | It is either blind at 10 transactions a second or expensive at a million. |

## Leaders tell the gateway about long waits

Only the node that received a request knows its client and its whole duration, but locks and disk reads delay it on other nodes. A leader therefore sends a `WaitReport` to the gateway
once a piece has waited a quarter of the threshold. The gateway adds the time from the verdict to its durability, with the shard that it awaited last. The front end adds the rest, and logs one line.
A send that never waits costs three stores and a few comparisons.

| Rejected | Why |
|---|---|
| Times in every vote, decision and report | Every transaction would pay for them, in bytes and in copies. |
| Each node logs its own waits | The operator would have to join five logs, each of which is rate-limited differently, and reads have no request id. |
| Asking the leaders when a send becomes slow | That shows only the current wait, and the answer often arrives after the send has ended. |
| A copy of every request for the log | An allocation per send. Requests with a resend timeout have one already. |

The simulator's hosts do not ask for the reports (`WorkerHost::logs_waits`), so seeds do not exercise them. No state of the protocol depends on one.

Two first choices were wrong. The unexplained rest named the origin's shard, so slow links to Virginia read as `other 576ms shard 1`, a shard in Oregon. It now names none.
And gateways explained every send above half the threshold, which is 250 ms and the p99 of healthy `payments`. They now start at three quarters.

## Cost

`payments` at 60,000/s on five nodes with TLS, one worker and one front end each, on a machine with a load of 150 to 190 on 32 cores. All times are noisy, and no instruction counter was available.

| Method | Result |
|---|---|
| Profile with grants (five prefixes) and a running `top`: samples in their own functions, of 15,418 | Grants 0.36%, sampling 0.22%, slow log 0.61%; together 1.2% |
| The same with 1,024 operations per window, of 24,000 | Grants 0.4%, sampling 0.6%, slow log 0.35% |
| Front-end CPU per transaction in alternating periods of 3 s, without and with grants and `top`, at 1,024 operations | 7.95, 9.05, 8.79 and 9.54 µs against 8.44, 9.96, 9.51 and 10.14 µs: 0.7 µs more, or 1.7% of the server's 41 µs |
| The same at 512 operations, which is the choice | 6.54, 8.92 and 6.34 µs against 6.16, 7.06 and 7.69 µs: the noise exceeds the difference |

The profiles omit inlined code and the allocator. The slow log's share arose because the busy machine made many requests slow. No build without its hooks was compared.
In four of four runs, `top` listed the ten merchants first, after 2.4 to 2.9 s. The eleventh partition had less than half the rate of the tenth.

## Alert rules

The test gives promtool three hours of a healthy node with one failover, and then one fault at a time. It expects exactly one alert for each fault, and none without. Another test looks up each metric and label of the rules on a real node.
