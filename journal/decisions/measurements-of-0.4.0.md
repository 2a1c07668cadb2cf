# Measurements of 0.4.0 on one machine

**At 1,300,000 payments/s, the servers use 13.8 to 14.1 us per transaction, against 16.0 to 19.8 in `114eb441`. The targets of 11 us and of 1,600,000/s are missed.**

## Method

Commit `70814961` (0.4.0 below) alternated with `114eb441` in three rounds on 32 quiet cores (AMD EPYC), which ran all five sites, the emulator and the generators, without TLS. Both had their default build.
Each round loaded 40 million accounts into a new cluster, and ran `tideline bench payments` on it at three rising rates. The other runs each had a new cluster and, unless stated, 4 million accounts,
250,000/s and 5 s. `merchant` and the two higher rates had a timeout of 5 s. Every run passed its audit.

The host was not equally quiet. The virtual CPUs waited for it for 164, 138 and 68 s in the rounds of `114eb441`, and for 84, 46 and 2 s in the longer rounds of 0.4.0. That favours 0.4.0, most of all near
saturation. The fairest pair is round 3 of `114eb441` with rounds 1 and 2 of 0.4.0: 16.0 against 14.0 and 14.1 us.

## All runs

Latencies are p50; p99; maximum, in ms. `inf` means that the quantile falls on requests without a confirmation, or that latency was not normal again within the run. CPU time and bytes are per transaction.

