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

The last row is the price of [the scope of request ids](../bugs/17-retry-with-other-payer.md). A rejection's final answer now needs the payee's shard, which may have the id. About 3% of
the transactions are rejected, and the benchmark's bound for them is still the local one. The fixes were not measured one by one.

With `--fault site-loss`, [the record of measurements](measurements-until-0.2.0.md#results-of-020) has the figures of `69bd06c`: the overall p99 excess rose from 8.5 to 36 ms, and
server CPU by about 7%. That the rejections explain all of the former is an inference from the rows above; no run isolated it.

## From `65a2e82` to `fabc009`

These are the later fixes of replication, links, failed shards, admission, memory and starvation. The same command ran three times on each commit, alternating, on a 32-core machine
that ran nothing else: with `--duration 15`, and with `--fault site-loss --fault-duration 10 --duration 20`. Every run passed its audit and abandoned nothing.

| Figure | `65a2e82` | `fabc009` |
|---|---|---|
| Server CPU per transaction, us | 40.0, 38.7, 38.4 | 40.9, 39.1, 39.6 |
| Peak memory of the servers, GB | 20.2, 20.1, 20.1 | 20.1, 20.0, 20.1 |
| Bytes written per transaction | 354, 349, 353 | 348, 352, 348 |
| Bytes over the WAN per transaction | 238, 237, 238 | 244, 244, 244 |
| Provisional p99, ms | 3.2, 3.1, 3.2 | 3.3, 3.3, 3.5 |
| p50 excess, ms | 6.2, 6.0, 6.0 | 6.3, 6.1, 6.3 |
| p99 excess, ms | 69, 69, 69 | 70, 70, 69 |
| p99.9 excess, ms | 162, 162, 162 | 162, 162, 162 |
| p99 excess of the reads, ms | 9.1, 8.8, 9.1 | 9.5, 10.0, 10.1 |
| Site loss: server CPU per transaction, us | 42.5, 42.9, 41.6 | 42.3, 41.3, 41.6 |
| Site loss: its shards confirm again after, ms | 1,095, 1,142, 1,096 | 1,098, 1,089, 1,123 |
| Site loss: the others' p99 excess during it, ms (36 before it in all runs) | 52, 71, 53 | 61, 60, 76 |
| Site loss: refused sends | 0, 0, 0 | 0, 0, 1,555 |

The WAN carries 3% more, and the reads' p99 is up to 1 ms higher. Server CPU is 1 to 3% higher in each healthy pair, but the ranges overlap. Both commits miss the targets of 15 ms for the
p99 excess and 100 ms for the p99.9. [Bug 53](../bugs/53-takeover-displaces-home-clients.md) has the cost to the clients of a failed site.

## From `2334fa5` to `2273646`

The same two commands ran three times on each commit, alternating. `2273646` adds shadow rows, shared buffers, deferred reads and the rotation of replicas. Every run passed its audit, and abandoned and refused nothing.
The first pair had a contended host. The later fixes of catch-ups and of results that wait for a failed shard were not measured; that load reaches neither.

| Figure | `2334fa5` | `2273646` |
|---|---|---|
| Server CPU per transaction, us | 36.2, 35.3, 32.6 | 41.8, 37.1, 38.2 |
| Peak memory of the servers, GB | 19.3, 19.2, 19.1 | 20.2, 20.2, 20.1 |
| Bytes written per transaction | 335, 342, 342 | 327, 355, 356 |
| Bytes over the WAN per transaction | 218, 218, 218 | 240, 249, 251 |
| Provisional p99, ms | 4.4, 3.1, 3.0 | 17.2, 3.0, 3.1 |
| p50 excess, ms | 6.2, 5.9, 5.8 | 9.1, 5.9, 6.0 |
| p99 excess, ms | 14, 9, 9 | 75, 69, 69 |
| p99.9 excess, ms | 81, 79, 79 | 168, 160, 160 |
| Site loss: server CPU per transaction, us | 40.0, 37.1, 37.9 | 45.4, 38.4, 42.0 |
| Site loss: its shards confirm again after, ms | 1,079, 1,072, 1,056 | 1,129, 1,105, 1,079 |
| Site loss: the others' p99 excess during it, ms | 18, 14, 13 | 77, 65, 59 |

The tail is as on `fabc009`, and the WAN carries about 2% more than there.

## From `2334fa5` to `0a0016f`

The same two commands again, three times on each commit. `0a0016f` adds the read locks on request ids, and the later fixes of disk space and of queued results. Every run exited with 0, which needs a passed audit, and abandoned nothing.
CPU time and the duration of the failover were not recorded.

| Figure, without the fault | `2334fa5` | `0a0016f` |
|---|---|---|
| Bytes written per transaction | 337, 341, 341 | 350, 347, 352 |
| Bytes over the WAN per transaction | 218, 218, 218 | 250, 250, 250 |
| Provisional p99, ms | 3.2, 3.2, 3.0 | 3.2, 3.3, 3.1 |
| p50 excess, ms | 6.0, 5.9, 5.8 | 6.0, 6.5, 6.0 |
| p99 excess, ms | 9.5, 9.0, 9.2 | 69, 70, 69 |
| p99.9 excess, ms | 79, 79, 79 | 162, 162, 160 |

These are the figures of `2273646`, so those fixes cost nothing measurable in this load.

## From `2334fa5` to `90606a9`

The same two commands, three times on each commit, on a quiet host. [The record of measurements](measurements-until-0.2.0.md#results-of-020) has the latencies, the CPU time and the failover. The WAN carried 250 to 251 bytes per transaction
instead of 218 to 219, and the p99.9 excess was 162 ms instead of 79. The only later change of the source is a condition at a node's start.
