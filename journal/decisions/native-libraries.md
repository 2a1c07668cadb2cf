# Libraries for Go, TypeScript and Java

## The problem

A Go client that followed the retry rule fell from 1,300 to 50 payments a second when its site was cut off, because each request tried the failed node again.
In Node.js, the generic stubs decoded three order numbers to one request id.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Sharing logic | Three ports of two state machines, and one conformance suite | A C interface, which brings cgo, JNI and a second gRPC into each service |
| Long transfers | A send waits four times longer after each stall. A simulated transfer of 7 s takes three sends and about 12 s. | Classifying transfers as C++ and Python do. That resends less, but needs more state. |
| A slow node | Compare the same probes on all endpoints | A fixed latency threshold, which also fires when the whole cluster is slow |
| Outcomes | Typed errors in Go, a union in TypeScript, a sealed interface in Java | One exception type, whose handler would take an unknown outcome for a failure |
| Go's generated code | Committed without comments, with a staleness test | Generating at build time, which Go modules cannot do. With comments, each reworded sentence of the `.proto` would outdate it. |
| Messages in Node.js | Static code of protobufjs, which gRPC already depends on | `proto-loader`, which has no types and drops unknown fields |
| Toolchains | Their own package list, installed by the suite and the linter | The main list, with which building the server would install a JDK |

The first slow-node rule compared only the connection that carries the requests. A bulk loader's probes wait behind its own backlog there, so it would have left every node in turn.
A second connection to the same node now decides that.

## What went wrong

- Debian's gRPC for Go installs `golang/protobuf` 1.3 by default. The library compiled and passed its unit tests, and then panicked on its first message. The package list names version 1.5.
- Debian's Netty has no ALPN with the JDK's TLS. Its OpenSSL binding works only under another file name, and only as a copy, not as a symbolic link.
- Debian's `grpc-protobuf` depends on an artifact that its package does not install, so the library has its own marshaller.
- Debian's Checkstyle cannot parse sealed types. `javac -Xlint` and the Eclipse compiler lint instead.
- gRPC for Node.js sends an IP address as the TLS server name, which Node.js has deprecated. An empty override is ignored, so the library sends a reserved name and verifies the address itself.
- The suite found that C++ and Python reported a write as invalid, and so without effect, when only the resend of an unknown send was invalid.
- The benchmark first reported recovery from a pause after 0.7 s, less than the failover timeout. It took the start of a half-second window that already held the catch-up burst. It now takes the end.

## Measurements

These are single runs of `tests/conformance/benchmark.py`, on 32 cores with a load average of 50 to 80, so they are noisy. They precede the second connection and the changes to Go below.
The CPU time is that of the whole wallet example. The recovery times are the first figures plus the window's 0.5 s, and were not measured again. Every run passed its audit.

| | Go | TypeScript | Java |
|---|---|---|---|
| Confirmed of 20,000/s offered | 20,136 | 19,974 | 19,977 |
| CPU per payment at 20,000/s, µs | 65 | 42 | 44 |
| CPU per payment at 1,000/s, µs | 589 | 278 | 642 |
| Normal rate after a crash, s | 1.6 | 1.6 | 1.6 |
| After a pause, s | 1.2 | 1.2 | 1.4 |
| After the site's isolation, s | 1.2 | 1.4 | 1.4 |

Go's largest cost is garbage collection. In one profile, scanning the stacks of the example's 10,000 workers took 31% of the time, so it now starts a goroutine per payment.
That gained nothing measurable: three runs took 66 to 105 µs. A payment allocates about 3 KB, of which two copies of each batch were 20%. A codec that passes the encoded batch on removes them;
its gain is not measured. The builder's messages are another 30%, and are the next thing to try.

A pause of 400 µs between batches took Go from 56–65 to 52–59 µs with four threads. That is within the noise and delays provisional answers, so it was not kept.

Not tried: builds from the Go module proxy and from Maven Central. `go.mod` names a later gRPC than the tested 1.33, and there is no `go.sum`.

## The rules in 0.3.0

T is the failover timeout.

Each address of a name is an **endpoint**. The caller's endpoints come first, and then two nodes of each site, which the cluster names. A connection carries requests only after its node has shown the
expected cluster id. Only a confirmed answer shows that a node works, because an isolated one still gives provisional answers and serves local reads.
A **probe** is four look-ups on arbitrary shards, so one failed shard causes no failover.

| Event | Reaction |
|---|---|
| The connection ends. | The requests move to the next endpoint at once. |
| A confirmation takes T/3. | All endpoints are probed. |
| Nothing is confirmed for T, or for T/2 no message arrives and no second connection opens. | The requests move to the first endpoint that confirms probes. |
| For T, probes take over twice as long as those of the fastest endpoint, plus T/5, also on a second connection. | New requests move. |
| A preferred endpoint has confirmed probes without being slow for 2 T. | New requests return to it. |
| A request has kept failing for 2 T. | Every second resend goes to another endpoint. |
| A connection is silent for 10 T. | It is replaced, even if no other works. |

A long transfer looks like a stall, so a request waits four times longer after each stall before it moves again.

All five libraries read [the feed](../../docs/applications/feed.md) with one loop, on a connection of its own. It calls `ReadFeed` at each of the caller's endpoints in turn, and puts the addresses that a node returns
before the remaining ones. Each batch that the consumer has handled sets the cursor of the next call. A stream that is silent for 4 s plus T is given up.
After the last address the loop starts again, unless it has had no batch for the client's timeout.

## All five libraries, installed

`tests/conformance/benchmark.py` installs each library outside the checkout by the commands of the manual, and builds its wallet against that. `examples/wallet_traffic` is that program for C++ and Python. It pays among 1,000 accounts
of Virginia, with Virginia's node as its first endpoint, and checks every balance at the end. Each run gets a new five-site cluster with one worker per node, without TLS. A fault hits Virginia at 1,000 payments a second. The rate is
normal from the end of the last half second with less than 80% of it.

These are the ranges of three runs, on 32 cores with a load average of 140 to 210, at a raised priority. The CPU time is that of the whole program, over 4 s after a warm-up of 4 s. **In all 90 runs each payment applied once.**

| | C++ | Python | Go | Java | TypeScript |
|---|---|---|---|---|---|
| Normal rate after a crash, s | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| After a pause, s | 0.8 | 1.0 | 0.8 | 0.8 | 0.8 |
| After the site's isolation, s | 1.3-1.4 | 1.3-1.4 | 1.3 | 1.3-1.4 | 1.3 |
| CPU per payment at 1,000/s, µs | 167-193 | 444-470 | 339-396 | 830-880 | 261-287 |
| At 20,000/s offered, µs | 12-13 | 49-51 | 46-47 | 35-52 | 47-52 |
| Highest rate with 20,000 pending, thousands per second | 68-70 | 19-27 | 67-78 | 68-71 | 32-36 |
| CPU per payment at that rate, µs | 4.3-4.7 | 37-52 | 32-36 | 25-28 | 34-40 |

Python and TypeScript fill their one thread. C++, Go and Java reach the same rate, so that is probably the limit of the one worker, and a lower bound for them.

The first version of this measurement kept one cluster for all runs, and reported recovery from a crash after 0.0 s. Virginia was on probation after its second failure, so it led no shard. That version ran at normal priority
under a load average of 250 to 300, and had late dips of the rate that counted as recoveries of 4 to 6 s in five runs.
