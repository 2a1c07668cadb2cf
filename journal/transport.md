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

Still weak: on a saturated link, control frames are lost with the rest, and their p99 was 0.6 to 1.2 s. Frames of 2 MB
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
