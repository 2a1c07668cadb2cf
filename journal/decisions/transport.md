# The peer transport

## Problem

With 0.1% or 1% loss on links of 70 to 220 ms, throughput must hold, and a lost packet must not hold a lane for a
round trip. A link at 10 MB/s carries 7,000 packets/s, so at 0.1% it loses more than one packet in each round trip: a
TCP stream is then stalled most of the time. The transport and the emulator must also move 1 GB/s on one machine with
about 2.5 cores.

## Designs compared

Pairs of 4-core virtual machines (AMD EPYC, Linux 7.3), MTU 1500, 160 ms round trip, loss in the network. Each side
sent a 500 B control frame and a 10 KB replication frame every millisecond for 15 s, after 5 s of warm-up
(`transport_benchmark`). Each design ran on three different pairs. Cells are the added delay of replication frames
in ms, p50 / p99, as the median of the six directions, with the worst p99 in brackets. The machines are joined by
tunnels that use their cores, and they vary in speed.

| Design | No loss | 0.1% | 1% | Bytes per frame byte | Cores |
|---|---|---|---|---|---|
| TCP CUBIC, one connection for each lane | 1.7 / 7.8 (215) | none arrived in time | none arrived in time | 1.01 | 0.18 |
| TCP BBR, one connection for each lane | 1.0 / 399 (422) | 111 / 548 (1,062) | 3,437 / 4,435 (4,957) | 1.01 | 0.18 |
| BBR, two copies over 8 connections | 1.3 / 74 (352) | 3.9 / 152 (465) | 142 / 194 (479) | 2.02 | 0.32 |
| BBR, stripes of 4+2 over 32 connections | 6.5 / 437 (474) | 3.3 / 333 (412) | 128 / 279 (414) | 1.61 | 0.59 |
| BBR, stripes of 4+4 over 32 connections | 3.9 / 447 (4,068) | 3.0 / 323 (577) | 93 / 416 (505) | 2.20 | 0.68 |
| UDP, retransmission only | 0.8 / 3.5 (56) | 98 / 191 (255) | 185 / 371 (374) | 1.03 | 0.17 |
| **UDP with adaptive parity** | 1.7 / 7.0 (8.4) | 1.7 / 4.7 (9.4) | 1.0 / 5.6 (11.0) | 1.03, 1.11, 1.19 | 0.18 |

Cores are for one node without loss. TCP's byte counts omit its headers and retransmissions. The TCP designs are in
`transport-tcp-designs.patch`; their redundant shards are counted but not decoded, which favours them. UDP without
parity is `TransportOptions::use_error_correction = false`. Without loss, the two UDP rows run the same code, so their
difference is the noise of the machines.

- BBR has a p99 of 400 ms even without loss. The stalls fit its PROBE_RTT phase, which shrinks the window to four
  packets every 10 s; this was not confirmed with a trace.
- Redundancy over connections fails because the sender learns which connection is stalled only a round trip later.
  At 1%, nearly every connection is stalled at any time.
- Sending over both followers' paths was not built. It is a matter for the protocol, and parity left nothing to gain.

UDP with parity is the default. It also needs one socket for each node rather than connections for each pair, resumes
at once after a partition, and lets the emulator drop real packets instead of modelling TCP. Its price is our own
retransmission and congestion control. DTLS was not used for the records: OpenSSL 3.0 has only DTLS 1.2, so TLS 1.3 does
the handshake and exports the keys, as in QUIC.

## What went wrong on the way

| Guess | Result | Change |
|---|---|---|
| Parity can follow the measured loss. | On a simulated 2 MB/s link, congestion loss raised the parity to 12 for each small group, and 5.9 MB of a possible 40 arrived. | The loss estimate is capped at 3% and forgotten at a rate reduction, and groups are longer while the rate limits. |
| Slow delivery means congestion. | Under a profiler on a busy machine, 1 GB/s fell to a median delay of 573 ms. The likely cause was a reduction during a scheduling stall. | A first reduction also needs loss or a 500 ms queue. A simulated test covers it. |
| A datagram above the MTU is only slow, since IP fragments it. | With 8,900 B datagrams at 1% loss, no frame arrived. A first size probe did not help in two runs of three, because its fragments got through. | The probe forbids fragmentation. All frames arrive, in 1,200 B datagrams. |
| The last interval's delivery rate estimates capacity. | Offered 90 MB/s, above the tunnel's limit, links sent 30 to 88 MB/s (median 71, six directions). | The peak of six intervals, the receiver's timestamps and cubic growth, changed together: 84 to 98 MB/s (median 90). |

