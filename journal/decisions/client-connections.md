# Many client connections, and TCP BBR

## Polling (issue 168)

With 10,000 adds a second and two front-end threads, the mean provisional latency of 0.2.0 was 1.6 ms over 2 connections,
17.6 ms over 500, and 102 ms over 4,000. A thread slept until the next tick after three empty polls, but gRPC handles one
socket per poll, and that socket often completes nothing in the caller's queue. A build that allowed 32 empty polls had 1.9
and 2.0 ms.

gRPC does not tell whether a poll found a ready socket, so "poll until none is ready" cannot be exact.

| Option | Result |
|---|---|
| Always 32 empty polls | A node with one busy connection would make 29 useless system calls in each tick. |
| One empty poll per connection | Exact, but 4,000 polls outlast a tick. |
| 3, plus 1 for every 4 connections, up to 16 per thread (chosen) | Unchanged for few connections, and 32 in the case above. The cap grows with the threads, because more sockets then belong to another queue. |

The limit of 4,096 streams was below the connection limit, and had no metric. It is now one stream per 256 KiB of the memory
budget, and never less than before.

## A benchmark with many connections

The first `--connections-per-site` used one `Client`, and so one thread, per connection. With 500 per site on a busy
machine, the first read already timed out, and with 2,000 the clients' reconnections filled a node's 10,000 connections. The cause
was not isolated. Now one client thread spreads its requests over `connections_per_node` streams. Unlike a real fleet, these
fail over together.

## BBR

When its minimum round trip is 10 s old, BBR sends four segments per round trip for 200 ms. At a round trip of 3 ms, that
carries about 11,000 transactions a second. On separate machines at 50,000 a second per connection, 23 of 420 client-seconds of
0.1.0 had a provisional p99 above 100 ms with BBR, and none with CUBIC. Each direction stalls by itself, so both ends must change.

A documented `sysctl` would leave the default wrong. So the node and the C++ library replace BBR on their sockets, and keep any
other algorithm. The node sets it on its listening socket, so an accepted connection never starts with BBR.

- gRPC installs no header for its socket mutator, so the C++ library repeats that struct's layout. Finding the socket in
  `/proc/self/fd` would avoid that, but races with its reuse and costs time for each open file.
- Python's gRPC has no supported access to its sockets.
- CUBIC is slower than BBR on a long path with random loss, which a client meets after a failover to another site. That cost was not measured.

## 2,000 connections per site

The target was a provisional p99 of 10 ms at 250,000/s. **It is missed by far.** These are single runs of 4 s on 32 cores, in which each request is its own message:

| Offered; generators per site; front-end threads | Confirmed per second | Provisional p50; p99, ms | Front end, cores per node | Generators, cores of 7 |
|---|---|---|---|---|
| 150,000/s; 1; 1 | 146,000 | 87; 430 | 0.98 | 5.0 |
| 250,000/s; 2; 1 | 227,000 | 256; 934 | 0.99 | 5.8 |
| 250,000/s; 2; 2 | 205,000 | 348; 1,360 | 1.9 | 5.9 |
| 250,000/s; 2; 3, without the node's BDP probes | 199,000 | 496; 1,835 | 2.6 | 6.0 |

An unbatched request costs a front-end thread about 22 us, and a generator 27. The generators and the emulator fill their cores, so these runs do not show whether more
front-end threads would help real clients. `sendmsg` is 40% of the front end, and gRPC a third.

A trace shows six packets per request instead of three. gRPC 1.51 sends a `WINDOW_UPDATE` at once whenever a read is started on an empty stream, so each message that either
side receives causes a packet of its own. A write with a buffer hint, followed by the read, might put both into one packet,
but the answer would stay in the buffer if that read found a message waiting. It was not built. The remedies are a gRPC that delays small updates, or a front end on a plain
HTTP/2 library.

One gRPC batch with both the write and the next read might also share a packet. But its completion waits for the client's next message, so the node could not tell when to write the final answer. The target
remains missed, and was not measured again. Even a free front end would not reach it on one machine: 250,000 unbatched requests a second take the generators 6.8 of their 7 cores.

## Which side is the limit

**The front end is the first limit, and the generators are the second.** The earlier 22 us were the cost in an overload, in which requests of one connection share packets. To separate the two, only one site got load, from
four generators with cores to spare, over 2,000 connections. These are single runs on 32 quiet cores, with the provisional p50 and p99 of one second in ms:

| Requests per second at the node | 1 front-end thread | 2 | 3 | 4 |
|---|---|---|---|---|
| 25,000 | 60; 123 | 22; 42 | | |
| 50,000, the target | 500; 1,040 | 59; 141 | 40; 65 | |
| 80,000 | 234; 516 | 178; 315 | | 96; 197 |

