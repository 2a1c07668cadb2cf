# Measurements until 0.2.0

The complete tables behind the summaries of [the manual](../../docs/performance/results.md).

## Results of 0.2.0

Three runs each of `tideline bench payments --rate 250000 --fault site-loss --fault-duration 10 --duration 20`, alternating with `2334fa5`, on one virtual machine
with 32 AMD EPYC cores and 40 million accounts. The code was that of `90606a9`. Every run passed its audit and abandoned nothing.

| Figure | `2334fa5` | 0.2.0 |
|---|---|---|
| p99 excess before the fault, on the shards that it does not touch, ms | 8.2 to 10.5 | 36.4 |
| The lost site's shards confirm again after, ms | 1,053 to 1,078 | 1,095 to 1,130 |
| Without the fault (`--duration 15`): p99 excess of all shards, ms | 8.7 to 9.2 | 68.6 |
| The same: provisional p99, ms | 3.0 to 3.1 | 3.1 to 3.4 |
| The same: server CPU per transaction, µs | 33.0 to 34.2 | 38.7 to 40.7 |

About 3% of the transactions are rejected. A rejected transfer's final answer needs the payee's shard, which may have its request id, and the
bound does not allow for that.

## Results

These figures precede releases `2334fa5` and 0.2.0, and were not measured again on them.
All five sites, the emulator and the clients shared one virtual machine with 32 AMD EPYC cores, 125 GB and one disk. Each site
had five cores. Unless stated, a figure is from **one run** of the code of `f7a59de` at 250,000/s with 40 million accounts and default settings, and
times are in ms. Every run passed its audit. The hosts had other tenants, who can double a p99: † marks the runs that lost 0.4 cores or
more to them. `scripts/run_benchmarks.py 'fault/*'` repeats a section; the headings name its cases.

### Payments

Cases `long/*` and `capacity`. The targets at 250,000/s are a provisional p99 within 10 ms, a p99 excess within 15 ms, a p99.9 excess within
100 ms, and 48 GB for all nodes. The target for the capacity is 1,000,000/s.

| Offered per second | Confirmed per second: mean, worst second | Provisional p50, p99 | Excess p50, p99, p99.9 | CPU, µs each: servers, emulator, clients | Memory of all nodes |
|---|---|---|---|---|---|
| 250,000 for 300 s, worst of three runs | 250,022, 248,513 | 2.1, 3.2 | 6.5, 9.6, 80 | 36, 1.7, 5.3 | 18.8 GB |
| With random ids, worst of three runs | 249,964, 248,350 | 2.1, 3.2 | 6.4, 9.5, 80 | 36, 1.7, 5.2 | 18.9 GB |
| 1,000,000 for 210 s, which fill the disk, best of four runs † | 965,426, 523,685 | 4.4, infinite | 26, **infinite (miss)** | 21, 0.6, 2.8 | 23.4 GB |
| The worst of the other three, whose host had a slower disk | 820,697, 319,156 | 4.1, infinite | 59, **infinite (miss)** | 21, 0.6, 2.9 | 23.8 GB |

**The capacity is about 1,000,000/s in trials of 10 s, but no run of 210 s kept that rate within 25 ms.** Three searches with `--find-capacity` gave:

| Capacity per second | Provisional p99 | Excess p50, p99 | CPU, µs each: servers, emulator, clients | p99 excess at 1,000,000/s |
|---|---|---|---|---|
| **957,885 (miss)**, on the host with the slower disk | 6.0 | 9.2, 16.1 | 18, 0.6, 2.4 | 62, then infinite |
| 999,860 | 5.8 | 9.9, 16.4 | 17, 0.5, 2.4 | 16.4 |
| 1,105,683 | 8.0 | 10.5, 21.2 | 17, 0.5, 3.6 | 22.3 |

- The long runs miss because of the shared disk. The five nodes write 600 to 900 MB/s to it, and it falls to about 400 MB/s for 10 s or more: every 40 s on
  some hosts, and after about three minutes on others. The nodes then refuse the excess. The journal has the designs that were tried.
- In the six runs at 250,000/s, no second confirmed less than 99% of the rate. The worst second's p99 excess was 11 to 16 ms with UUIDv7 ids, and 15 to 50 with random ones.
- No run of the first table had an election.

