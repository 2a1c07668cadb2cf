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

### The bound, and what the client does within it

Two commits on one key cannot have overlapping windows from the read to the decision. A window is at least the round trip to the
other account's site, which is 111 ms on average, so a key admits 9 commits per second. With Zipf 0.6 over 975,000 accounts the
hottest is in 0.32% of the transactions. So the workload's bound is 2,800/s, and 20,000/s offers that key seven times too much.

The library exceeded the minimal window in two ways. A read of two shards was a distributed transaction, which held locks for a
round trip. And a local hot value aged for a round trip while the remote one was fetched. These runs last 20 s with a timeout of
20 s and 100,000 accounts, where the bound is 1,100/s. The runs of a column shared one seed and eight cores, at the same time.

| Variant | 1,500/s: p99 in s, unfinished, aborts | 1,000/s | Kept |
|---|---|---|---|
| Before | 9.7, 97, 1,468 | 1.8, 13, 347 | |
| One read request per partition | 6.9, 109, 168 | 2.7, 32, 47 | |
| That, with the backoff capped at 16 ms instead of 256 | 10.1, 130, 206 | | no |
| That without the cap, and a key that conflicts twice in a row is read alone | 2.8, 49, 182 | 1.6, 14, 67 | yes |
| The kept variant with the cap | 3.6, 48, 265 | 1.6, 10, 86 | no: 16 to 39% more retries |
| Reading the key alone after its first conflict | 3.6, 55, 178 | 1.4, 15, 62 | no: it wastes attempts if several keys change |

Separate reads alone leave more transactions unfinished, probably because the locks had acted as a weak reservation.

With 975,000 accounts, every transaction finishes at 1,500/s (three seeds, p99 0.51 to 0.52 s). At 2,000/s, 1 and 0 of 40,000 did
not. The change does not measurably raise that rate: the previous release also finished all at 2,000/s with the second seed. At
4,000/s it left 44 unfinished instead of 57, with 128 aborts instead of 801. With four clusters on the eight cores, 2,000/s left 4
instead of 10. Near the bound the distant sites starve, because they need the longest interval without a commit.

Not built: letting an attempt read the same client's unconfirmed writes. The checks compare values, so it would be safe. But 60% of
a hot key's transactions come from its own site, and those execute in the order of their remote votes, which the client cannot
control. It could at most double the rate.

## Sizes that nobody tuned for

`tideline bench operations` gained 10,000 rows, remote values of 1 MiB and transactions near the limits. It now subtracts the
nodes' idle load, which was 2 ms of each transaction at 100/s. The runs below used eight cores, and the host's load moved their
figures by up to 2x. One pass over 1 MiB (a copy or a checksum) takes about 70 µs in the profiles.

| Case | Roofline of the nodes | Measured | Where the rest is |
|---|---|---|---|
| Put 1 MiB | 16 passes, 1.1 ms: a receive, a digest, two checksummed transfers, three logs and three stores | 9 to 17 ms | Workers 40%, transport 33%, log 19%, front end 9%. The leader copies the value about 14 times, each about 1% of the total. |
| Get 1 MiB | 2 passes, 0.15 ms | 2.5 to 4.6 ms | Seven copies and three fills in the worker. With both answers the value is sent twice. |
| Put 64 KiB | 0.07 ms | 0.8 to 1.8 ms | The same as for 1 MiB, per byte |
| Scan 1,000 rows | 0.05 ms at 50 ns per row | 0.8 to 1.2 ms | For 10,000 rows: the store, the worker and the front end a third each |
| Payout to 5,000 accounts | 6 ms at one TLB miss per row and replica | 11 to 31 ms | Flat, but for the overlay's partition table (19% of the workers) |
| Append 16 bytes to 64 KiB | 0.02 ms | 0.6 to 1.1 ms | The log carries the whole result, because followers only write |

These costs are linear and have no single cause, so they stay. The cases below were not linear, or had one cause. Each
figure is a run, alternating.

| Case | Cause and change | Before | After |
|---|---|---|---|
| 1,000 puts and scans in turn | After every eight store reads the worker ran all earlier operations again. With 33 such transactions in flight, some were rolled back. The first scan waits for the rows of all instead. | Workers 45, 46 ms | 18, 30 ms |
| Scan and rewrite 10,000 rows | The scan emptied a heap of all buffered versions, comparing whole keys. A large scan radix-sorts them instead. | Scan threads 40, 47 ms | 11, 17 ms |
| Scan 10,000 buffered rows | The same | 3.9, 3.8 ms | 1.4, 2.0 ms |
| The last 20 of 10,000 buffered rows | Not kept: sorting for every scan | 2.4 ms | 3.0 ms |
| Python, check a range of 1,000 rows | Entries are encoded by hand, not as messages | 3.6, 3.8 ms | 1.2, 1.4 ms |
| Python, 1,000 puts | A table of varints, and one join less | 3.4, 3.1 ms | 1.8, 2.3 ms |
| Python, 1,000 gets | That table, and no `HasField` per result | 3.5, 3.3 ms | 2.5, 2.3 ms |
| Python, scan and rewrite 1,000 rows | Those, and no merge without buffered writes | 18.3, 17.6 ms | 13.2, 11.3 ms |
| Python, put 1 MiB | A wrong guess: fewer copies gain nothing measurable beside `grpcio`'s | 4.1, 4.4, 3.6 ms | 4.7, 4.7, 3.5 ms |

