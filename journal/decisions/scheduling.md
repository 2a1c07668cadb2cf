# Scheduling rules and the alternative designs

## Problem

Speculation has three expected failures: a crash rolls back unrelated transactions, the slowest shard delays all
others, and hot keys form chains. Each [scheduling rule](../../src/protocol/commit/README.md#scheduling) must justify its code.

## Each rule by itself

Each figure is one run at 250,000/s with 10 million accounts. The runs with `--disable-rule` were on `f79bdfd`, for 5 s, or for 12 s with
a fault of 6 s. Defaults marked * were on `a4fab63` and about twice as long. Latencies are the p99 excess in ms unless stated. A healthy p99
varied from 11 to 22 ms between those runs, so smaller differences mean nothing.

| Rule | Case | Figure | With | Without |
|---|---|---|---|---|
| `hot_decider` | `payments` | Refunds | 104 | 178 |
| | | Ordinary reads | 18 | 31 |
| | `zipf` | Reads | 274* | 471 |
| | | Transfers | 246* | 211 |
| | | All, p99.9 | 406* | 623 |
| `drain` | `fees` | Merchant reads | 229* | 672 |
| | | Fee account reads | 7,864* | 5,046 |
| | | Transfers | 295* | 15 |
| `early_provisional` | `zipf` | Provisional p99 of transfers | 72* | 287 |
| | | All | 252* | 217 |
| `durable_votes` | `chain`, `leader-crash` | Others rolled back | 0* | 15,531 |
| | | All, before the fault | 93* | 18 |
| `lag_isolation` | `leader-cutoff` | Others rolled back | 45* | 171 |
| | `slow-shard` | Others, before and during | 13.7, 17.2 | 17.7, 21.8 |
| | | All, p99.9 | 2,097 | 1,015 |

- `hot_decider` helps the accesses that conflict with deltas, and the far tail.
- `drain` was expected to protect the reads of a fee account. In these runs they starved for about as long as the run lasted,
  with and without it, while the transfers waited. On `3052c25`, after the origin began to tell participants when it expects the
  decision, they have 713 ms and the transfers 215 ms. The run without the rule was not repeated.
- `early_provisional` trades about 35 ms of confirmation for a provisional answer that is four times as fast.
- `durable_votes` costs a hot chain one replication round trip, and removes its rollback fan-out.
- `lag_isolation` was expected to matter most in `slow-shard`. It gained nothing measurable there, and doubled the wait of the slow
  shard's own transactions. Its measured gain is fewer rollbacks in `leader-cutoff`.

## Alternatives

The product no longer has the three dependency modes. [comparison-modes.patch](comparison-modes.patch) restores them, selected by the
variable `TIDELINE_DEPENDENCY_MODE`.

On `496d624` and a contended host: 10 million accounts, 5 s when healthy, and 12 s with a fault of 6 s. Latencies are the p99 excess. It is infinite when over
1% were abandoned after refusals.

| Design | Healthy | Others in `slow-shard` | Others in `leader-crash` | Others rolled back by it |
|---|---|---|---|---|
| Default: one vector per key | 15 | 16 | 15 | 5 |
| `--dependency-mode per-shard` | 22 | 950 | infinite | 255,881 |
| `--dependency-mode global-watermark` | 16 | 1,262 | infinite | 256,957 |
| `--dependency-mode no-speculation` | 186 | 315 | 248 | 0 |
| `--leader-site virginia` | 141 | 84 | 41 | 28 |

One leader site loads one node, and also moves the floor: the provisional p50 is 100 ms instead of 2.

![Each design in slow-shard](alternatives-slow-shard.svg)
![Each design in leader-crash](alternatives-leader-crash.svg)

`chain` was compared only on `f79bdfd`. The p99 excess
of its merchant credits was 103 ms by default, 105 with `per-shard`, 109 with `global-watermark` and 133 with one leader site.
With `no-speculation` it collapsed, and was stopped after 80 s.

- Tracking dependencies by key is what isolates faults. One vector per shard is as fast while healthy, but every shard
  soon depends on the faulty one, and about a second of all traffic is delayed or rolled back.
- `global-watermark` makes a transaction depend on the last published epoch of every shard. A true global watermark would wait
  for epochs that are sealed after the transaction, so this version flatters the design while healthy.
- `no-speculation` rolls back none of the others, but holds locks for a replication round trip, which collapses `chain`.
- One leader site removes the WAN from the commit, but adds it to the provisional answer of every remote client.
- On `9b84e11` with a contended host (a wait of 19%), the others' p99 excess was 64 ms before `slow-shard` and 38 during it, and
  38 and 43 for `leader-crash`, which rolled back 3 of them. Such a host hides a rise of 5 ms.

## Votes of the same node

The merchant credits of `chain` had a p99 excess of 102 ms. The slowest were those within Frankfurt: the decider waited 90 ms for the vote to be durable,
and its own epoch then took another 90. Shorter periods would have gained 1 ms for 6 us of CPU. But the wait protects the chain only from a failure that
loses the vote and spares the chain's own epochs, which a crash or a partition of their common node does not. So the decider now waits only for positions
whose leader is on another node, or is lagging.

| Quiet machine, 250,000/s, 10 million accounts, 8 s | p99 excess of the credits | Of all transactions |
|---|---|---|
| Wait for every vote (two runs) | 102, 102 | 84, 85 |
| Not for those of the same node (one run) | 23 | 22 |

A site with several nodes still has the longer wait for the payers on its other nodes.

## Returning to a slow node

A node that lacked CPU time gave away its shards, was then fast, and got them back: eight times in 24 s. After such a handover a worker now reports itself
as slow for 4 s, doubling up to 64 s. In the simulator, a node that is slow whenever it leads gets its shard back four times in 120 s.