At 220 ms and 1% loss, 30 MB/s then had a p99 of 4.3 to 6.1 ms in all six directions; before the last change, three of
six had 455 to 492 ms. At 50 MB/s, one pair of machines held the load (p99 7 to 34 ms, once 733 ms), and a slower pair did
not: its tunnel was the limit.

Still weak: on a link that live traffic saturates, control frames are lost with the rest, and their p99 was 0.6 to 1.2 s. Frames of 2 MB
leave at 64 MB/s, which overflowed the tunnels, and took 48 to 285 ms (p50).

## Processor cost on one machine

Five nodes and the emulator, 50 ms delay, one frame each millisecond for each peer and lane. Other work shared the
32 cores, so these are single runs with noise.

| Version | 1,010 MB/s | 30 MB/s |
|---|---|---|
| A wake-up for each event, five emulator threads | 3.0 and 3.1 cores | 1.9 cores |
| Wake-ups batched every 0.3 ms, three emulator threads | 2.6 cores | 1.3 cores |

Wake-ups were the larger cost, not bytes. Batching raised the median added delay at 30 MB/s from 0.3-0.4 ms to 0.6 ms. In the first
version, TLS added 1.8 cores at 1,010 MB/s, and parity for 1% loss added 1.4. Segmentation offload is what makes 1,372 B
datagrams affordable: on loopback, 47 of them cross the kernel as one buffer.

### Second pass

`transport_benchmark --replication-bytes 5000 --control-bytes 1200 --period-us 500` with mimalloc on four cores, which is
the 248 MB/s of 500,000 payments/s before epochs were compressed. Cores, with the range of alternating runs. The
benchmark has no peer exchange, whose thread cost another 0.28 cores and about 0.3 ms per message until it was merged
into the transport's.

| Version | Transport | Emulator | Added delay p50, ms |
|---|---|---|---|
| Before, six runs | 0.94-1.27 | 0.76-0.85 | 0.65-0.94 |
| Reed-Solomon parity on loss-free links too, one run | 1.60 | 0.87 | 0.81 |
| XOR parity; the transport runs every 0.5 ms without `ppoll` or an eventfd while busy, one run | 0.89 | 0.65 | 0.86 |
| Also two emulator threads, which wake once in 0.5 ms and read arrivals lazily, three runs | 0.88-1.03 | 0.45-0.50 | 0.95-0.99 |
| **Also prefetching**, six runs | 0.86-1.15 | 0.46-0.53 | 0.94-1.04, once 1.52 |
| The transport every 1 ms and one emulator thread, one run | 0.74 | 0.33 | 1.49 |

The total fell by about a third at about the same delay, not by the half that was the goal. Only the last row reaches that,
for 0.5 ms more on every crossing, so it was not kept. The kernel is 57% of the transport and 88% of the emulator.
Prefetching halved the samples in two copies but is within the noise of the totals, and prefetching the frames to send
gained nothing. LZ4 on every frame was written and dropped before it was measured: compressing each epoch once at its
leader gives the same bytes for half of the work.

## The first loss

Parity started only after a report of loss, so each link's first loss stalled a lane for a round trip.

| Design | Cost | Result |
|---|---|---|
| Reed-Solomon always, 1 parity for 24 datagrams | 0.5 cores at 248 MB/s: both sides copy every payload into cold memory | Dropped |
| **One running XOR for 48 datagrams or 40 ms** | 2% of the bytes of a busy link, and 6% of the transport's samples | A single loss costs at most 40 ms |
| Small frames twice | Not built: it doubles the control bytes, and leaves the epochs unprotected | |
| Both followers' paths | Not built: a majority already hides a stall of one follower, and commit messages have one path | |

On five machines at 100,000/s, with groups of 16 ms, the p99 excess was 32 ms without loss, 27 ms over a run in which 0.1%
loss began, and 28 ms in the next. One second at the onset had an interval with 178 ms; its cause was not found. So the earlier
42 ms was not caused by loss. The 30 ms without loss come mostly from the test network: one machine has 10 ms,
and plain UDP on the same machines had a one-way p99 of 27 to 84 ms above its minimum beside the load, and 2 to 4 ms on other
machines without load. Groups became 40 ms long afterwards, because among 40 nodes most groups of 16 ms had two or three datagrams.

## Catch-up in spare capacity

A returning follower got 16 MB per shard in the replication lane at 64 MB/s. That overflowed slower links, and other shards'
epochs waited behind it. The bulk lane was no refuge: its window doubled every round trip, and in the link test it filled the
100 ms queue and lost 23 MB of 90.

