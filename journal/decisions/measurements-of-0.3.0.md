# Measurements of 0.3.0 on one machine

This entry has the release's last measurements, also the failed runs. [The results](../../docs/performance/results.md) summarize them.
Each series had a fresh virtual machine with 32 AMD EPYC cores and one disk, whose host had other tenants. Unless stated, the traffic was `payments` at 250,000/s on 40 million accounts.
Latencies are in ms. Four values are p50, p99, p99.9 and the maximum.

## Healthy runs on `2c674252`

Three runs of each case were planned, alternating with `d5f339d`, and time allowed one. No search for the capacity ran, and no trial of 30 s met the bound of 25 ms. TLS ran only with faults, before which the p99 excess was 9 to 12 ms on five nodes.
Three earlier runs of 10 s on `88645d4` had an excess p50 of 5.9 to 6.1, a p99 of 9.0 to 9.2, and 38.6 to 40.2 us.

| Run | Confirmed per second | Provisional | Excess | Server CPU, us | Refused sends | Abandoned |
|---|---|---|---|---|---|---|
| 8 s | 250,105 | 1.7, 3.3, 7.7, 225 | 6.2, 9.6, 79, 283; p99 69.6 with the payer's floor | 40.1 | 0 | 0 |
| `d5f339d`, 8 s | 249,996 | 1.6, 3.3, 8.6, 225 | 6.1, 69.6, 162, 229 with the payer's floor | 40.2 | 0 | 0 |
| 1,100,000/s, 30 s | 1,100,354 | 6.8, 15.5, 95, 260 | 20.0, 36.4, 127, 336; p99 85 with the payer's floor | 18.2 | 0 | 0 |
| `d5f339d`, 1,000,000/s, 30 s | 990,867 | 7.6, 168, infinite | 27.6, 209, infinite | 21.0 | 314,750 | 266,384 |
| 1,000,000/s, 120 s | 1,000,056 | 4.7, 14.6, 94, 590 | 16.0, 123, 262, 786 | 18.2 | 2,120 | 0 |
| `merchant`, 300,000/s | 241,811 | 2.2, infinite | 211, infinite | 37.8 | 876,091 | 328,704 |
| `merchant`, 600,000/s, timeout 5 s | 200,117 | Infinite | Infinite | 49.5 | 3,194,063 | 3,146,110 |
| 2,000 connections per site | 220,879 | 557, 1,130, 1,409, 1,704 | 582, 1,245, 1,606, 2,195 | 58.9 | 0 | 0 |
| 1,024 shards | 249,882 | 3.3, 48, 104, 311 | 14.0, 28.4, 106, 319 | 66.9 | 0 | 0 |
| `opaque` | 249,979 | 1.6, 3.1, 7.9, 225 | 5.8, 9.7, 79, 246 | 38.1 | 0 | 0 |
| `limits` | 264,658 | 2.2, 225, 227, 1,491 | 6.8, 10.8, 143, 1,393 | 49.1 | 0 | 0 |
| `reports` | 250,827 | 1.6, 3.2, 10.1, 1,442 | 5.9, 328, 504, 1,294 | 40.0 | 0 | 0 |
| `zipf` | 250,057 | 1.8, 182, 221, 229 | 7.4, 207, 254, 319 | 50.9 | 0 | 0 |

An earlier run of `merchant`, near `8d3360ce`, confirmed 276,000/s. Whether the lower figure here comes from the code or the host was not examined.

## Faults on `2c674252`

These runs used TLS. Every audit passed. They precede [the fixes for moves, splits and reboots beside a fault](../bugs/moves-under-lasting-cuts.md), whose effect at this rate is not measured.

