# Workloads and faults near capacity

An independent tester (a model) ran every built-in workload with every fault.

## Method
A separate 32-core machine ran eight clusters side by side. Each had 4 cores for its nodes, emulator and generators, 15 shards, one worker and 1 GiB per node, real round trips,
and 500,000 accounts (`interactive`: 150,000). The build had no profile guidance.

The rate is 75% of the highest that a bisection of four 3 s trials sustained (all confirmed, median excess under 100 ms). `hot-group` and `hot-pair` kept their own rates.
**`interactive` passed no trial, and ran at 300/s, which is not near its CPU limit.** Faults lasted 4 to 12 s, at a random site, in runs 12 s longer. A split covered 4 shards, a drain one node.
A rolling restart took nodes for 13 s, so not always all five. A few drains and restarts ended after the load did. Logs were searched for errors, except with the three faults of one shard.

**Those three faults (`slow-shard`, `leader-crash`, `leader-cutoff`) put eight nodes on the same 4 cores, and were often overloaded before the fault.** Their abandoned requests say little about the fault.

## Pass 1: main cd92d41e, 208 of 210 cases, one run each
**No failed audit, crash, hang, error in a log, unknown outcome or dropped request.** 190 runs confirmed everything.

`ok`: all confirmed. `aN`: N thousand abandoned, mostly refused with `worker_queue` (the cause was not printed for `overload`). `rN`: N provisional answers revoked without a failure.
`LN`: the p99 excess of the last 2 s had a median of N s, above 1 s. `L∞`: over 1% of the last arrivals were abandoned. `*`: the p99 excess was above 1 s before the fault too.

| Workload | Rate | slow-shard | leader-crash | leader-cutoff | site-loss | site-rejoin | node-crash | node-flap | node-starved | reboot-beside-outage | cold-start | packet-loss | overload | split | drain | rolling |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| payments | 96,711 | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | a218 | ok | ok | ok |
| transfers | 82,798 | ok* | ok L1.7 | a74 L4.1* | ok | ok | ok | ok | a41 | ok | ok | ok | ok | ok | ok | ok |
| merchant | 60,691 | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok L2.3 | ok | ok r147* |
| chain | 96,711 | ok | ok L1.1 | ok L2.3 | ok | ok L4.8 | ok | ok | ok | ok | ok | ok | a315 | ok | ok | ok |
| fees | 82,798 | a47 r58 L2.4* | ok* | ok L1.9 | ok | ok | ok | ok | ok | a43 L∞ | ok | ok | a161 | ok | ok | ok |
| zipf | 67,081 | ok L2.0* | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | a146 | ok | ok | ok |
| opaque | 112,959 | ok L1.8 | a88 L2.6* | ok | not run | ok | ok | ok | ok | ok | ok | not run | a254 | ok | ok | ok |
| reports | 60,691 | ok | ok | ok | ok | ok | ok | ok | a50 | ok | ok | ok | ok r4 | ok | ok | ok |
| local-reads | 82,798 | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok |
| zipf-local-reads | 67,081 | a156 L∞ | a62 L∞ | ok | ok | ok | ok | ok | a244 L∞ | ok | ok | ok | a127 | a26* | ok L1.0 | ok |
| limits | 60,691 | ok r4 | ok | ok* | ok | a40 L1.5 | ok | ok | ok | ok | ok L1.4 | ok | a58 | ok r10 | ok | ok r2 |
| hot-group | 500 | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok |
| hot-pair | 2,005 | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok |
| interactive | 300 | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok | ok r1 |

## Pass 2: main f2ed3960, 38 longer runs
The host withheld CPU time (2,295 s of waits in 317 s), and the controls without a fault collapsed too, so its latencies and counts are void.
It was an unplanned long overload, with up to 404,625 unknown outcomes in a run: all 38 audits passed, and nothing crashed.

## Pass 3: main 8ed9286b, 16 runs of 36 s or more
All audits passed, without unknown outcomes.

| Case | Abandoned | Median excess of each 4 s, ms | Recovers |
|---|---|---|---|
| zipf-local-reads, no fault | 0 | 45 39 35 41 51 41 42 45 44 | |
| zipf-local-reads, node-starved | 0 | 43 40 38 283 266 128 53 58 52 46 44 | yes |
| fees, reboot-beside-outage | 0 | 42 41 31 40 174 102 86 86 84 55 36 52 | yes |
| merchant, split | 0 | 24 64 32 29 27 22 25 23 23 | yes |
| merchant, rolling | 0 | 22 38 122 90 47 45 41 28 23 | yes |
| chain, site-rejoin | 110,569 | 37 34 26 61 156 124 71 73 73 40 28 | after about 20 s |
| limits, site-rejoin | 41,774 | 32 41 33 45 89 111 82 98 96 89 72 | not within 24 s (p99 147, then 532 ms) |
| zipf-local-reads, leader-crash* | 186,222 | 344 373 287 492 598 811 426 422 418 410 | overloaded throughout |
| zipf-local-reads, slow-shard* | 667,132 | 745 737 455 958 1737 754 795 696 324 69 50 | yes |
| fees, slow-shard (r38, all `lock_timeout`) | 159,884 | 137 242 283 170 397 332 291 193 221 53 40 | yes |
| chain, leader-cutoff | 196,688 | 92 250 184 401 283 524 446 688 467 246 | no, on eight nodes, without a control |
| limits at 30,000/s: no fault | 0 | r0 | |
| limits at 30,000/s: split, twice | 0 | r11, r2, all `lock_conflict` of `merchant-credit` | yes |
| limits at 30,000/s: rolling, twice | 0 | r1 (the same), r0 | yes |
