# Client libraries

## Problem

At 1,000,000 transactions/s the clients share one machine with the servers, so the C++ library may use about 2.5 µs of
CPU per five-operation transaction, building and both answers included. One gRPC message per transaction costs 30 to
66 µs, and so does one thread wake-up.

## Design

- The builder writes protobuf wire bytes. A send copies them, and never builds a message.
- Requests are pooled objects with one lock acquisition each. They have no timers: all are scanned when the earliest
  deadline may have passed. Answers are parsed into one reused message and one reused `Result`.
- Under load the client's thread sleeps for 400 µs and then polls, so neither submissions nor answers wake it. gRPC 1.51
  has only millisecond timers, so a deadline on the completion queue could not do this.
- Only confirmed answers count as health. A node that is cut off still answers pings and provisional requests, and a
  timeout per request would move all traffic to a remote site whenever one shard is slow. Probes on random shards tell
  the two cases apart.
- Python has one dispatcher on an event loop. The blocking client runs that loop in a thread, and steps the same
  interactive coroutine without a loop.

## Measurements

`build/test_programs/client_benchmark` without arguments is a fake node that sends both answers at once. With that node's
address it measures the C++ library, and `tests/client/benchmark/client_benchmark.py ADDRESS` measures Python. Figures are
the CPU time of the whole client process per request. **The 32-core machine was shared**, with a load average of 5 for
the first C++ run and 100 to 170 for the others, and repeated runs differed by up to 2x.

| Case | C++, µs (first version, one run) | Python asyncio, µs (3 runs) | Python blocking, µs (3 runs) |
|---|---|---|---|
| Transfer, 5 operations | 2.3 at 200,000/s; 5.9 at 50,000/s | 110-132 | 120-160 |
| Get 8 bytes | 2.3 at 200,000/s | 71-91 | 80-96 |
| Scan 1,000 rows | 620 | 5,100-8,400 | 6,500-9,700 |
| Payout, 5,000 adds | 480 | 22,000-36,000 | 22,000-41,000 |
| Put 1 MiB | 1,600 | 3,600-3,700 | 4,000-5,400 |
| Get 1 MiB | 2,400 | 4,800-6,300 | 5,200-6,300 |

The two C++ transfer figures imply about 1.1 µs per transaction plus 0.24 cores per busy client for wake-ups and system
calls, the benchmark's own pacing thread included. So a load generator should use few clients, each at 200,000/s or more.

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
| Python: encoding operations by hand | 0.92 µs per operation, against 1.06 for protobuf plus its serialization. It would duplicate the wire format. | no |
| Handing the batch string to gRPC with a deleter, to save a copy | ThreadSanitizer reported the deleter, which gRPC may run on any thread. | no |