With `--tls`, the excess at 250,000/s is 7.0, 10.8 and 81 (case `workload/tls`). Loading the accounts takes 13 to 15 s. A transaction writes
670 to 760 bytes to the disk and sends 270 to 350 over the WAN. An idle cluster used 0.19 and 0.40 cores on two hosts (case `idle`).

Three alternations with `v0.1.0` †, at 500,000/s with 10 million accounts for 10 s. Each run lost 2 to 4 cores.

| Commit | Excess p50 | Excess p99 | Refusals | CPU, µs each: servers; clients |
|---|---|---|---|---|
| `v0.1.0` | 193, 128, 156 | 1,311, 803, 1,262 | 1.4 to 2.8 million | 35-36; 8.9-9.6 |
| `f7a59de` | 16, 14, 13 | 36, 30, 27 | 0 | 29; 4.1-4.2 |

### History larger than memory

Case `history` gives each node 1 GiB, and fills it with over ten times as much in tables, from 4 million accounts. It then offers 250,000/s for
20 s, twice with the tables in the page cache, and twice while it evicts them every second, so that statements read from the disk.

| Tables † | Confirmed per second | Excess p50, p99, p99.9 | Deposits: provisional p99; excess p50; excess p99 | Statements: provisional p50 |
|---|---|---|---|---|
| Cached | 250,062 and 250,103 | 6.4, 12.3, 139 | 3.1; 6.1; 8.6 to 9.2 | 2.8 |
| Evicted | 249,796 and 249,906 | 6.8, 17.7, 139 | 3.2; 6.5; 11.9 to 14.0 | 4.2 to 4.6 |

The excess is that of the worse run, and nothing was refused. Each node held 12,014 MiB of tables, peaked at 830 MiB of memory, and was healthy again 1.7 s after a
restart from `kill -9`. The p99.9 misses 100 ms because reads of so few accounts meet more locks.

A statement reads about six pages, and none from runs older than its entries. No transaction waits for these reads. But those of all five nodes slow the shared
disk's syncs, which adds **0.4 ms to the others' median and 3 to 5 ms to their p99**. On a heavily contended host they can saturate it.
The journal has the designs that were tried.

### Other workloads

Cases `workload/*`, 15 s each.

| Workload | Provisional p99 | Excess p50, p99 | Target for the p99 excess |
|---|---|---|---|
| `merchant`, 100,000/s | 2.8 | 6.7, 9.6 | 25, with no aborts: met |
| `chain` | 234 | 7.0, 22 | 100: met, also by the merchant credits, with 24. A payer on another node of the merchant's site would wait one more round trip. |
| `fees` | 3.5 | 7.2, 115 | 250: met. Reads of a fee account have 332. |
| `zipf` | 182 | 8.1, 207 | 250: met |
| `transfers` | 3.1 | 7.3, 9.9 | |
| `interactive`, 20,000/s, 976,000 accounts | 11,403 | 156, 11,272 | None. 0.5% did not finish: the hottest account gets seven times the commits that a key admits. All finish at 1,500/s. |

### Through faults

Cases `fault/*`. The others touch no faulty shard. The targets are a rise of their p99 excess by at most 5 ms and
at most 100 of them rolled back (25 ms in all and 300 for `leader-cutoff` and `site-loss`), and normal latency within 5 s. These runs
meet them. One 250 ms above the bound restarts the last measure, so a later peak of the disk or the emulator can fail it.

| Fault | Confirms again after | Normal after its end | Others' p99 excess: before, during | Others rolled back | All rollbacks | Elections |
|---|---|---|---|---|---|---|
| `slow-shard` | 1,087 | 1,000 | 11.4, 12.0 | 0 | 0 | 0 |
| The same, merchant shard | 1,087 | 1,250 | 10.9, 10.9 | 0 | 0 | 0 |
| `leader-crash` | 990 | 3,000 | 11.8, 12.0 | 6 | 408 | 1 |
| The same, merchant shard | 988 | 3,250 | 10.5, 11.1 | 3 | 2,778 | 1 |
| The same, with `chain` | 990 | 2,750 | 22.5, 23.6 | 0 | 389 | 1 |
| `leader-cutoff` | 989 | 2,750 | 11.1, 11.6 | 42 | 3,751 | 1 |
| The same, merchant shard | 992 | 2,250 | 11.1, 11.3 | 47 | 7,841 | 1 |
| `site-loss` | 1,063 | 3,500 | 10.0, 9.9 | 0 | 10,886 | 13 |
| `packet-loss`, which has no target | 183 | 0 | 9.5, 17.2 | 0 | 0 | 0 |

