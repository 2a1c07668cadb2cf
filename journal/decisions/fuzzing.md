# Fuzzing the parsers that need a cluster

## Problem

Peer packets, session frames, node records and transactions are only meaningful to a running cluster. Their four targets
started a simulated one for each input, and got 700 to 6,000 runs in 90 s under libFuzzer with ASan and UBSan.

## Options

Runs per second on one core, over the first 20 to 25 s:

| Option | `worker_packet` | `session_frame` | `node_record` | `transaction` |
|---|---|---|---|---|
| One cluster for 300 ms of simulated time, with an input every 0.5 ms | 210 | 235 | 207 | 571 |
| The same without libFuzzer's entropic schedule (chosen) | 1,444 | 2,001 | 972 | 7,602 |

The wrong guess was that the cluster's start was the whole cost. Once it was shared, a profile put 68% of the time in
libFuzzer's `UpdateFeatureFrequency`, which is slow with 40,000 features, and 11% in the target.

In 180 s each, the four then ran 197,684, 377,310, 252,207 and 741,891 inputs without a crash.

`session_datagrams` ran 24 inputs a second, because its corpus had inputs of 130 KB and it sent three frames per datagram.
With at most 32 datagrams and a quarter of the sends it runs 1,605, at the same edge coverage (1,482 against 1,471).

A fork for each input was not built: it would keep inputs independent, but the child's coverage counters do not reach
libFuzzer. With a shared cluster a crash can depend on earlier inputs, so the program logs them for replay. Coverage is
also credited to inputs that only happened to precede a timer, which inflates the corpus.

## After epoch compression, relays and the own table format

Two of the three were out of the fuzzers' reach. No target read a table, and the recorded cluster never had a cut link, so the corpus
had no relayed packet. `table_file` is new, and building a corpus now fails if it lacks a relayed packet, a compressed epoch or one of
the three codecs of a page.

Each target then ran for 120 s on one core, from its own corpus, with ASan and UBSan. None crashed.

| Target | Inputs | Edges | Reached |
|---|---|---|---|
| `worker_packet` | 97,976 | 10,904 | 49 inputs of the final corpus reach the relay's handler |
| `session_frame` | 484,099 | 11,221 | 6 do |
| `node_record` | 191,730 | 10,444 | |
| `transaction` | 995,125 | 10,058 | |
| `replica_disk` | 6,052,544 | 1,083 | In 50,000 further inputs, LZ4 decoded 281 epochs and refused 477 |
| `log_segment` | 572,906 | 843 | |
| `table_file` | 516,475 | 873 | 94 inputs of the final corpus reach the row deltas. In 50,000 further inputs, LZ4 decoded 4,364 blocks and refused 915 |
| `handshake_datagram` | 4,632,511 | 461 | |
| `session_datagrams` | 146,881 | 1,598 | |

The counts of inputs are from `-print_coverage=1`, and those of LZ4 from a preloaded wrapper of `LZ4_decompress_safe`. Debian's LZ4 is not
instrumented, so it gives no coverage, and ASan sees only the accesses of its callers. Tables of version 1 are parsed by RocksDB, and are
not fuzzed.
