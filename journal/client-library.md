# Client libraries

## Problem

At 1,000,000 transactions/s the clients share one machine with the servers, so the C++ library may use about 2.5 µs of
CPU per five-operation transaction, building and both answers included. One gRPC message per transaction costs 30 to
66 µs, and so does one thread wake-up.

## Design

- The builder writes protobuf wire bytes. A send copies them, and never builds a message.
- Requests are pooled objects with one lock acquisition each. They have no timers: all are scanned when the earliest
  deadline may have passed. Answers are parsed in place, and copied into one reused `Result`.
- Under load the client's thread sleeps for 400 µs and then polls, so neither submissions nor answers wake it. gRPC 1.51
  has only millisecond timers, so a deadline on the completion queue could not do this.
- Only confirmed answers count as health. A node that is cut off still answers pings and provisional requests, and a
  timeout per request would move all traffic to a remote site whenever one shard is slow. Probes on random shards tell
  the two cases apart.
- Python has one dispatcher on an event loop. The blocking client runs that loop in a thread, and steps the same
  interactive coroutine without a loop.

## The cost with a real round trip

The fake node below answers at once, so requests were still cached, and the library seemed to cost 1.5 µs. In a cluster,
the library and the load generator cost 9 µs per transaction and the front end 3 µs. A request was a pooled object with
three heap buffers, taken from a last-in-first-out list. After a few round trips those were scattered, and each final answer
cost about five dependent cache and TLB misses, which the profile showed as `memmove`.

These runs replace the protocol core by an echo with final answers after 72 to 222 ms, and drive one node with one generator
of `payments` at 200,000/s. Figures are µs of CPU per transaction, from the threads' scheduler statistics. The host's other
load moved all of them by up to 40%, so each row is a pair of consecutive runs.

| Change | Library and generator | Front end |
|---|---|---|
| Requests with inline bytes in a `SlotRing`; requests and answers parsed in place and written into gRPC's slices; the front end's slots in a ring, at 32 bytes | 5.62 to 3.27 | 1.92 to 1.06 |
| The generator runs on the client's thread (`schedule_task`), with its requests in a ring, SplitMix64 and no lock | 4.08 to 2.61 | |
| Prefetches in bursts of 32, and Abseil's deadlock detector off in the generator (three runs, not paired) | 2.03 to 2.27 | 1.19 to 1.27 |
| Not kept: an option that names the caller's state for the library to prefetch (three pairs) | 2.03, 2.27, 2.19 to 2.29, 2.10, 2.07 | |

The parts of a row were not measured apart. What remains is flat: the kernel and gRPC 25%, and no function above 9%. Wake-ups
and system calls cost a busy thread 0.1 to 0.2 core whatever its rate. So at 100,000/s per node the same changes gave 7.6 to 3.5 µs
and 3.0 to 2.0 µs (one pair), and a generator at 30,000/s costs 8 µs.

A ring that skips the slots in use was chosen over chunks that are freed as a whole. One slow shard would pin every chunk,
and memory would grow with the rate times the timeout.

Of a payout to 5,000 accounts (24 ms of server CPU) the front end takes about 2.5 ms, and of a put of 1 MiB (16 ms) about
1.5 ms. The client takes 2.6 and 2.0 ms. The rest is in the workers, the transport and the log.

## Interactive transactions on hot keys

A cross-region commit needs its keys unchanged for one round trip, so a key admits about 7 of them per second, and the most
popular accounts of `interactive` get several times that. No policy of the client changes this bound. Counting an attempt's
own duration towards the backoff made 15% more attempts, and left as many of 80,000 transactions unfinished: 421 and 452,
against 414 and 439 (10,000/s, 1,000,000 accounts, a timeout of 6 s). It was not kept. A queue per key in the client, which was
not built, would only choose which calls time out. Relief needs a read that reserves its key, so that the hot key can be read
last and decide; even that helps only the clients at the hot key's site.

## Measurements

`build/test_programs/client_benchmark` without arguments is a fake node that sends both answers at once. With that node's
address it measures the C++ library, and `tests/client/benchmark/client_benchmark.py ADDRESS` measures Python. Figures are
the CPU time of the whole client process per request. Each is one run on six cores of a shared machine, where repeated runs
differ by up to 2x.

| Case | C++, µs | Python asyncio, µs | Python blocking, µs | Python, unary call without the library, µs |
|---|---|---|---|---|
| Transfer, 5 operations | 2.1 at 200,000/s; 5.5 at 50,000/s | 51 (100) | 95 (132) | 204 (266) |
| Get 8 bytes | 1.4 at 200,000/s | 42 (76) | 44 (74) | 201 (238) |
| Scan 1,000 rows | 540 | 2,270 (2,520) | 2,960 (2,630) | 1,920 (2,010), rows not converted |
| Payout, 5,000 adds | 500 | 13,800 (31,800) | 15,300 (30,900) | 14,000 (33,200) |
| Put 1 MiB | 1,600 | 2,400 (2,460) | 2,710 (2,870) | 1,460 (1,380) |
| Get 1 MiB | 3,300 | 5,390 (5,730) | 5,710 (5,830) | 2,380 (2,500) |

In parentheses: with operations built as generated messages, and a timer per request. The stream gets both answers, and the
unary call only the final one. A load generator should use few clients, each at 200,000/s or more.

On a local five-site cluster, a Python request to a Tokyo shard committed in 0.11 s after its node was killed or
stopped, in 1.15 s after it was paused and in 1.12 s after it was cut off. The `add` command (C++) took 0.17 to 0.18,
1.25 and 1.17 s. Each is one run.

## Options tried

| Change | Result, alternating runs | Kept |
|---|---|---|
| C++ transfer at 200,000/s, final version | 1.39, 1.81, 1.96 µs | |
| `batch_interval` 0 | 1.92, 1.94, 2.53 µs. The gain of pacing is small here because the benchmark submits in bursts, and an overloaded machine batches by itself. | no |
| Prefetching requests before admission and before answers | 1.72, 1.43, 2.42 µs: within the noise. The fake node answers at once; with 100 ms between the answers, requests leave the cache and this may gain more. | no |
| Python payout, the worst gap to C++ (about 100x): frame the encoded operations instead of parsing them into an `ExecuteBatch` and serializing that | asyncio: 39, 42, 48 ms before and 27, 36, 22 ms after. Alone, the removed step took 1.35 µs per operation, against 1.85 for building and 1.0 for the first serialization. | yes |
| Python: copying enum values out of the generated class | A wrong guess: reading one takes 0.02 µs. | no |
| Python: encoding operations by hand | First rejected: 0.92 µs per operation in a loop, against 1.06 for protobuf plus its serialization. That loop was misleading; in the library it halved the payout (table above), together with a hand-encoded header and one expiry timer for all requests. | yes |
| Handing the batch string to gRPC with a deleter, to save a copy | ThreadSanitizer reported the deleter, which gRPC may run on any thread. | no |

## A client that stopped reading

At 1,000,000/s, one stall of a few hundred milliseconds cut a site's throughput to a quarter for the rest of the run, with idle
processors. The disk and the rate controller were suspected for almost an hour, because the stalls came from the host and the
collapse appeared on some machines only. Pausing a node for 300 ms reproduced it every time, and `ss` then showed 2 MB unread in
the client's socket. A client that could not send was woken by each of its own tasks, and returned from polling at each wakeup,
before gRPC had looked at the socket. It now polls on. A test with an in-process node passed without the fix, because the
server's threads poll all sockets of a process.
