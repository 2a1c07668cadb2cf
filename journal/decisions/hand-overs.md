# Hand-overs between threads, and five cores

## Problem

On one machine at 1,000,000/s, a typical request [waits 8.6 of its 15.4 ms](where-the-time-goes.md) for the next tick, poll or flush. At 250,000/s, about half of the servers' CPU time is the fixed cost of
ticks. On five cores, `transfers` reached [0.36 to 0.73 times](missed-capacity-targets.md#tigerbeetle) TigerBeetle's rate.

**The fixed cost fell. The waits at 1,000,000/s were not measured again, and a lead over TigerBeetle is not shown.**

## Method

A build read its variants from a mapped file, which a script changed every 2 s during one run of the benchmark. So all variants alternate on one cluster, two or three times. Latencies are medians of the variants'
seconds, and CPU is the run time of the workers, the front end, the transport and the log, without flushes. [hand-overs-variants.patch](hand-overs-variants.patch) has the variants, as a patch on the kept design.
All runs with a result passed their audits. The quiet runs followed one that was killed, whose idle cluster may still have been running.

## Workers read the socket

The thread that starts a tick now reads and routes the peers' packets. The transport's thread sleeps meanwhile. It takes the socket back when all worker threads idle, or when a poll is 4 ms late, so a long iteration
stops no heartbeat. The other threads of a tick wake a tenth of a period later, when the packets are routed.

`payments` at 250,000/s on 32 quiet cores, with 10 million accounts:

| Variant | Excess p50; p99, ms | CPU, us | Of that: workers; transport |
|---|---|---|---|
| Before, with ticks of 0.6 ms | 6.8; 11.7 | 36.5 | 23.1; 3.4 |
| A worker reads the socket | 6.6; 10.9 | 33.9 | 23.8; 0.1 |
| **The same, and the other threads wake 60 us later** | **6.5; 10.4** | **32.9** | 22.9; 0.1 |
| A worker reads, and the front end's lead is 20% instead of 33% | 6.5; 11.1 | 34.0 | 23.6; 0.1 |
| A worker reads, and `epoch_interval` is 0.5 ms | 6.3; 11.2 | 34.9 | 24.6; 0.1 |
| A worker reads, with a durability pass before each iteration | 6.4; 31.9 | 36.9 | 26.4; 0.1 |
| The same with the pass after each iteration | 6.2; 10.3 | 34.6 | 24.4; 0.1 |
| A pass at each tick, and an iteration at every second | 6.5; 10.5 | 33.2 | 23.1; 0.1 |
| Ticks of 1.2 ms: before | 8.6; 12.7 | 25.7 | 17.3; 1.4 |
| The same: a worker reads | 8.3; 12.8 | 25.6 | 18.5; 0.1 |
| The same, with both passes | 7.5; 11.8 | 29.7 | 21.5; 0.1 |

The gain is 7 to 10% of these threads' time at the shortest tick, and none at 1.2 ms. The expected gain in delay was 0.4 ms or more, and 0.3 was measured.

## The durability pass, which was not kept

`Worker::advance_durability` did only the urgent part of an iteration: it submitted the epochs that had arrived, published what was synced, and confirmed what was durable. A thread ran it for all its workers at
the start of a tick, and started the sync at once. It also ran at the end, to publish a sync that had finished meanwhile.

At 1.2 ms it saved 0.8 ms for 4.1 us. Halving the tick saves 1.7 ms for 8.3 us, so it is no better than a shorter tick. It should gain more when iterations are long. That could be tried only on 12 cores of a machine with a load average of over 100,
at 200,000/s with ticks of 2.4 ms, where the workers waited for a core as long as they ran:

| Variant | Excess p50, ms | CPU, us |
|---|---|---|
| Before | 19.2 | 19.6 |
| **A worker reads the socket** | 18.4 | 19.3 |
| Frames are sent after each iteration | 22.3 | 20.1 |
| The same with a sync and a poll | 18.9 | 20.0 |
| A pass before; after each iteration | 18.2; 19.7 | 21.8; 19.6 |
| Both passes, early frames, a second poll, and a front end that polls twice | 16.6 | 20.9 |

These differences are within that machine's noise. A sweep at 1,100,000/s on the quiet machine exceeded its script's timeout before it printed, and was not repeated. So the variants are undecided near saturation, and
**the tick's rule for nodes with four or more worker cores is unchanged and was not checked again** after the workers became cheaper.

## Longer ticks on a saturated small node

`transfers` at 160,000/s on five quiet cores, which all servers, generators and the emulator share. Each node has one worker.

| Tick | Excess p50, ms | CPU, us | Of that: front end; log | Context switches per second |
|---|---|---|---|---|
| At most 2.4 ms, before | 31 | 20.5 | 2.9; 2.1 | 26,000 |
| The same, and a worker reads the socket | 29 | 20.6 | 3.1; 2.1 | 25,000 |
| 5 ms | 36 | 18.3 | 2.2; 1.4 | 18,000 |
| 10 ms | 48 | 17.0 | 1.8; 1.0 | 11,000 |
| 20 ms | 88 | 15.5 | 1.6; 0.6 | 8,000 |

| Rule | Verdict |
|---|---|
| The period is at least the mean iteration divided by 0.85 | Built. The period stayed near 2 ms: a worker is preempted mostly when it wakes the log or sends, which is outside its iteration, and windows of 20 ms are noisy. |
| Lengthen it while the workers wait for a core | Not built. A saturated node of the 32-core machine is estimated to wait as much, and there the tick decides the p99. |
| **Integrate the time that the threads are awake above 80%, up to 9.6 ms divided by the worker cores** | Chosen. It counts the sockets and the run queue, and leaves larger nodes alone. |

The price is delay on a small node that is over 80% busy: up to 19 ms more at the median, by the first table of this section. Ticks of 20 ms would save 1.5 us more, but are half of the delay at which a leader leaves a worker.

## Why an overload lowers the throughput on five cores

Nothing idles, so all that is spent on unconfirmed requests is lost to the confirmed ones.

- Refused sends come back. At 220,000/s offered, the release's generators took 8 to 10 us per confirmed transfer, and its front ends 4.7. On quiet cores without an overload they [took 4.8 and 3.0](backlogs.md#an-overload-that-ended-itself). The client's top functions scanned its waiting requests.
- In some runs, the thread that faults in new write buffers took 2.5 to 4.1 us, and in others nothing. The likely cause is memory that the host has yet to back. A run of 10 s is all growth, whereas TigerBeetle allocates at its start.
- The largest effect is other programs. On a busy machine the release was overloaded at 130,000/s and confirmed 113,000, and on the quiet one it kept up with 160,000. Once, a compiler had 18% of the five cores' samples.

## Beside TigerBeetle

TigerBeetle 0.17.10 had [the earlier setup](missed-capacity-targets.md#tigerbeetle) and its own load generator, with 2 million transfers and no audit. Tideline was `d4dd5349` without profile-guided optimization, for 7 s. That commit also has
cheaper workers and clients. The runs alternated on the same five cores, but **the machine had a load average of 180 to 390**, and other programs shared its caches and its disk.

| Data on | Offered to Tideline | Tideline, per second | Server CPU, us | TigerBeetle, per second | Server CPU, us | Ratio |
|---|---|---|---|---|---|---|
| Disk | 240,000 | 153,802 | 21.4 | 84,140 | 11.7 | 1.83 |
| | | 181,329 | 19.7 | 155,708 | 12.1 | 1.16 |
| | | 145,454 | 22.1 | 148,487 | 11.9 | 0.98 |
| tmpfs | 260,000 | 151,766 | 21.1 | 182,802 | 12.6 | 0.83 |
| | | 197,682 | 17.5 | 197,413 | 12.5 | 1.00 |
| | | 101,478 | 22.4 | 201,606 | 10.8 | 0.50 |

TigerBeetle writes several times as much, so the busy disk hurt it more, and the first three ratios flatter Tideline. In three earlier alternations, with the disk saturated, it did not finish within 60 s, while Tideline confirmed 111,000 to 169,000/s.
In the last row, Tideline's processes got only three of the five cores. No run reached the 234,000 to 269,000/s that TigerBeetle has on an idle machine.

250,000/s leave 20 us for everything. The best run needed 21.4: the workers 14.5, the generators 3.3, the front end 2.0, and the log, the transport and the emulator 1.4 together. So the workers stand in the way, and no longer the ticks.

**On the idle machine,** `138719c5` as `make` builds it was offered 240,000/s, with its data on the disk. All audits passed, and nothing was abandoned.

| Tideline, per second | Server CPU, us | Excess p50; p99, ms | TigerBeetle, per second | Server CPU, us | Ratio |
|---|---|---|---|---|---|
| 240,655 | 16.3 | 72; 291 | 257,499 | 10.5 | 0.93 |
| 233,851 | 17.0 | 93; 1,131 | 242,298 | 11.4 | 0.97 |
| 230,026 | 17.5 | 131; 1,163 | 218,587 | 11.9 | 1.05 |

Three runs of TigerBeetle just before these had 243,000 to 255,000/s, so the last ratio is its slow run, and the target of 1.0 is missed by about 5%. The workers take 13.2 to 14.4 of 19.6 to 21.1 us.
Flushes took only 0.2 us, because 7 s hardly fill the write buffers, so a longer run would be slower.

## Not built

Segments written ahead with zeros had [gained 0.3 ms](threading.md#what-did-not-help) until the log is first recycled, for twice its writes. Flush threads under `SCHED_IDLE` were part of the sweep that was lost.