`overload` offers 2,500,000/s for 10 s, from a base of 1,000,000/s. Three runs, two of them †, confirmed 1,295,000 to 1,466,000/s in it, with no rollback or election, in
at most 21.8 GB. They refused the rest after 6 to 12 ms (p50) and 60 to 70 ms (p99, which includes a resend). The admitted transactions had an excess of 62 to 76 ms (p50) and 287 to 315 (p99).
**Five of six runs missed normal latency within 5 s**, with 6.25 to over 10 s: that base rate leaves no capacity for the flushes that fell behind. Three runs † from a base of
750,000/s were normal after 0.25, 0.25 and 5.0 s.

![Latency, throughput and rollbacks through each fault](faults.svg)

The plots are of other runs, on a contended host. The fault is shaded. An infinite latency is drawn at the top.

### Cost of operations

From `tideline bench operations --duration 0.5` and `python/benchmarks/operations.py`, which have many more rows. No request failed. The floor is 70 ms.
The journal compares the large operations with their rooflines, which most exceed ten times or more.

| Operation | Provisional | Confirmed | Server CPU, µs: stream | Unary | Client CPU, µs: C++ | Python |
|---|---|---|---|---|---|---|
| `get`, 100 B | 0.8 | 75 | 23 | 148 | 3.9 | 72 |
| `put`, 100 B | 0.8 | 75 | 34 | 148 | 4.5 | 55 |
| `add` | 0.7 | 74 | 25 | 194 | 3.9 | 58 |
| Transfer between two regions | 0.8 | 76 | 85 | 281 | 4.8 | 97 |
| `scan`, 20 rows | 1.1 | 76 | 90 | 217 | 10 | 139 |
| `scan`, 1,000 rows | 1.7 | 76 | 1,709 | 2,504 | 297 | 2,411 |
| `put`, 64 KiB | 1.2 | 76 | 2,417 | 1,669 | 188 | 408 |
| `get`, 1 MiB | 2.6 | 77 | 6,407 | 4,730 | 1,383 | 1,873 |
| `put`, 1 MiB | 3.5 | 81 | 17,160 | 16,791 | 2,015 | 2,041 |
| Payout to 5,000 accounts | 6.3 | 84 | 29,554 | 28,399 | 1,477 | 12,573 |

### Sizing 6 TB

The store's benchmark gives 87 bytes of tables per
transaction and copy after compactions, request id included, filters of 5 to 6% of a leader's tables, and 107 bytes per cached
item. The rest is extrapolation, and less compressible history entries take more.

| Quantity | For 6 TB per copy |
|---|---|
| Transactions stored | 69 billion |
| Tables of three copies | 18 TB, or 0.9 TB on each of 20 machines, plus free space for compaction |
| Memory for all filters | 300 to 360 GB, or 15 to 18 GB per machine. With less, a look-up reads a page of each run that has none. |
| Row cache for 40 million accounts with two balances | 9 GB in all |
| Growth per day at a constant 250,000/s | 1.9 TB per copy, 5.6 TB in all |
| Growth per day at a mean of 25,000/s | 0.19 TB per copy, which reaches 6 TB in 32 days |

## Scaling

Five machines sustain up to 898,000 `payments` a second, ten 1,099,000 and twenty 1,599,000, which is 45% of linear scaling. Forty, measured only
on the earlier commit 9b84e11, sustain 2,497,000, which is 35% of linear on that commit. Both miss the target of 80%, and no trial on
this page has a p99 excess within 25 ms. Figures are of commit 9af3a4b unless they name another. **All figures for 40 servers are of 9b84e11.**

### Hardware and method

- Servers are virtual machines with 8 AMD EPYC cores and 32 GiB. Their hosts are shared: a server typically lost 0.1 to 1 core
  to steal time, and 2.4 at worst (4.0 among the 40), and speeds differ by up to a factor of two. An fsync takes under 1 ms.
- The network has the round trips of `tideline sample-config`, with no emulator and no TLS. It consists of tunnels
  that run on the machines' own cores.
- Each server adds 4 shards and 1,000,000 accounts, and has the default threads, a `memory_budget` of 12 GiB and
  `max_datagram_bytes = 8900`.
