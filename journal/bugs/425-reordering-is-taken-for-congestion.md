# 425: Reordered datagrams are taken for loss and congestion

**Found** from a lead of a tester (a model) of 0.3.0. With two copies up, and each datagram delayed at random by up to 0.35 s, a put of 1 MB took 9 to 20 s.

**Cause.** There were two, and the first guess covered only one.

- A report ended at the highest datagram, so the sender counted all that it had overtaken as lost. It retransmitted them, added parity and lowered its rate.
- A datagram that parity had recovered was a duplicate when it arrived, and its bytes were never counted as delivered. The sender then saw a steady loss of 15%.

**Fix.** `ReorderWindow` measures the lateness at the receiver, and `ReceiveHistory` holds its reports back by that much. Recovered datagrams count when they arrive.
No message changes, so a sender of 0.3.0 gains too. Tolerating reordering in the sender was the other option, but its three controllers and its loss estimate would each have needed the rule.

| Largest delay of a datagram | Put of 1 MB on real processes, four times: before | After | Simulated link at 3 MB/s, worst added delay of 8 seeds: before | Held-back reports alone | Both |
|---|---|---|---|---|---|
| 50 ms | 0.3 to 3.4 s | 0.1 to 0.2 s | 887 ms | 392 ms | 50 ms |
| 350 ms | 8.9 to 20.3 s | 0.7 to 0.8 s | 12,069 ms | 350 ms | 350 ms |
| 800 ms | 3.1 to 43.0 s | 1.5 to 1.7 s | 27,138 ms | 800 ms | 800 ms |

**What failed.** The first window followed the latest datagram, however rare. The next tester (a model) added 2% of datagrams up to 0.9 s late to a link with 10% loss: the median write took 1.05 s, against 0.115 s in 0.3.0.
Without loss it took 850 ms against 62, because a lane waited for what a retransmission replaced sooner. The window is now a quantile. On a simulated link with 20% loss and those strays, the p90 of the added delay fell from 844-1,470 ms to 14-160 (12 seeds).
`BacklogFinishes` then failed at 800 ms, as did 2 of 12 seeds: single noisy samples lowered the pacer's rate. Its intervals now grow with the delay of the reports. The slowest seed took 44 s for 10 MB,
but the mean at 200 and 350 ms rose by about 4 s.

| Share of the latest that the window ignores | p50 and p99 of the added delay in ms, with 10% strays | 20% | 30% | 75% | Failed jitter cases in 8 seeds |
|---|---|---|---|---|---|
| 3% | 4, 657 | 627, 877 | 788, 891 | 859, 899 | 0 |
| **15%** | 4, 200 | 4, 730 | 709, 889 | 870, 1,281 | 1 |
| 25% | 4, 200 | 4, 530 | 544, 886 | 870, 2,257 | 5 |
| All, so no window | 4, 200 | 4, 270 | 244, 957 | 4,989, 6,024 | 66 |

So a path on which 20 to 30% of the datagrams are far later than the rest is slower than without a window. The figures of the pacer are from 3%.

**Tests.** `JitteredLinkTest`, of whose 20 cases 14 fail without the fix. `ReorderingLinkTest` guards the retransmissions of a path that keeps the order, or has rare strays.

**Cost.** While a path reorders, a real loss is retransmitted up to 1 s later. Each gap allocates a map entry.

**What remains.** The pacer of bulk transfers takes jitter for a queue. With 50 to 800 ms, 10 MB took 2 to 44 s; before, it did not finish in 60 s from 200 ms on.
Beside such a transfer and 350 ms or more, control frames still waited for up to 4 s with the first window (13 s before). A long window can also cause a needless return to datagrams of 1,200 bytes.