Every front-end thread was saturated in every run. So a request that is really alone costs over 40 us, against 3 in a batch. The profile is flat: 39% kernel, 42% gRPC, and 12% our code, mostly cache misses on the state of a connection.
The roofline is one receive and two sends on loopback, and our own work: an estimated 10 us.

Three causes were tested by replacing them from outside, with a preloaded library or the allocators' settings. None came near the target, so none was built into the product.

| Change | Result |
|---|---|
| Both ends delay small window updates, which halves the packets | At 50,000/s: 166; 332 with one thread, and 60; 128 with two |
| Huge pages for gRPC's memory | At 50,000/s: 227; 459 with one thread |
| Both | 184; 389. With all five sites at 250,000/s, the p99 was 1.9 to 3.5 s, and the generators still needed 26 us per request. |
| No BDP probes, which send about 1.5 pings a second each way on a new connection | 8% less CPU at 10,000/s, in one run on a busy machine. The stream's window would then be fixed, and would no longer shrink with the memory quota. |

Debian builds gRPC with its assertions, so each completion searches all pending tags of its queue, two per stream. That was 7% of the front end, and grows with the connections. Several queues per thread would bound it, but a thread can wait on only one.

What remains is a front end on a plain HTTP/2 library, with one `epoll` set per thread, and a generator of the same kind. The front end would have to take over TLS, the callers' identities, the memory quota and all other services
on the port from gRPC. It was not built. **The target remains missed.**

## More threads, and two distortions

Two faults had distorted the runs above, and both are fixed. The generator's idle second client was gRPC's poller, so every packet woke a second thread ([the CPU of clients](client-cpu.md)). And the front end
and the library slept until their next tick even after a poll that had ended at its time limit. **The target is still missed.** These are single runs on 32 quiet cores, with 50,000/s over 2,000 connections at one site only, from four
generators. The node has five cores.

| Version | Front-end threads | Their cores | Provisional p50; p99 of the worst of three seconds, ms |
|---|---|---|---|
| Before both fixes | 4 | 3.4 | 53; 143 |
| After | 2 | 2.0 | 104; 188 |
| After | 4 | 3.4 | 44; 110 |
| After, with up to 512 empty polls instead of 64 (not kept) | 4 | 3.4 | 42; 113 |
| After | 8 | 4.0 | 590; 1,786 |

With all five sites and three threads, all 250,000/s were confirmed, at a provisional p99 of 2.8 s. The generators took 35 us a request, which exceeds their seven cores.

So threads do not help: four spend 68 us on a request, where one spends about 50. In a profile of one thread, the kernel had 39%, gRPC 43% and our code 13%. A wrong guess was that runs of packets that
complete nothing, such as window updates, end the polling early; the larger limit changed nothing.

| Not built | Why |
|---|---|
| `TCP_CORK` around a window update and an answer | It saves one of three sends, an estimated 12%, and gRPC does not name a call's socket. |
| A framing of our own between the C++ library and the node | It would meet the benchmark, but help no other client, and pass no proxy. |
| A front end on a plain HTTP/2 library | Still the only remedy. It replaces the code that authenticates callers, so it needs a release with time for independent tests. |

## Separate machines

On one machine, the nodes and the generators compete for cores. The question for five servers and five generator machines of 8 cores each: is the target met if both sides have spare cores, and with how many front-end threads?

**These machines cannot answer it, and the target is still missed.** Their tunnels have one thread, which delivered about 250,000 small UDP datagrams a second in one direction. The target needs 300,000 packets a second at each node, besides its peers' traffic.
These are single runs without TLS, with four front-end threads and four generators a site. The latencies are the provisional p99 of the last seconds of one generator at each site, in ms. The runs were not audited.

| Offered per second | Connections a site | p99 | Cores of a server: tunnel; front end |
|---|---|---|---|
| 250,000 | 4 | 6 to 13, and up to 52 on a generator machine with steal time | 0.6-0.8; 0.6-0.8 |
| 50,000 | 2,000 | 8 to 59, and up to 205 on that machine | 0.9; 1.9-2.1 |
| 100,000 | 2,000 | 32 to 2,523 | 0.9-1.0; 2.3-2.5 |
| 250,000 | 2,000 | Most requests timed out after 5 s | 0.9-1.0; 1.2-2.1 |

So the front ends had spare cores while the tunnels had none. The next attempt needs real interfaces, or the front end on a plain HTTP/2 library, which would also save the window updates.
