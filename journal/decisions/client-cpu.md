# The CPU time of clients and of the front end

## Problem

The generators share their machine with the servers. They took 2.6 to 3.3 us a transaction at 1,000,000/s, 10 us at 250,000/s, and 6 to 8 us in the comparison on five cores. The aim was to halve that, and the front end's 1.9 us.

On five cores, the kernel and gRPC had 56% of a generator and 60% of the front end. Both are paid per wake-up and per message: about 40 us for each of a generator's 3,000 wake-ups a second. A message that gRPC
receives also costs a packet with a window update. The work per request, about 2 us, is flat: only the Zipf table's cache misses have over 3%.

## Changes

`transfers` with 100,000 accounts on five cores of a busy machine, for 5 s. The rows ran at different times, so compare only within a row.

| Change | Rate | Generators, us | Their context switches per second | Front end, us |
|---|---|---|---|---|
| After an answer, sleep for two thirds of the node's tick, as estimated from the answers | 120,000/s | 7.8 to 6.9 and 6.6 | 16,200 to 13,000 | 4.1 to 3.9, with the last row |
| While the thread waits for a core, pause for 16 times that wait, up to 1.6 ms or 64 requests | 140,000/s | 6.8 and 5.7 to 4.7 and 4.2 | 12,000 to 7,100 and 8,400 | 3.9 and 3.3 to 3.2 and 2.9 |
| The generator creates its second client only for an unknown outcome (not paired) | 140,000/s | 4.7 and 4.2 to 4.0 | To 3,900 | 3.0 |
| The front end copies a request with `memcpy`, and passes an answer by reference | | | | 8% of its profile; not timed alone |

- The first rule costs no latency by design, because the node neither reads nor writes between its ticks. The second trades up to 1.6 ms for CPU time, only where that is scarce. A factor of 1,000 instead of 16 gained nothing.
- gRPC has one `epoll` set per process, and an idle thread that waits in it handles the sockets of all. So the idle client's thread was woken by each answer, and the node paid for that in `sendmsg`.
  An application with several `Client` objects has the same cost.
- GCC 12 compiles `std::ranges::copy` from a `string_view` to a loop of single bytes.

## Result

All changes together, `payments` with 2 million accounts on 32 quiet cores, in three alternating runs of 4 and 5 s:

| Rate | | Before | After |
|---|---|---|---|
| 250,000/s | Generators, us | 10.3; 10.3; 9.8 | 6.9; 6.7; 6.7 |
| | Provisional p50, ms | 2.1; 2.1; 2.0 | 1.7; 1.7; 1.7 |
| | Provisional p99 | 10.1; 6.7; 6.2 | 3.8; 3.6; 3.7 |
| | Excess p99 | 26.4; 14.7; 15.1 | 10.9; 10.9; 11.0 |
| 1,000,000/s | Generators, us | 3.3; 3.3; 3.2 | 2.8; 2.7; 2.7 |
| | Servers, us | 19.9; 17.3; 16.5 | 17.6; 17.5; 17.1 |
| | Excess p50 | 22.5; 17.4; 14.7 | 17.4; 17.4; 15.9 |

**The halving is reached only for the generators on five cores.** At 1,000,000/s they gained a sixth, and the servers' change is within the noise. What remains per request is spread over about 60 functions. What remains
per message is gRPC's: see [many connections](client-connections.md#more-threads-and-two-distortions). The front end with TLS on 20 servers was not measured again.

`bench operations` shows no change beyond its noise. For a stamped put of 100 bytes on the stream, in four alternating pairs on six busy cores, the old library confirmed 25,800 to 25,900/s at 3.7 to 4.0 us, and the new one
24,100 to 26,700/s at 3.8 to 4.1 us. An earlier single pair over all cases of 100 bytes was dearer for the new build, by up to 31% in the client and twofold in the servers, and also in the unary calls, which use no library. The alternating runs did not repeat that.