- Each site has a generator machine, with 4 cores for five servers and 8 for more; 40 servers have up to two per site. There is one
  generator process for each server, or two in the throughput trials of five servers.
- A trial is 3 s of warm-up and **10 s** of measurement, with the commands of
  benchmarks, so it includes flushes but little compaction, and says nothing about
  longer runs. Every trial on this page passed its audit.

What the test network carries among 40 machines, measured with plain UDP and no server running:

| Traffic that each machine sends | Delivered | One-way delay above the minimum, p99: median machine / worst machine |
|---|---|---|
| 1,000 datagrams/s of 100 B, to all at other sites | all | 2 / 7 ms |
| 100 MB/s, to all at other sites | all | 16 / 32 ms |
| 40 MB/s, to one peer | all on 34 links, 32.5 to 39.8 MB/s on six | 4 / 65 ms |

Total bandwidth is no limit: 2,500,000 payments/s need 20 MB/s of each machine. The network limits a single link, from about 30 MB/s, and the
tail latency, because a transaction crosses it four to seven times. At 40 servers the busiest machine also uses about two cores more than
the busiest server process, for the tunnels and the kernel.

### Throughput

Five servers miss the 25 ms of *capacity* even at 313,000/s, with 76 and 174 ms in two trials, so these tables use a weaker criterion. A rate is
*sustained* if 99% of it is confirmed and the p99 excess is within 500 ms. A p99 of "refused" means that over 1% of the arrivals were never
confirmed. The busiest machine includes its tunnels and excludes steal time.

Each row is one trial, and **the rows are the best trials**: for each size, the highest sustained rate and the highest throughput.
The journal lists every trial.

| Servers | `payments` offered | Confirmed | Sustained | Per core | Excess p50 / p99, ms | Busiest machine, cores | WAN bytes per transaction |
|---|---|---|---|---|---|---|---|
| 5 (f87dfa0) | 900,000 | 898,000 | yes | 22,400 | 14 / 139 | 5.3 | 246 |
| 5 (f87dfa0) | 1,300,000 | 1,233,000 | no | 30,800 | 28 / refused | 6.1 | 239 |
| 10 | 1,100,000 | 1,099,000 | yes | 13,700 | 24 / 86 | 4.7 | 261 |
| 10 | 1,700,000 | 1,589,000 | no | 19,900 | 47 / refused | 5.6 | 250 |
| 20 | 1,600,000 | 1,599,000 | yes | 10,000 | 28 / 78 | 4.6 | 289 |
| 20 | 2,800,000 | 2,307,000 | no | 14,400 | 90 / refused | 5.9 | 291 |
| 40 (9b84e11) | 2,500,000 | 2,497,000 | yes | 7,800 | 38 / 256 | 4.9 | 317 |
| 40 (9b84e11) | 3,200,000 | 3,123,000 | no | 9,800 | 37 / 4,063 | 5.2 | 308 |

- Five servers sustained 900,000/s in two trials of three, and 750,000/s in all three. A slower set of five machines sustained only 750,000/s.
- Ten and twenty servers ran only at the rates shown, so their highest sustained rates may lie between the two rows.
- In the sustained trials, at most 0.3% of the requests were abandoned after refusals. Only the overload of 20 servers started elections, 11,
  and it had 543,657 aborts.
- One machine with much steal time spoils a trial: another of 40 servers at 2,500,000/s confirmed 2,438,000. At 3,000,000/s they confirmed
  2,977,000, with a p99 excess of 664 ms.

**The merchants limit `payments`.** Each receives 2% of all transactions on one shard, which is one thread and two
replication links, whatever the cluster's size. With 3,200,000/s offered to 40 servers, the four busiest workers used 0.79 to
0.88 of a core, against 0.41 for the busiest worker of the median server. Split an account that takes more than about 50,000 writes a second over
several partitions.

`transfers` has no hot account, and every transaction writes two accounts:

