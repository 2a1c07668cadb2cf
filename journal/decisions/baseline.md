# Baseline

`v0.1.0` is commit `92e2fe43bc72b77e85098f870a3818e7f9e1fafa`, the first that runs `payments` on five sites.

On the development machine, `tideline bench payments --rate 100000 --duration 8 --accounts 4000000` passed its audit with a
provisional p50 of 3.0 ms and a p50 excess of 9.3 ms (one run).

[The benchmarks](measurements-until-0.2.0.md#payments) have the latest comparison.

## Comparison with `52f7846`

Three alternations on a quiet machine, at 500,000/s with 10 million accounts for 10 s. The first run of `v0.1.0` had a contended host.

| Commit | Excess p50, ms | Excess p99, ms | Refusals | CPU, us each: servers; clients |
|---|---|---|---|---|
| `v0.1.0` | 103, 11.1, 11.9 | 475, 95, 40 | 477,471, 33,120, 0 | 32-35; 7.5 |
| `52f7846` | 7.8, 7.5, 7.7 | 12.5, 11.0, 12.4 | 0 | 23-24; 3.3 |

## Comparison with `9b84e11`

The two commits ran alternately on one 32-core virtual machine, with
`tideline bench payments --rate 500000 --accounts 10000000 --duration 6`. Every audit passed. There was time for two pairs.
**The host was contended, except in the last run**, so the first three compare best. The wait is the virtual CPUs' wait for the
host as a share of their CPU time, over the run and the benchmarks that followed it.

| Commit | Wait | Confirmed/s | Provisional p50, ms | Excess p50, p99, ms | Refusals | CPU, us each: servers, clients |
|---|---|---|---|---|---|---|
| `v0.1.0` | 41% | 317,096 | 2,294 | 2,654, infinite | 3,252,264 | 49.8, 15.3 |
| `9b84e11` | 33% | 500,448 | 7.4 | 35, 104 | 3,137 | 32.8, 4.9 |
| `v0.1.0` | 19% | 386,866 | 1,008 | 1,393, infinite | 3,808,714 | 46.4, 15.3 |
| `9b84e11` | 3% | 499,774 | 2.3 | 7.3, 10.8 | 0 | 22.0, 3.2 |

## Long runs at 1,000,000/s

All have 40 million accounts and passed their audits. Only the run of 70 s has a finite p99 excess, of 19.2 ms.
[disk-contention.md](disk-contention.md) has the causes that were found later, and [the benchmarks](measurements-until-0.2.0.md#payments) the current runs.

| Commit | Duration | Wait | Confirmed/s | Worst second | Elections | Memory |
|---|---|---|---|---|---|---|
| `7122025` | 150 s | 1% | 780,330 | 400,772 | 0 | 22.6 GB |
| `9b84e11` | 60 s | 7% | 968,077 | 727,599 | 0 | 23.1 GB |
| | 60 s | 0.5% | 953,907 | 654,769 | 0 | 23.9 GB |
| | 200 s | 3% | 818,284 | 194,353 | 54 | 32.6 GB |
| `bec2561` | 60 s | | 982,942 | 776,171 | 0 | 22.5 GB |
| | 70 s | | 1,000,263 | | 0 | 20.1 GB |
| | 220 s | | 951,952 | | 21 | 30.2 GB |
| `1c07a3f` | 210 s | 0.1% | 902,590 | | 0 | 25.7 GB |
| `52f7846` | 210 s | 2% | 963,249 | | 0 | 26.7 GB |

- `7122025` collapsed for good after a short stall, with idle CPUs. The disk and the front end were suspected first, both wrongly.
  Single sites fell to a third of their rate, and `strace` showed that their generators did not read their sockets for up to
  930 ms. `9b84e11` fixed the client library.
- The disk is a second limit. After 35 to 50 s at 550 to 610 MB/s, a write took 15 to 22 ms instead of 0.3, at 355 to 465 MB/s. That
  looks like a throttle, but the disk was not tested by itself. No link was logged as congested.
- All three runs of `9b84e11` also dipped within their first 30 s, before the disk slowed. The cause was not isolated.
- After an `overload` from 1,000,000/s, `9b84e11` fell to 126,000/s and had 287,995 rollbacks. `bec2561`
  [refuses work when its disks saturate](admission.md), and had none.
- A run of `9b84e11` at 250,000/s for 300 s passed its audit on the contended host. The measuring script's timeout ended it
  before it wrote its JSON, so it has no figures.

## Comparison with `13b3d0a`

The two commits ran alternately on one 32-core virtual machine, with
`tideline bench payments --accounts 4000000 --warm-up 2` and the `--rate` and `--duration` below. Every audit passed.

**The host was oversubscribed: the virtual CPUs waited for 26% to 51% of their CPU time.** The latencies are
therefore several times those of an idle host, and serve only as a comparison. They neither show nor refute the targets at
100,000/s, a provisional p50 under 5 ms and a p50 excess under 10 ms. On a calmer host, `3052c25`
met both, with 2.4 and 7.2 ms.

| Rate, duration | Commit | Confirmed/s | Provisional p50, ms | Excess p50, ms | Excess p99, ms | Refusals | Server CPU, us each |
|---|---|---|---|---|---|---|---|
| 100,000/s, 4 s | `v0.1.0` | 99,653 | 5.7 | 22.5 | 65 | 0 | 98 |
| | `13b3d0a` | 99,625 | 4.2 | 16.3 | 41 | 0 | 88 |
| 500,000/s, 5 s | `v0.1.0` | 477,535 | 58 | 219 | 1,228 | 1,288,433 | 33.6 |
| | | 498,873 | 42 | 174 | 1,179 | 1,215,678 | 32.0 |
| | | 489,410 | 71 | 250 | 1,572 | 1,344,450 | 34.0 |
| | `13b3d0a` | 498,865 | 13 | 45 | 133 | 0 | 29.9 |
| | | 498,300 | 44 | 126 | 434 | 19,846 | 28.6 |
| | | 496,153 | 12 | 43 | 158 | 0 | 30.4 |

In an earlier series of three runs each, the virtual CPUs waited for 63% to 107% of their CPU time. Offered 500,000/s,
`v0.1.0` confirmed 302,000 to 418,000/s, and `f1cc1cc` 427,000 to 521,000/s. Two capacity searches under such contention
descended below 63,000/s and were stopped.

## Comparison with `3335a0c`

Three alternations with `544c227` on the development machine, at 1,000,000/s for 15 s with 40 million accounts, right after a long run had been deleted. The p99
excess was infinite, 103 and 50 ms for `3335a0c`, and infinite, 52 and 21 ms for `544c227`. The servers took 19 us, except 15 in the last run. Earlier that day, the same
`3335a0c` had held 19 ms for 70 s on this machine, so the host decides these figures more than the commit does.

## Runs of `9af3a4b` that were discarded

By mistake, two series ran on one machine at once for ten minutes. A run at 1,000,000/s confirmed 697,036/s with 72 elections, `merchant` confirmed 79,566/s with
17, and three alternations of `leader-cutoff` had a p99 excess of 121 ms to infinite on `2bf6537` and 40 to 43 ms on `9af3a4b`. Their audits passed. Their figures are not published.