| Fault | Recovery | Unconfirmed | Slowest request | Others' p99 excess: before; during | p99 excess from 1.5 s on | Worst 250 ms after the end |
|---|---|---|---|---|---|---|
| `leader-crash` | 463 | 0 | 1,262 | 37.4; 14.7, 7 rollbacks | 15.4 | 90 |
| `site-loss`, 10 s | 585 | 0 | 1,638 | 9.3; 11.1 | 10.0 | 223 |
| `cold-start` | 108, after a restart of 2,249 | 0 | 508 | 14.1 | 16.3 | 14 |
| `site-rejoin`, five generators per site | 618 | 0 | 18,612 | 12.3; 29.7 | 14,287 | 3,113 |
| `node-flap` | 555, 524, 262, 257, with 26 elections for 13 shards | 0 | 1,196 | 10.5; 72.7 | 113 | 91 |
| `node-starved` | 301 | 0 | 5,964 | 9.7; 11.9 | 1,065 | 158 |
| `node-crash`, Frankfurt | 679 | 0 | 1,262 | 9.9; 15.4 | 11.6 | 182 |
| `reboot-beside-outage` | 594; 3,648 after the node's start | 10,133 dropped | | 9.0; 52.2 | 4,391 | 172 |

## Growing and rebuilding on `2c674252`

`benchmark_membership.py grow --duration 350` had ten nodes at 33 s, all shards split at 185 s, and five nodes at 261 s. The audit passed, and the resends were duplicates. The excess of the whole run was 10.8, 950, 5,308 and infinite.
**501 requests ended unknown.** The nodes answered 124,555 sends with `no_leader`, 21,366 with `vote_timeout`, 14,005 with `leader_changed` and 6,618 with `lock_timeout`. The worst 250 ms were during the splits. The cause was not examined.

A rebuild after a fill to 500 MiB per shard copied 555 MB at 101 MB/s. The p99 excess was 9.5 in Virginia and 8.8 in Oregon.

## Faults on `8d3360ce`

These runs used TLS, and precede [the fix of a wasted round trip](fast-failover.md) in half of all failovers. Every audit passed.

| Fault | Recovery | Unconfirmed | Slowest request | Others' p99 excess: before; during | p99 excess from 1.5 s on | Worst 250 ms after the end |
|---|---|---|---|---|---|---|
| `slow-shard` | 1,089 | 0 | 5,374 | 16.0; 15.0, no rollback | 1,016 | 909 |
| `leader-cutoff` | 858 | 0 | 5,833 | 166; 1,180, 38 rollbacks | 1,196 | 1,524 |
| `leader-cutoff`, repeated | 565 | 0 | 1,032 | 14.5; 17.2, 31 rollbacks | 17.4 | 91 |
| `node-crash`, Virginia | 616 | 0 | 1,393 | 9.6; 15.5 | 39.9 | 221 |
| Oregon | 658 | 0 | 1,294 | 9.5; 18.7 | 28.9 | 147 |
| Frankfurt | 787 | 0 | 1,819 | 9.3; 17.4 | 11.6 | 203 |
| Tokyo | 679 | 0 | 1,343 | 10.6; 22.0 | 17.9 | 176 |
| Singapore | 782 | 0 | 1,868 | 9.9; 16.9 | 38.9 | 184 |
| Virginia at 500,000/s | 709 | 0 | 1,556 | 17.7; 111 | 52.2 | 360 |
| `reboot-beside-outage` | 605; 3,719 after the node's start | 3,035 dropped | | 8.6; 34.3 | 3,572 | 721 |

The first `leader-cutoff` was slow before the fault too, and for 7 s after it. A slow disk is the suspect, but that run had no probe of the disk. The repetition had one, whose `fdatasync` took at most 3.5 ms.

Offered 1,000,000/s for 20 s beside 32 busy loops, the cluster confirmed 688,359/s, and had no election. The generators dropped 1,320,482 arrivals.

## Membership, earlier runs