| Servers | `transfers` offered | Confirmed | Sustained | Per core | Excess p50 / p99, ms | Busiest machine, cores | WAN bytes per transaction |
|---|---|---|---|---|---|---|---|
| 5 | 350,000 | 350,000 | yes | 8,700 | 30 / 92 | 4.3 | 429 |
| 5 | 550,000 | 526,000 | no | 13,200 | 71 / refused | 5.4 | 403 |
| 5 | 750,000 | 623,000 | no | 15,600 | 176 / refused | 5.7 | 402 |
| 10 (9b84e11) | 900,000 | 860,000 | no | 10,800 | 52 / refused | 5.4 | 440 |
| 40 (9b84e11) | 3,000,000 | 2,991,000 | no | 9,300 | 76 / refused | 6.3 | 496 |

By highest throughput on 9b84e11, forty servers reach 59% of linear with `transfers` and 33% with `payments`. The 59% is a lower bound from one
trial, in which 1.7% of the arrivals were refused. The merchants are not the only cause of the miss: on that commit a transfer costs the
servers 42 us of CPU time among 40, and 27 to 30 us among five.

### 64 shards at 250,000/s with a site lost

Five machines, one per site, are enough. In two runs with 40,000,000 accounts and 313,000/s offered, Tokyo was cut off for 18 s and its
clients stopped. Each run had 13 elections, as many as Tokyo has shards.

| | Run 1 | Run 2 |
|---|---|---|
| Confirmed per second during the fault | 250,300 | 250,200 |
| p99 excess of the transactions that touch none of Tokyo's shards: before, during the fault | 39, 62 ms | 66, 53 ms |
| Tokyo's shards confirm again after | 1.4 s | 1.2 s |
| Worst p99 excess of the fault's first second | 1.6 s | 1.4 s |
| Latency normal after Tokyo's return | 5.0 s | 6.8 s |
| Lowest throughput of one second in that time | 293,000 | 294,000 |
| Requests abandoned after refusals, of 9,200,000 | 13,492 | 79,019 |

Tokyo's clients were cut off with it, so their requests in flight waited for its return.

Give each link about four times the bandwidth of its steady traffic, since one link may carry two sites' shards and their catch-up.

### Packet loss

One cluster of five servers ran two trials for each row, at 100,000/s with the default datagram size and loss in each direction of every WAN link.
Every trial confirmed its offered rate, with no refusal, abort or election.

| Loss | Excess p50, ms | Excess p99, ms | WAN bytes per transaction | Most steal time of a server, cores |
|---|---|---|---|---|
| none | 13.4, 15.2 | 29, 39 | 319, 322 | 1.3, 2.1 |
| 0.1% | 15.6, 16.4 | **49, 58 (miss)** | 397, 398 | 2.3, 2.3 |
| 1% | 16.1, 12.5 | 42, 30 | 472, 484 | 1.7, 0.9 |

The target is 25 ms at 0.1%, and these machines miss it even without loss. The p99 follows the steal time rather than the loss.

### Faults

One run of 180 s on five servers had `payments` at 100,000/s and `tideline chaos --config` at 2,000/s, through these
faults in turn. A power loss drops the writes that were not synced. Throughput is that of intervals of 3 s, and a p99 excess is that of
the worst 250 ms, which was 40 to 65 ms between the faults. The floor stays that of the preferred leaders.

| Fault | Effect on `payments` |
|---|---|
| Power loss of one site for 6 s | 6% less in one interval; p99 excess 1.7 s |
| Power loss of all sites for 3 s | Nothing confirmed for 5 s; normal 10 s after the power loss |
| One site cut off for 9 s, with its clients | The other sites' 80,000/s continued |
| One clock an hour ahead and one an hour behind, then both stepped back | None |
| One disk at 20 operations/s for 9 s | At most 2% less; p99 excess 0.6 s |
| One machine destroyed, and replaced by an empty one 47 s later | 5% less in one interval; p99 excess 2.3 s, then about 230 ms until 19 s after the new machine's start |

The history of 486,541 sends was valid, the replicas of all shards were equal, and the audit of the payments passed with no unknown outcome.
Clients abandoned 1.1% of the payments.

### A server that is short of processor time

One of five servers was confined to one core beside eight busy loops for 24 s, at 300,000/s. Another node led one of its 4 shards after 2.9 s
and all of them after 6.1 s, **but shards returned to it four times**, for 1 to 5 s each. The cluster confirmed 247,000 to 297,000/s in intervals of
2 s, with 2 elections, 563,900 refusals and 11,593 aborts. Throughput recovered as the starvation ended, and latency 8 s later. The audit passed.
Stop such a node, or move its leaders with `tideline move-leader`.