A window or rate that grows by a factor g per round trip queues about (g - 1) round trips before it learns of it, so it is
either slow or disruptive at 200 ms. `BacklogPacer` instead doubles the rate for 20 ms and measures the delivery of that
pulse. The rate grows 1.7 times per round trip, and the queue stays under 20 ms.

| Five servers, 313,000/s, Tokyo cut off for 9 s, its links limited to 30 MB/s | Elections (13 needed) | Worst p99 excess after its return | Refusals |
|---|---|---|---|
| Before | 48 | 8.2 s, and 2.6 s after 24 s | 5,177,613 |
| Paced bulk lane | 13 | 270 ms | 0 |
| Also compressed epochs, and home shards first | 13 | 352 ms | 8,405 |

Neither later run finished catching up in 24 s, so the p99 stayed at 130 to 200 ms: Singapore then leads Tokyo's shards too,
and their live epochs take most of that link. At 60 MB/s, the link carried 51 MB/s more for 5 s, and those shards were home 7.3 s
after the return. The gain of sending home shards first was not separable.

| Guess | Result | Change |
|---|---|---|
| A standing delay is this link's queue. | With a delay that varied by 0 to 80 ms at any rate, 5 of 300 frames arrived in 15 s. A server with 4 cores of steal time took over two minutes to rebuild a follower, where another took 25 s. | A delay that outlasts halving the rate is learned as jitter, and lengthens the probes. All 300 arrive. |
| Pacing the retransmission after an outage is harmless. | Heavy reordering looked like an outage, and live epochs were paced at 0.3 MB/s. | The pacing ends when the backlog doubles or the path has jitter. |
| Parity and congestion are independent. | When a link fell from 2 to 1.2 MB/s, parity for the overflow's losses kept it saturated. | Loss behind a standing queue is forgotten, and a gap of over 64 datagrams is not counted. |

Returning to the replication lane can overtake epochs in the bulk lane. Resending everything unacknowledged would be a burst
of a round trip's traffic for every shard at once, so the leader pauses for the measured queue delay instead. If that is too
short, the follower rejects an epoch and the catch-up repeats.

## Forged hellos

TLS authenticates a client only in its second flight, so four forged hellos in a round trip displaced a peer's handshake. A
cluster-wide secret would be a new file for every deployment, and a rate limit would let forgeries starve the real hello.
The hello now carries the node's certificate and a signature. A recorded hello can still be replayed.

## Frames lost in a slow handshake

Under AddressSanitizer on a busy machine, the test of 40 nodes hung in 3 of 60 runs. Its statistics showed connected links with both
frames dropped. A responder that got no finish for 1 s started a second handshake. The initiator sent its reply before the pending
finish, so the second handshake won and replaced a session that already held frames. At first the loss was only documented, and the test
waited for all links before it sent. That hid the defect. Losing the finish for 2 s in simulated time reproduces it every time.

| Option | Result |
|---|---|
| Hold frames until the session is confirmed | Not built: a restarted node's first frame would take 2.5 round trips instead of 1.5. |
| Carry unacknowledged frames into the new session | Not built: if only the reports were lost, the peer has delivered them, and gets them twice. |
| Send the finish before the reply | Not built: it fails when the finish is lost. |
| Ignore hellos while the session is unconfirmed | Not built: a peer that restarts at that moment would wait 3 s. |
| The second hello names the nonce of the reply, and the initiator then only repeats its finish | Chosen. It costs no round trip, and uses a field that was 0 in a hello, so the wire version stays. |

All unfinished replies share one nonce, so that a delayed duplicate of an older hello cannot change the name.

Twelve copies of the test also took each other's ports, so each test process has a loopback address of its own.

## A starved node looked like a slow link

A node that got no CPU for about a second had its links limited to 1.2 MB/s, with no datagram lost, and the rate needed 5 s to recover.
Reports carried the time at which the transport's thread read a datagram, so the socket's backlog counted as a queue on the path. They now
carry the kernel's timestamp, which only the emulator had used.

The experiment sent 15 MB/s over a round trip of 70 ms, and blocked the receiving thread for 250 ms after each batch, for 2.5 s. Three runs each:

| Arrival time | Lowest limit, MB/s | Highest smoothed round trip, ms |
|---|---|---|
| When the thread reads | 6.8, 6.8, 6.8 | 525, 513, 524 |
| From the kernel | 64, 64, 64 (the initial limit) | 70, 70, 70 |

Blocking for 1.5 s did not lower the limit with either. The experiment needs a socket buffer of about 20 MB, so the test that was kept
checks the round trip instead. A starved emulator still looks like a slow link.