The C++ library also shares a large request's bytes with gRPC. The copy was 9% of the client's profile for a put of 1 MiB, which is
within the noise of a run. Every scan still walks all buffered rows of its partition, so 1,000 scans of one partition take 30 ms in
the store. Uncached keys restart an evaluation after every 128 reads, which is also quadratic and was not measured.

## Measurements

`build/test_programs/client_benchmark` without arguments is a fake node that sends both answers at once. With that node's
address it measures the C++ library, and an earlier form of `python/benchmarks/operations.py` measured Python. Figures are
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

## Closing a Python client

`grpcio` awaits a call's status in a task of its own. `close` did not wait for it, so its completion could arrive after the event loop had
closed, and another client's loop then logged "Event loop is closed". That took a node that had not answered yet, and one core: 6 of 600
closes logged it, and 0 of 600 with the fix. The search also found a hang. `wait_for_connection` never returns for a call that is
cancelled while it connects, so `close` blocked forever on a node that accepted the connection and sent nothing.

`close` now cancels that wait, and awaits the status task and the pending write. `grpcio` does not expose the task. A first version took
every task created during the call's first step, and deadlocked when another thread started `close` in that interval; it now takes only
`grpcio`'s tasks. The cost is that a blocked write delays `close` until the keepalive timeout. With 36 MB submitted to a paused node, `close`
took 10.5 s in one of two runs and 16 ms in the other. A loop shared by all blocking clients was not built: it would not help `AsyncClient`.

## Edge cases in 0.3.0

[The manual](../../docs/applications/cpp-and-python.md) has what every user needs. These are the remaining rules.

### Python

- Cancelling a call does not cancel its transaction, also if that waits for capacity. Only a task that has not begun sends nothing, and
  a `transact` whose body has not returned commits nothing.
- Close all clients before a `fork`, and create new ones after it. `grpcio` does not work in the child of a process with an open
  client, so the library raises `RuntimeError` there. If the library is the first user of `grpcio` in its process, it selects `poll` for all of them, because
  forked workers would share an epoll instance. `GRPC_POLL_STRATEGY=epoll1` in the environment overrides that.
- A call also raises `RuntimeError` after `close`, after the interpreter has begun to finalize, and on a second event loop of one `AsyncClient`.
- The threads or tasks of a `transact` body may share its transaction. One that uses it after the body has ended gets `RuntimeError`.
- An exception of a callback is logged. On the main thread, `SystemExit` and `KeyboardInterrupt` end the program as usual.
- `close` waits until `grpcio` has ended its operations. That takes about 10 s if a large write to a paused node is blocked.
- If a process uses an `AsyncClient` and another client on a second event loop at once, `grpcio` logs harmless `BlockingIOError`s; a
  blocking `Client` has its own loop.

### Interactive transactions

A scan with buffered deletes in its range also reads the rows that they hide, and up to as many more, or 64. These count against the limit on results.

- A result, a rejected write or an exception leaves the call only after the reads are confirmed. If they cannot be
  confirmed, the result is aborted. A rejected write must also fail at that point, or the body runs again.
  So must a rejected read, in a fresh snapshot, which needs the leaders of all shards.
  A limit on the whole transaction is not tested again: that on results, and `VALUE_TOO_LARGE` if the appends could produce 16 MiB.
- The commit starts at `id_partition` if the call has a `request_id`, and otherwise at the partition of the first read. Choose
  one in the client's own region.
- If the same key fails its check twice in a row, the next attempt reads only that key again, and reuses the other values.
- `failed_operation` of a rejection counts the body's writes only.

In Python, the threads or tasks of one body, such as those of `asyncio.gather`, may interleave differently in each run, unless one reads, puts, deletes or appends to a key that
another writes. The commit of such a body has three more operations, which store 8 bytes for each read and write. Only the Python library recognizes its repeat.

### Overload

An overloaded node refuses a send with a retry hint. The request then waits in the library until the hint has passed and the cluster has spare capacity, or until shortly before its timeout.
The library resends one such request for each confirmation that it gets, and pauses while more than about 3% of its sends are refused.
So the backlog of an outage is worked off, and that of an overload does not displace new requests.

The budget does not apply while the client has at most 256 unfinished requests, nor to a request that may already have taken effect.
