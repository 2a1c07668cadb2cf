# Baseline

`v0.1.0` is commit `92e2fe43bc72b77e85098f870a3818e7f9e1fafa`, the first that runs `payments` on five sites.

On the development machine, `tideline bench payments --rate 100000 --duration 8 --accounts 4000000` passed its audit with a
provisional p50 of 3.0 ms and a p50 excess of 9.3 ms (one run).

## Comparison with `13b3d0a`

The two commits ran alternately on one 32-core virtual machine, with
`tideline bench payments --accounts 4000000 --warm-up 2` and the `--rate` and `--duration` below. Every audit passed.

**The host was oversubscribed: the virtual CPUs waited for 26% to 51% of their CPU time.** The latencies are
therefore several times those of an idle host, and serve only as a comparison. They neither show nor refute the targets at
100,000/s, a provisional p50 under 5 ms and a p50 excess under 10 ms. On a calmer host, `3052c25`
[meets both](../docs/benchmarks.md#payments).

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