| Run | Version | Round | Confirmed, 1,000/s | CPU, us: servers; clients | Provisional | Excess | Bytes between sites | Counts |
|---|---|---|---|---|---|---|---|---|
| `payments`, 250,000/s, 6 s | `114eb441` | 1 | 250 | 41.3; 7.1 | 1.9; 5.8; 227 | 7.4; 16.6; 242 | 254 |  |
| `payments`, 250,000/s, 6 s | `114eb441` | 2 | 249 | 40.6; 6.7 | 1.7; 3.3; 225 | 6.3; 9.9; 231 | 257 |  |
| `payments`, 250,000/s, 6 s | `114eb441` | 3 | 250 | 38.5; 6.5 | 1.6; 3.2; 225 | 6.0; 9.3; 231 | 257 |  |
| `payments`, 250,000/s, 6 s | 0.4.0 | 1 | 250 | 35.7; 6.4 | 1.9; 4.2; 225 | 7.0; 11.9; 231 | 251 |  |
| `payments`, 250,000/s, 6 s | 0.4.0 | 2 | 250 | 33.8; 6.4 | 1.6; 3.1; 225 | 5.6; 8.7; 229 | 255 |  |
| `payments`, 250,000/s, 6 s | 0.4.0 | 3 | 250 | 32.6; 6.5 | 1.6; 3.5; 223 | 5.5; 8.7; 274 | 255 |  |
| `payments`, 1,300,000/s, 12 s | `114eb441` | 1 | 1,255 | 18.1; 3.7 | 61; 2032; inf | 99; 2064; inf | 204 | 46,710 abandoned, 18 unknown, 1,297,912 refusals, 18 revoked |
| `payments`, 1,300,000/s, 12 s | `114eb441` | 2 | 1,165 | 19.8; 4.0 | 256; inf; inf | 307; inf; inf | 204 | 160,038 abandoned, 3,650 unknown, 138,256 dropped, 1,858,042 refusals, 334 revoked |
| `payments`, 1,300,000/s, 12 s | `114eb441` | 3 | 1,300 | 16.0; 3.3 | 8.8; 40; 319 | 25.3; 75; 377 | 203 |  |
| `payments`, 1,300,000/s, 12 s | 0.4.0 | 1 | 1,299 | 14.0; 3.3 | 5.8; 14.2; 250 | 17.7; 37; 344 | 204 |  |
| `payments`, 1,300,000/s, 12 s | 0.4.0 | 2 | 1,301 | 14.1; 3.3 | 6.3; 15.4; 254 | 19.2; 37; 434 | 203 |  |
| `payments`, 1,300,000/s, 12 s | 0.4.0 | 3 | 1,300 | 13.8; 3.4 | 5.3; 12.9; 252 | 16.3; 33; 377 | 204 |  |
| `payments`, 1,600,000/s, 10 s | `114eb441` | 1 | 1,267 | 18.8; 4.3 | 778; inf; inf | 827; inf; inf | 205 | 387,357 abandoned, 21,157 unknown, 1,278,432 dropped, 2,266,740 refusals, 7,527 revoked |
| `payments`, 1,600,000/s, 10 s | `114eb441` | 2 | 1,310 | 18.6; 4.1 | 713; inf; inf | 745; inf; inf | 206 | 344,753 abandoned, 7,673 unknown, 1,046,836 dropped, 2,359,356 refusals, 3,237 revoked |
| `payments`, 1,600,000/s, 10 s | `114eb441` | 3 | 1,428 | 16.8; 3.6 | 227; inf; inf | 266; inf; inf | 202 | 219,556 abandoned, 242 unknown, 43,998 dropped, 2,202,026 refusals, 236 revoked |
| `payments`, 1,600,000/s, 10 s | 0.4.0 | 1 | 1,326 | 17.9; 4.1 | 565; inf; inf | 614; inf; inf | 205 | 95,570 abandoned, 15,993 unknown, 552,807 dropped, 1,784,670 refusals, 4,286 revoked |
| `payments`, 1,600,000/s, 10 s | 0.4.0 | 2 | 1,532 | 15.0; 3.3 | 65; 1130; inf | 102; 1163; inf | 205 | 29 abandoned, 1,061,914 refusals |
| `payments`, 1,600,000/s, 50 s | 0.4.0 | 3 | 1,361 | 15.1; 3.6 | 17.7; inf; inf | 65; inf; inf | 203 | 11,417,347 abandoned, 12 unknown, 14,083,796 refusals, 12 revoked |
| `opaque` | `114eb441` | 1 | 250 | 37.2; 6.8 | 1.7; 3.5; 225 | 6.2; 10.5; 299 | 328 |  |
| `opaque` | 0.4.0 | 1 | 250 | 33.7; 6.7 | 1.7; 3.5; 227 | 6.1; 10.5; 299 | 324 |  |
| `limits` | `114eb441` | 1 | 265 | 44.9; 7.6 | 2.3; 225; 1638 | 7.2; 85; 1622 | 318 |  |
| `limits` | 0.4.0 | 1 | 265 | 37.1; 7.5 | 2.3; 225; 1622 | 7.3; 89; 1556 | 314 |  |
| `zipf` | `114eb441` | 1 | 250 | 50.7; 6.7 | 1.9; 193; 233 | 8.6; 215; 328 | 417 |  |
| `zipf` | 0.4.0 | 1 | 250 | 41.7; 6.6 | 1.9; 193; 231 | 8.6; 215; 467 | 413 |  |
| `reports` | `114eb441` | 2 | 246 | 43.4; 6.9 | 1.8; 4.1; 2064 | 6.5; 688; 2195 | 297 |  |
| `reports` | 0.4.0 | 2 | 250 | 34.6; 6.6 | 1.7; 3.7; 1524 | 6.1; 315; 1835 | 271 |  |
| `chain` | `114eb441` | 2 | 250 | 38.8; 6.6 | 1.8; 231; 455 | 6.3; 21.5; 242 | 296 |  |
| `chain` | 0.4.0 | 2 | 250 | 35.1; 6.9 | 1.9; 231; 467 | 6.3; 21.8; 252 | 293 |  |
| `transfers` | `114eb441` | 2 | 250 | 41.5; 6.5 | 1.7; 3.3; 11.8 | 6.5; 9.3; 17.9 | 361 |  |
| `transfers` | 0.4.0 | 2 | 250 | 36.9; 6.7 | 1.8; 3.4; 10.4 | 7.0; 10.5; 18.9 | 356 |  |
| `local-reads` | `114eb441` | 2 | 250 | 42.0; 7.3 | 2.0; 7.2; 434 | 6.8; 18.9; 332 | 245 |  |
| `local-reads` | 0.4.0 | 2 | 250 | 34.8; 6.8 | 1.7; 3.7; 459 | 5.9; 9.6; 360 | 245 |  |
| `merchant`, 300,000/s | `114eb441` | 1 | 204 | 45.5; 9.1 | 2.6; inf; inf | 56; inf; inf | 406 | 423,897 abandoned, 482,386 refusals |
| `merchant`, 300,000/s | 0.4.0 | 1 | 291 | 28.1; 5.6 | 1.8; 721; 1737 | 37; 778; 1737 | 403 | 190,917 refusals |
| `reports`, slow merchant shard for 12 of 18 s | 0.4.0 | 1 | 250 | 38.9; 6.3 | 2.0; 6.8; 14418 | 7.3; 2195; 14418 | 300 | 995 aborts, 23,796 refusals, 771 revoked |
| `reports`, slow merchant shard for 12 of 18 s | 0.4.0 | 2 | 249 | 38.4; 6.2 | 2.1; 7.2; 13238 | 7.6; 2294; 13238 | 298 | 1,418 aborts, 25,860 refusals, 1,325 revoked |
| `reports`, slow merchant shard for 12 of 18 s | 0.4.0 | 3 | 251 | 36.7; 6.3 | 1.9; 7.2; 12976 | 6.8; 2163; 12976 | 292 | 293 aborts, 19,005 refusals, 225 revoked |
| `chain`, three sites restart in turn, 30 s | 0.4.0 | 1 | 250 | 38.8; 6.7 | 2.3; 319; 934 | 7.7; 236; 770 | 366 |  |
| `chain`, two splits, 20 s | 0.4.0 | 2 | 250 | 36.2; 6.7 | 1.9; 233; 926 | 6.6; 22.5; 705 | 291 | 2 elections |
| `leader-crash` for 3 of 6 s | `114eb441` | 3 | 250 | 35.4; 6.3 | 1.8; 75; 1393 | 6.4; 31; 1327 | 272 | 360 aborts, 360 revoked, 1 elections |
| `leader-crash` for 3 of 6 s | 0.4.0 | 3 | 250 | 33.4; 6.5 | 1.9; 74; 1245 | 6.3; 52; 1180 | 272 | 393 aborts, 393 revoked, 1 elections |
| `site-loss` for 4 of 8 s | `114eb441` | 3 | 225 | 36.4; 7.6 | 1.7; 152; 1442 | 6.1; 150; 1573 | 338 | 2,652 aborts, 7,214 revoked, 13 elections |
| `site-loss` for 4 of 8 s | 0.4.0 | 3 | 225 | 33.6; 7.7 | 1.7; 152; 1229 | 5.9; 152; 1393 | 315 | 2,725 aborts, 6,897 revoked, 13 elections |
| `overload` from 1,200,000/s, 20 million accounts, 22 s | 0.4.0 | 3 | 1,298 | 16.4; 4.4 | 1622; inf; inf | 1671; inf; inf | 205 | 2,009,152 abandoned, 10,451,212 dropped, 24 aborts, 7,031,599 refusals |