| Case | Commit | Result |
|---|---|---|
| `repair` | `8d3360ce` | Three copies again after 29.8 s, and after 47.8 s for the second site, with a repair delay of 10 s. All confirmed. Excess 8.4, 164, 598, against the floor of the original placement. |
| `grow` | `fb081986` | Ten nodes at 76 s, all shards split at 255 s, five nodes at 338 s. The audit passed. **While nodes were added, over 1% of the arrivals of some 250 ms were never confirmed.** The script crashed on that infinite latency, so their number and cause are unknown. The two nodes of a site differed in CPU time by 10 to 29%. |
| Only adding five nodes, 85 s | `975de21a` | All confirmed, without a retry. Excess 7.4, 209, 520, 1,311. In 15 of the 85 seconds, some 250 ms had a p99 excess of 200 to 800 ms. The probe's `fdatasync` took at most 23 ms, so the disk is not the cause. |

## Archive

| Case of `benchmark_archive.py` | Commit | Excess | Restorable age, s | Feed's delay: p50; p99, s | Other figures |
|---|---|---|---|---|---|
| `replay --fault node-crash --change-topology`, 30 s | `975de21a` | 7.9, 164, 606, 1,245 | | | 23,370 changes reproduce an export of 233,024 rows. The restore to its instant took 9.3 s, equals it, and applies no resend. |
| `ordered --fault site-loss`, 42 s | `975de21a` | 6.7, 92, 328, 1,556 | 5.8 | 0.399; 1.072 | Archivers use 2.6 cores. A consumer catches up at 367,764/s. |
| `plain`, 15 s | `22b531c0` | 6.5, 10.4, 80, 254 | | | |
| `ordered`, 15 s | `22b531c0` | 7.0, 16.6, 82, 248 | 5.8 | 0.406; 0.457 | 2.9 cores; 305,958/s |
| `unordered`, 15 s | `22b531c0` | 6.8, 14.3, 81, 250 | 5.5 | 0.156; 0.281 | 2.8 cores. A backup took 3.0 s, and its restore 1.8 s. |
| `import` | `22b531c0` | | | | 20,000,000 rows in 20.1 s |

## Depth, and the first version

Two runs of `benchmark_depth.py` on `22b531c0` were ended by timeouts of 600 and 330 s during their last fill. [Deep stores](deep-stores.md#throughput-by-depth) has their figures. Offered 250,000/s, the fills of two shards confirmed
154,000 to 237,000/s with random ids, and 212,000 to 250,000/s with UUIDv7. The timeouts probably left both clusters running idle, beside the runs of the archive on `22b531c0` and the following one.

One search with trials of 10 s gave `92e2fe4` a capacity of 143,553/s, at 117 us of server CPU. The probe's `fdatasync` had a p99 of 245 ms in that run, against at most 38 ms in the others.
That commit has [confirmed 500,000/s](baseline.md) on 10 million accounts with a p99 excess of 40 ms, so the search probably understates it.

## Three alternations with d5f339d

69ff1349 ran on 32 cores that did nothing else, at 250,000/s for 5 s with 4 million accounts. All arrivals were confirmed, and all audits passed. The excess has the payer's floor, as in d5f339d.
The host delayed the first pair: its cores waited 43 to 48 s in all, against under 2 s in the others.

| Workload | Excess p99, ms: d5f339d | 69ff1349 | Server CPU, us: d5f339d | 69ff1349 |
|---|---|---|---|---|
| `payments` with TLS | 80; 80; 80 | **418**; 79; 79 | 41; 40; 40 | 40; 40; 39 |
| `opaque` | 79; 79; 79 | 80; 79; 79 | 37; 39; 38 | 39; 39; 38 |
| `limits` | 114; 109; 110 | 111; 111; 109 | 52; 47; 44 | 49; 45; 46 |
| `reports` | 324; 549; 598 | 483; 475; **1,884** | 43; 43; 42 | 43; 38; 45 |
| `zipf` | 223; 215; 215 | 215; 213; 213 | 51; 52; 51 | 51; 45; 47 |

The cause of the worst run of `reports` was not examined.

In the same runs, `reboot-beside-outage` with TLS, 40 million accounts and an outage of 22 s confirmed every arrival. Its shards confirmed 2,736, 2,478 and 2,528 ms after the node's start.
Before 7eb3d03b, that took 3.7 s, and up to 10,133 arrivals were dropped.
