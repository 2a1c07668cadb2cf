# What the fixes cost

`tideline bench payments --rate 250000` with 40 million accounts, on one shared 32-core machine, alternating `2334fa5` and `af35672`. The latter has the fixes of
disks, request ids, clocks and clients, but not those of disk space. The first pair ran on a contended host. Every run passed its audit and abandoned nothing.

| Figure | `2334fa5` | `af35672` |
|---|---|---|
| Server CPU per transaction, us | 36.4, 36.4, 35.0 | 38.0, 38.4, 33.9 |
| Peak memory of the servers, GB | 19.0, 19.0, 19.2 | 20.1, 20.2, 20.2 |
| Bytes written per transaction | 299, 324, 338 | 312, 346, 361 |
| Bytes over the WAN per transaction | 204, 213, 219 | 221, 236, 238 |
| p99 excess, one shard at Singapore, ms | 85, 44, 11 | 57, 11, 8 |
| p99 excess, Singapore to Virginia, ms | 93, 52, 14 | 188, 168, 166 |

The last row is the price of [the scope of request ids](bug-17-retry-with-other-payer.md). A rejection's final answer now needs the payee's shard, which may have the id. About 3% of
the transactions are rejected, and the benchmark's bound for them is still the local one. The fixes were not measured one by one.

With `--fault site-loss`, [the manual](../docs/benchmarks.md#results-of-020) has the figures of `69bd06c`: the overall p99 excess rose from 8.5 to 36 ms, and
server CPU by about 7%. That the rejections explain all of the former is an inference from the rows above; no run isolated it.