| Fault | Version | Round | Confirmed/s during it | Rollbacks | Confirming again, ms | Normal after its end, ms | Others' p99 excess: before; during | Others' rollbacks |
|---|---|---|---|---|---|---|---|---|
| `reports`, slow merchant shard for 12 of 18 s | 0.4.0 | 1 | 247,083 | 771 | 1,087 | 3,500 | 319.5; 319.5 | 0 |
| `reports`, slow merchant shard for 12 of 18 s | 0.4.0 | 2 | 247,839 | 1,325 | 1,088 | 1,000 | 532.5; 327.7 | 0 |
| `reports`, slow merchant shard for 12 of 18 s | 0.4.0 | 3 | 248,764 | 225 | 1,085 | 1,000 | 446.5; 239.6 | 0 |
| `leader-crash` for 3 of 6 s | `114eb441` | 3 | 249,635 | 360 | 467 | 1,000 | 9.7; 10.6 | 7 |
| `leader-crash` for 3 of 6 s | 0.4.0 | 3 | 249,490 | 393 | 465 | 1,250 | 9.9; 12.4 | 5 |
| `site-loss` for 4 of 8 s | `114eb441` | 3 | 199,601 | 7,214 | 527 | inf | 9.5; 11.9 | 0 |
| `site-loss` for 4 of 8 s | 0.4.0 | 3 | 200,235 | 6,897 | 689 | inf | 9.0; 14.7 | 0 |
| `overload` from 1,200,000/s, 20 million accounts, 22 s | 0.4.0 | 3 | 1,504,312 | 0 | 149 | inf | 27.6; inf | 0 |

## CPU time by thread

This measurement failed. Its sample, from 7 to 14 s after the start of the command for 1,300,000/s, missed the measured interval: 20 to 23 cores were idle and no flush thread was busy, while that rate takes over 22 cores.
So only the sum can be compared with the [limits](where-the-time-goes.md) (workers 2.5 us, flushes 1.7, front end 0.7, log and transport 0.4, statements 0.3): 14.0 us is 2.5 times their 5.6.

## Targets

| Target | 0.4.0 | Status |
|---|---|---|
| 11 us near saturation | 13.8 to 14.1 us | Missed |
| 1,600,000/s for 120 s within a p99 excess of 25 ms | 1,326,000 to 1,532,000/s confirmed. The run of 50 s abandoned 14%. At 1,300,000/s, the p99 excess is 33 to 37 ms. | Missed |
| `reports` beside a slow shard: no rollback of the others, and their p99 within 250 ms of its earlier value | None, and no rise, in three runs | Met |
| `chain` through restarts and splits: all confirmed, no abort, no excess above 2 s | At most 770 and 705 ms | Met in one run each. A crash was not run. |
| Normal latency 3 s after an overload | Not within the remaining 9 s, although it confirmed 1,504,000/s during the overload | Missed |
| Nothing slower than `114eb441` | See below | Not shown |

Server CPU time is lower in every pair. These figures are worse, each in a single pair, so they may be noise:

- After `site-loss`, shards confirm again in 689 ms instead of 527, and the others' p99 excess is 14.7 ms instead of 11.9.
- With `leader-crash`, the p99 excess is 52 ms instead of 31 (the others': 12.4 instead of 10.6), and latency is normal after 1,250 ms instead of 1,000.
- The p99 excess of `transfers` is 10.5 ms instead of 9.3, and that of `limits` 89 instead of 85. The largest excess of `zipf` is 467 ms instead of 328.
- The clients of `chain`, `transfers` and the two faults use 0.1 to 0.3 us more.

These runs do not cover `92e2fe4`, `bench operations`, TLS, or the highest rate within 25 ms.

## The time to confirm again after a site's loss

The 689 and 527 ms above looked like a regression. Both programs then ran `site-loss` alternately at 10,000/s, on six cores with real-time priority and a memory file system. Neither is clearly faster.

| Program | ms, in ten runs |
|---|---|
| `114eb441` | 565, 569, 569, 612, 620, 622, 625, 647, 648, 786 |
| 0.4.0 | 567, 569, 570, 570, 594, 608, 630, 650, 685, 719 |
