# Measurements of 0.4.0 on one machine

**At 1,300,000 payments/s on a quiet host, the servers use 14.1 us per transaction, against 15.9 to 16.2 in `114eb441`. The targets of 11 us and of 1,600,000/s are missed, and a lost site's shards confirm again 145 ms later.**

[Where the time goes](where-the-time-goes.md#after-040) has the phases, and the runs on twenty servers.

## The release's runs

Two machines of 32 cores (AMD EPYC) each ran all five sites, the emulator and the generators, without TLS, and with each version's default build. The first had `4d30a1be` as 0.4.0, and the second `c9981f50`.
Every run passed its audit. Other tenants took up to 13 cores at times, so each row has its steal time, and only rows with little of it compare the code.
Latencies are in ms, and the excess is p50; p99; maximum. `inf` means that the quantile falls on requests without a confirmation. CPU time and bytes are per transaction.

### Against `114eb441`

On the first machine, the versions alternated. The three rates of `payments` shared a cluster with 40 million accounts. The other runs each had a new cluster with 4 million accounts, and unless stated 250,000/s for 4 s.
`merchant` and 1,300,000/s had a timeout of 5 s.

| Run | Version | Round | Confirmed, 1,000/s | CPU, us: servers; clients | Provisional p99 | Excess | Bytes between sites | Steal time, cores | Counts |
|---|---|---|---|---|---|---|---|---|---|
| `payments`, 250,000/s, 10 s | `114eb441` | 1 | 250 | 36.3; 6.5 | 3.0 | 5.6; 8.3; 287 | 259 | 0.0 |  |
| `payments`, 250,000/s, 10 s | `114eb441` | 2 | 250 | 38.9; 6.6 | 3.2 | 5.9; 8.8; 279 | 257 | 0.0 |  |
| `payments`, 250,000/s, 10 s | `114eb441` | 3 | 250 | 36.5; 6.3 | 3.0 | 5.7; 8.4; 229 | 258 | 0.0 |  |
| `payments`, 250,000/s, 10 s | 0.4.0 | 1 | 250 | 33.4; 6.5 | 3.1 | 5.6; 8.6; 295 | 256 | 0.0 |  |
| `payments`, 250,000/s, 10 s | 0.4.0 | 2 | 250 | 35.3; 6.4 | 4.7 | 7.1; 12.3; 406 | 251 | 0.7 |  |
| `payments`, 250,000/s, 10 s | 0.4.0 | 3 | 250 | 31.7; 6.3 | 3.0 | 5.2; 8.0; 266 | 257 | 0.0 |  |
| `payments`, 1,000,000/s, 10 s | `114eb441` | 1 | 987 | 17.1; 2.6 | 23.8 | 18.4; 287; 1196 | 212 | 0.3 |  |
| `payments`, 1,000,000/s, 10 s | `114eb441` | 2 | 999 | 17.0; 2.6 | 10.6 | 13.1; 22.8; 307 | 209 | 0.0 |  |
| `payments`, 1,000,000/s, 10 s | `114eb441` | 3 | 1,000 | 16.5; 2.5 | 9.2 | 11.9; 20.2; 324 | 210 | 0.0 |  |
| `payments`, 1,000,000/s, 10 s | 0.4.0 | 1 | 999 | 15.1; 2.6 | 9.2 | 10.6; 19.7; 332 | 211 | 0.0 |  |
| `payments`, 1,000,000/s, 10 s | 0.4.0 | 2 | 999 | 15.9; 2.8 | 24.3 | 22.8; 52; 340 | 207 | 3.7 |  |
| `payments`, 1,000,000/s, 10 s | 0.4.0 | 3 | 999 | 16.1; 2.7 | 233 | 47.6; 328; 1556 | 205 | 8.7 | 112,997 refusals |
| `payments`, 1,300,000/s, 12 s | `114eb441` | 1 | 1,301 | 16.2; 3.4 | 23.6 | 25.1; 51; 356 | 203 | 0.2 | 1,118 refusals |
| `payments`, 1,300,000/s, 12 s | `114eb441` | 2 | 1,298 | 15.9; 3.5 | 17.4 | 22.0; 39.9; 352 | 204 | 0.1 |  |
| `payments`, 1,300,000/s, 12 s | `114eb441` | 3 | 1,299 | 16.0; 3.5 | 20.5 | 23.0; 46.1; 365 | 203 | 0.0 |  |
| `payments`, 1,300,000/s, 12 s | 0.4.0 | 1 | 1,299 | 14.1; 3.3 | 14.3 | 17.9; 31.2; 393 | 204 | 0.1 |  |
| `payments`, 1,300,000/s, 12 s | 0.4.0 | 2 | 1,173 | 17.7; 3.9 | inf | 315; inf; inf | 204 | 4.9 | 698,017 abandoned, 66 unknown, 2,299,077 refusals, 65 revoked |
| `payments`, 1,300,000/s, 12 s | 0.4.0 | 3 | 1,167 | 17.8; 3.8 | inf | 418; inf; inf | 204 | 5.9 | 747,772 abandoned, 2,445 unknown, 2,608,178 refusals, 1,636 revoked |
| `leader-crash` for 3 of 11 s | `114eb441` | 1 | 250 | 37.3; 6.5 | 56 | 6.7; 16.6; 1098 | 273 | 0.0 | 350 aborts, 350 revoked, 1 elections |
| `leader-crash` for 3 of 11 s | `114eb441` | 2 | 250 | 35.9; 6.3 | 51 | 6.5; 17.2; 1163 | 272 | 0.0 | 406 aborts, 406 revoked, 1 elections |
| `leader-crash` for 3 of 11 s | `114eb441` | 3 | 250 | 38.5; 6.6 | 44.5 | 6.8; 17.7; 1229 | 274 | 0.0 | 367 aborts, 367 revoked, 1 elections |
| `leader-crash` for 3 of 11 s | 0.4.0 | 1 | 250 | 32.8; 6.3 | 63 | 6.5; 15.7; 1262 | 270 | 0.0 | 372 aborts, 373 revoked, 1 elections |
| `leader-crash` for 3 of 11 s | 0.4.0 | 2 | 250 | 36.5; 6.6 | 74 | 7.6; 17.9; 1343 | 267 | 0.6 | 401 aborts, 416 revoked, 1 elections |
| `leader-crash` for 3 of 11 s | 0.4.0 | 3 | 250 | 35.1; 5.5 | 67 | 10.5; 26.1; 1081 | 259 | 3.5 | 391 aborts, 391 revoked, 1 elections |
| `site-loss` for 4 of 10 s | `114eb441` | 1 | 230 | 36.0; 6.9 | 158 | 10.6; 141; 1475 | 347 | 6.2 | 2,647 aborts, 7,192 revoked, 13 elections |
| `site-loss` for 4 of 10 s | `114eb441` | 2 | 230 | 35.8; 7.2 | 152 | 5.8; 135; 1540 | 359 | 0.0 | 2,669 aborts, 7,195 revoked, 13 elections |
| `site-loss` for 4 of 10 s | `114eb441` | 3 | 230 | 35.0; 7.2 | 152 | 5.8; 135; 1458 | 341 | 0.0 | 2,715 aborts, 7,236 revoked, 13 elections |
| `site-loss` for 4 of 10 s | 0.4.0 | 1 | 230 | 30.5; 7.2 | 152 | 5.6; 135; 1458 | 301 | 0.0 | 2,782 aborts, 7,434 revoked, 13 elections |
| `site-loss` for 4 of 10 s | 0.4.0 | 2 | 230 | 34.4; 7.4 | 152 | 6.5; 137; 1458 | 299 | 0.4 | 2,656 aborts, 7,203 revoked, 13 elections |
| `site-loss` for 4 of 10 s | 0.4.0 | 3 | 230 | 34.7; 7.2 | 152 | 7.2; 139; 1589 | 295 | 0.8 | 2,783 aborts, 7,319 revoked, 13 elections |
| `opaque` | `114eb441` | 1 | 250 | 33.7; 6.0 | 13.8 | 12.7; 38.4; 299 | 311 | 10.0 |  |
| `opaque` | `114eb441` | 2 | 250 | 35.3; 6.3 | 3.2 | 5.7; 9.3; 295 | 329 | 0.0 |  |
| `opaque` | 0.4.0 | 1 | 250 | 32.0; 6.3 | 3.0 | 5.6; 9.1; 274 | 327 | 0.0 |  |
| `opaque` | 0.4.0 | 2 | 250 | 34.3; 6.6 | 5.1 | 7.2; 13.2; 307 | 322 | 1.0 |  |
| `limits` | `114eb441` | 1 | 262 | 38.6; 6.4 | 240 | 26.4; 118; 1606 | 288 | 12.7 |  |
| `limits` | `114eb441` | 2 | 263 | 43.6; 7.5 | 236 | 22.0; 111; 1311 | 292 | 10.9 |  |
| `limits` | 0.4.0 | 1 | 265 | 36.8; 7.3 | 225 | 7.1; 85; 1622 | 314 | 0.0 |  |
| `limits` | 0.4.0 | 2 | 266 | 42.6; 7.2 | 227 | 9.6; 91; 1688 | 308 | 1.9 |  |
| `zipf` | `114eb441` | 1 | 249 | 41.5; 5.4 | 201 | 25.6; 236; 356 | 390 | 11.4 |  |
| `zipf` | `114eb441` | 2 | 251 | 50; 6.8 | 195 | 14.6; 221; 352 | 403 | 1.9 |  |
| `zipf` | 0.4.0 | 1 | 250 | 39.5; 6.4 | 193 | 8.0; 215; 426 | 414 | 0.0 |  |
| `zipf` | 0.4.0 | 2 | 250 | 43.3; 6.6 | 193 | 9.3; 215; 459 | 412 | 0.5 |  |
| `reports` | `114eb441` | 1 | 250 | 37.6; 5.8 | 15.5 | 16.3; 487; 2294 | 272 | 11.1 |  |
| `reports` | `114eb441` | 2 | 245 | 45.7; 6.3 | 35.8 | 22.8; 1262; 2327 | 344 | 9.1 |  |
| `reports` | 0.4.0 | 1 | 249 | 33.5; 6.6 | 3.3 | 5.7; 455; 2015 | 280 | 0.0 |  |
| `reports` | 0.4.0 | 2 | 251 | 38.2; 6.9 | 4.7 | 7.4; 459; 1999 | 285 | 0.6 |  |
| `chain` | `114eb441` | 1 | 250 | 37.7; 5.7 | 248 | 19.2; 53; 274 | 276 | 12.0 |  |
| `chain` | `114eb441` | 2 | 251 | 44.3; 6.8 | 242 | 13.1; 51; 274 | 283 | 6.8 |  |
| `chain` | 0.4.0 | 1 | 250 | 34.2; 6.5 | 231 | 6.1; 21.0; 240 | 297 | 0.0 |  |
| `chain` | 0.4.0 | 2 | 250 | 37.1; 6.9 | 233 | 7.4; 23.8; 299 | 291 | 0.3 |  |
| `transfers` | `114eb441` | 1 | 250 | 39.7; 6.2 | 8.6 | 11.0; 22.0; 38.9 | 350 | 6.0 |  |
| `transfers` | `114eb441` | 2 | 251 | 42.9; 6.4 | 11.4 | 8.3; 33.8; 60 | 351 | 1.9 |  |
| `transfers` | 0.4.0 | 1 | 250 | 35.9; 6.4 | 3.5 | 6.5; 9.9; 16.6 | 357 | 0.0 |  |
| `transfers` | 0.4.0 | 2 | 250 | 37.1; 5.8 | 6.3 | 9.3; 16.6; 25.1 | 352 | 1.7 |  |
| `local-reads` | `114eb441` | 1 | 250 | 38.1; 7.0 | 5.6 | 7.4; 14.2; 311 | 244 | 2.4 |  |
| `local-reads` | `114eb441` | 2 | 250 | 43.7; 7.3 | 11.0 | 10.5; 27.1; 377 | 237 | 5.7 |  |
| `local-reads` | 0.4.0 | 1 | 250 | 34.1; 6.6 | 3.6 | 5.6; 9.7; 328 | 246 | 0.0 |  |
| `local-reads` | 0.4.0 | 2 | 250 | 36.3; 6.5 | 7.0 | 6.5; 15.9; 356 | 245 | 1.3 |  |
| `fees` | `114eb441` | 1 | 251 | 39.4; 6.5 | 9.1 | 11.0; 203; 1114 | 301 | 6.8 |  |
| `fees` | `114eb441` | 2 | 250 | 43.7; 7.2 | 6.3 | 7.4; 201; 770 | 311 | 1.0 |  |
| `fees` | 0.4.0 | 1 | 250 | 34.7; 6.8 | 3.7 | 6.3; 160; 606 | 308 | 0.0 |  |
| `fees` | 0.4.0 | 2 | 250 | 36.8; 6.7 | 5.3 | 7.5; 274; 647 | 310 | 0.5 |  |
| `merchant`, 300,000/s, 5 s | `114eb441` | 1 | 203 | 39.9; 7.9 | inf | 59; inf; inf | 404 | 5.1 | 399,102 abandoned, 478,564 refusals |
| `merchant`, 300,000/s, 5 s | `114eb441` | 2 | 219 | 41.0; 8.1 | inf | 79; inf; inf | 406 | 1.3 | 392,913 abandoned, 450,017 refusals |
| `merchant`, 300,000/s, 5 s | 0.4.0 | 1 | 273 | 27.9; 5.9 | 1704 | 32.0; 1720; 3408 | 410 | 0.0 | 254,981 refusals |
| `merchant`, 300,000/s, 5 s | 0.4.0 | 2 | 240 | 34.4; 7.1 | inf | 109; inf; inf | 389 | 0.6 | 69,765 abandoned, 519,758 refusals |

| Fault | Version | Confirming again, ms | Normal after its end, ms | Others' p99 excess during it | Others' rollbacks |
|---|---|---|---|---|---|
| `leader-crash` | `114eb441` | 471; 466; 465 | 2,584; 2,334; 2,334 | 11.5; 10.8; 11.8 | 4; 3; 6 |
| | 0.4.0 | 470; 463; 471 | 2,584; 2,584; 2,584 | 12.4; 13.2; 24.1 | 6; 9; 6 |
| `site-loss` | `114eb441` | 525; 517; 526 | Not within 1 s | 22.3; 12.7; 14.3 | 3; 3; 0 |
| | 0.4.0 | **671; 655; 681** | Not within 1 s | 13.6; 19.2; 16.6 | 0; 0; 0 |

`bench operations --duration 0.2` ran twice for each version. Over its 104 cases, the geometric mean of 0.4.0 relative to `114eb441` is 0.89 for the provisional latency, 0.99 for the confirmation, 0.87 for server CPU time,
0.88 for client CPU time and 1.05 for throughput. Five cases had over 15% more server CPU time in both runs, in us: a unary look-up (78 to 92), a `get` and a `put` of 100 bytes on the stream (3.4 to 5.9, and 7.0 to 13.4),
and unary `put`s of 1 MiB (one: 7,905 to 9,914; seven: 52,525 to 85,748). One longer pair on the second machine did not repeat that for the cases of 100 bytes (12.4 to 10.9; 19.1 to 18.2) or the seven `put`s (70,739 to 66,725).
There, stamped `put`s, appends and deletes of 100 bytes took 35 to 37 us instead of 19 to 21, which the first two pairs had not shown. So single cases are too noisy to call.

**Slower than `114eb441`:**

- **A lost site's shards confirm again about 145 ms later,** in all three pairs, and in [the earlier one](#all-runs). That is one round trip between the two remaining copies. The largest excess is the same.
  The cause was not traced. At 10,000/s, [the versions did not differ](#the-time-to-confirm-again-after-a-sites-loss), which led to the wrong guess that the first pair was noise.
- With `leader-crash`, the provisional p99 of the run is 63 to 74 ms instead of 45 to 56, and the others' p99 excess about 1 ms higher in the quiet runs.
- The largest excess of `zipf` is 426 and 459 ms instead of 356 and 352, as in the earlier pair. Its p99 is not higher.

### Against the first version

The three versions alternated on the second machine, with `payments` on 4 million accounts: 4 s at 250,000/s, and 6 s at 1,300,000/s with a timeout of 5 s. The latencies of `92e2fe4` were lost, because its results have another format.

| Offered | Version | Confirmed, 1,000/s | Server CPU, us | Excess p99 | Bytes between sites | Abandoned |
|---|---|---|---|---|---|---|
| 250,000/s | `92e2fe4` | 250; 250; 250 | 58.7; 55.5; 55.4 | | 505 | 0 |
| | 0.4.0 | 250; 250; 250 | 33.5; 32.0; 33.8 | 11.1; 8.6; 9.2 | 248 to 250 | 0 |
| 1,300,000/s | `92e2fe4` | 405; 431; 449 | 36.7; 33.1; 32.3 | | 501 to 506 | Over 830,000, beside more unknown and dropped |
| | `114eb441` | 1,296; 1,288; 1,297 | 16.7; 17.1; 16.7 | 126; 680; 188 | 195 to 196 | 0; 106; 0 |
| | 0.4.0 | 1,244; 1,296; 1,300 | 19.0; 15.6; 15.3 | 1,327; 98; 95 | 196 | 65; 0; 0 |

The first of 0.4.0's runs at 1,300,000/s had 1.1 cores of steal time. The other runs of these two versions had at most 0.1.

### Overload

`--fault overload` on the first machine, with 4 million accounts: 2.5 times the base rate for 10 s. Each base rate is near the highest with a p99 excess of 25 ms. **No run had an unknown outcome.**
The surplus was refused, or dropped by generators that had reached their bound. The sites' shares of confirmed arrivals differed by at most 4 percentage points. Single shards were not compared.

| Base rate | Steal time, cores | Confirmed per second in the overload | Normal after, as reported | Highest p99 excess of each second: the four before; the nine from 1 s after its end |
|---|---|---|---|---|
| `payments`, 1,000,000/s | 4.3 | 1,179,000 | **Never** | 139 111 88 231; 118 90 100 103 108 114 504 442 598 |
| | 5.5 | 1,153,000 | **8.0 s** | 109 129 95 112; 455 721 1,212 2,523 2,163 1,278 811 115 117 |
| | 2.4 | 1,292,000 | **7.5 s** | 74 78 84 77; 90 87 90 84 190 520 397 106 101 |
| `transfers`, 700,000/s | 4.0 | 820,000 | 1.0 s | 27 37 61 60; 50 55 37 32 38 53 49 54 61 |
| | 3.7 | 818,000 | 1.0 s | 43 42 51 39; 49 62 55 35 34 48 49 30 33 |
| | 1.7 | 925,000 | 0.75 s | 27 20 38 32; 44 48 26 31 27 25 29 35 31 |
| `merchant`, 180,000/s | 0.2 | 262,000 | 0.5 s | 11 11 10 11; 13 11 11 17 15 10 13 14 11 |
| | 0.1 | 277,000 | **5.0 s** | 12 10 11 12; 15 9 20 30 10 11 14 12 11 |
| | 0.0 | 304,000 | 0.75 s | 10 10 10 13; 11 11 14 11 11 10 10 11 11 |

All nine confirmed more than their base rate. A stricter reference is the throughput just above saturation, from one run each: 1,271,000/s of 1,600,000 `payments` and 898,000 of 1,100,000 `transfers`, both with 3.3 cores of steal time,
and 256,000 of 300,000 for `merchant`. The worst overloads kept 91%, 91% and 102% of that, and the first two had more steal time than their references. No run offered 2.5 times those rates.

**Why `transfers` had been reported as never normal again.** The cause is [the host's disk](disk-contention.md#3-the-disk-slows-down-by-itself), and the criterion charges it to the fault, since it takes the last slow 250 ms of the run.
A control at 700,000/s **without a fault** had a p99 of 20 to 35 ms for 18 s. Then it rose to 446 ms and to 4 s, and 81,607 requests were abandoned, mostly after `store_backlog`. Just then, a separate process that synced 4 KiB every 50 ms went from at most 7 ms
to 41 to 78 ms. In the first and third run of `payments`, latency was back at its earlier level after 1 s, and the late peaks coincide with that probe's 35 to 52 ms. The second run was slow for 8 s, with the most steal time and a probe
of up to 42 ms, so it cannot be attributed. The 5 s of `merchant` are one interval of 30 ms. The criterion was not changed.

### Hot accounts and changes of membership

Three runs each on the second machine, at 250,000/s. `chain` and `reports` had 4 million accounts, and at most 0.1 cores of steal time.

| Run | Unconfirmed | Excess p99 | Largest excess | Failed sends |
|---|---|---|---|---|
| `chain`, all five nodes restart in turn, within 20 of 40 s | 0 | 252; 266; 266 | 893; 918; 1,524 | None |
| `chain`, one merchant's shard is halved and another merchant gets its own, 12 s | 0 | 23; 24; 23 | 811; 852; 811 | None |
| `chain`, `leader-crash` of a merchant's shard for 5 of 15 s | 0 | 79; 80; 80 | 1,245; 1,442; 1,262 | About 3,500 `leader_changed` and 160 `dependency_lost`; **21; 22; 27 `vote_timeout`** |

After that crash, latency was reported as normal after 6.4 s in one run, and not within the remaining 5 s in two, in which the crashed node returns. The aborted sends were resent and confirmed. Their votes were not traced.

| `reports`, a merchant's `slow-shard` for 20 of 35 s | 1 | 2 | 3 |
|---|---|---|---|
| Others' p99 excess: before; during | 410; 324 | 352; 311 | 246; 217 |
| Others' rollbacks | 0 | 0 | 0 |
| All rollbacks | 37,834 | 8,346 | 4 |
| Unknown outcomes | 0 | 11 | 65 |
| Normal after its end, s | 2.0 | 9.75 | Not within 10 |

The fault lasts as long as a request's timeout, which is the likely cause of the unknown outcomes. The earlier runs had a fault of 12 s, and none.

| `benchmark_membership.py grow --duration 215`: seconds; median and highest p99 excess of 250 ms | 1 | 2 | 3 |
|---|---|---|---|
| Grow | 29; 41; 389 | 30; 72; 983 | 30; 23; 369 |
| Split | 81; 65; **1,040** | 66; 82; 598 | 79; 62; 819 |
| Shrink | 61; 34; 287 | 65; 41; 623 | 65; 51; **inf** |
| Unknown; abandoned | 0; 0 | 0; 0 | 0; **774,023** |

A site's nodes differed by at most one leader, and the controller settled. **The third run failed:** the nodes refused 800,860 sends with `log_sync_delay` while they shrank. All ten share one disk, which then also takes the snapshots,
and a traced run on that machine had syncs of 290 ms without any move. No probe ran beside this one, so the host's share is not known.

### The release's targets

| Target | Result | What stands in the way |
|---|---|---|
| 11 us near saturation | Missed: 14.1 us | The workers alone take [11.3 us at 1,000,000/s](where-the-time-goes.md#after-040) |
| 1,600,000/s for 120 s within a p99 excess of 25 ms | Missed: 1,000,000/s has 20 ms for 10 s, and 1,300,000/s has 31 | CPU time saturates the machine near 1,500,000/s. In runs of 30 s, the host's disk stalled even at 1,000,000/s. So 120 s were not tried. |
| Nothing slower than `114eb441` | Missed | See [above](#against-114eb441) |
| Twenty servers | Both missed | See [their runs](where-the-time-goes.md#the-two-targets-of-twenty-servers) |
| `reports` beside a slow shard | Met | |
| `chain` through restarts, a crash and splits | Met, except for up to 27 `vote_timeout` aborts at the crash | Not traced |
| `grow` without an unknown outcome, or a p99 excess above 1 s | The first is met, and the second missed in two of three runs | The split of all shards; slow syncs |
| Overload: 95% of the throughput, certain refusals, normal after 3 s | Met against the base rate, and 91% against saturation. Refusals were certain. Recovery is met by `transfers`, and missed by `payments` and once by `merchant`. | The host's disk and steal time; one run is unexplained |

Not run again: TigerBeetle, forty servers, 2,000 connections, the deep shard and the memory budget.

## Earlier runs, of `70814961`

### Method

Commit `70814961` (0.4.0 below) alternated with `114eb441` in three rounds on 32 quiet cores (AMD EPYC), which ran all five sites, the emulator and the generators, without TLS. Both had their default build.
Each round loaded 40 million accounts into a new cluster, and ran `tideline bench payments` on it at three rising rates. The other runs each had a new cluster and, unless stated, 4 million accounts,
250,000/s and 5 s. `merchant` and the two higher rates had a timeout of 5 s. Every run passed its audit.

The host was not equally quiet. The virtual CPUs waited for it for 164, 138 and 68 s in the rounds of `114eb441`, and for 84, 46 and 2 s in the longer rounds of 0.4.0. That favours 0.4.0, most of all near
saturation. The fairest pair is round 3 of `114eb441` with rounds 1 and 2 of 0.4.0: 16.0 against 14.0 and 14.1 us.

### All runs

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

### CPU time by thread

This measurement failed. Its sample, from 7 to 14 s after the start of the command for 1,300,000/s, missed the measured interval: 20 to 23 cores were idle and no flush thread was busy, while that rate takes over 22 cores.
So only the sum can be compared with the [limits](where-the-time-goes.md) (workers 2.5 us, flushes 1.7, front end 0.7, log and transport 0.4, statements 0.3): 14.0 us is 2.5 times their 5.6.

### Targets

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

### The time to confirm again after a site's loss

The 689 and 527 ms above looked like a regression, and [later pairs](#against-114eb441) confirmed it at 250,000/s. Before those, both programs ran `site-loss` alternately at 10,000/s, on six cores with real-time priority and a memory file system. Neither is clearly faster.

| Program | ms, in ten runs |
|---|---|
| `114eb441` | 565, 569, 569, 612, 620, 622, 625, 647, 648, 786 |
| 0.4.0 | 567, 569, 570, 570, 594, 608, 630, 650, 685, 719 |
