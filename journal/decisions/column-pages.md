# Column pages

## Problem

Tables took 90 bytes per transaction and copy. Row deltas removed the bytes that equal the previous row's, but spent a bit on each byte, and a whole byte on
a decimal digit or on the sign of an integer. A page also had to be decoded from its start.

## Design

Only the last design was built.

| Design | Assessment |
|---|---|
| zstd on each page | By the log's measurements, several times the CPU, and no access to one row |
| Byte planes | A transposition in each direction, and a row is gathered from some 40 planes |
| One shape for the whole row | The sizes of names and values multiply into about ten shapes a page, each with a header as large as several rows |
| One padded shape per column | A varint of another length shifts all later fields, which then look random |
| **Three columns, with one shape per size, and the varying bits of each string side by side** | One `pext` or `pdep` per word. A row's position follows from the selectors, so a page is searched by bisection and read backwards |

A bit that always equals its lower neighbor is not stored, which removes the sign bits of integers at any offset. One addition restores them. The four bytes of a
partition's hash are computed again, a repeated partition takes only its selector, and so does one of up to eight item names.

Processors without a fast `pext` use a loop over the groups of bits, whose speed was not measured.

Bytes per row in the tables of a real cluster under `payments`:

| Family | Shapes and selectors | Head | Tail | Value | Filter and index | All |
|---|---|---|---|---|---|---|
| Stamped | 1.1 | 1.7 | 3.5 | 18.1 | 0.8 | 25.4 |
| Requests | 2.3 | 9.9 | 2.8 | 10.3 | 2.1 | 27.5 |
| Items, before their names became selectors | 0.7 | 2.4 | 1.25, now 0.12 | 1.8 | 2.3 | 8.6 |

That is 57 bytes per transaction and copy. Of these, 19 are the random bits of the request id, which the history entries repeat, and 6 are its digest.
With `opaque`, a stamped row takes 50 bytes, 42 of them random. By themselves, column pages cut the flushes of `storage_benchmark` from 340 to 191 bytes for three
copies, and its compactions from 44 to 26. [The history tables](history-tables.md) have the totals.

## CPU

**Encoding costs more than before.** Both changes together raise a flush from 1.75 to 2.24 us per transaction. The fewer compactions recover 0.2 us of that in the first
300 s of `payments`, and 1.5 us in the model of a 6 TB store.

| Finding the varying bits | Share of the benchmark's samples in the encoder |
|---|---|
| One pass per word, with scalar registers | 6.8% |
| One pass over the rows, with vectors that accumulate in memory | 7.7%: each row waits for the previous one's stores |
| **A list of rows per shape, with vectors in registers** | 6.0% |

Reads of cached files, in us, from a throw-away program on a busy machine. Each cell is the range of three alternations:

| Read | Before | After |
|---|---|---|
| One balance | 4.0-5.9 | 4.2-4.5 |
| One record of 54 bytes | 5.9-6.3 | 2.5-3.6 |
| One value of 100 random bytes | 4.2-4.3 | 3.8-4.1 |
| One value of 1 MiB | 297-331 | 281-375 |
| 1,000 records; backwards | 78-90; 85-105 | 83-87; 78-89 |
| 1,000 values of 100 random bytes | 84-92 | 77-88 |

The first version scanned random values at a third of the old speed, to save 5% of their bytes. Columns must now save 10%. Skipping constant words, and
reading blocks where they are, without a copy, brought the records level. The tables are thus a small part of the 1.7 ms that a server spends on such a scan.

## A cheaper flush

    perf record -F 3000 build/storage_benchmark DIRECTORY --replicas 3 --rate 60000 --memory 500MB --interval 10 --intervals 1 --checkpoint-transactions 60000

The builds ran at the same time, on a machine with load averages of 130 to 200. The cells are samples of the flush threads, of about 5,500 in all, in two runs. The bytes of the tables do not change: 192 are flushed per transaction.

| Change | Function | Before | After |
|---|---|---|---|
| The encoder pads all shapes to one field count, treats a repeat as a shape without fields, keeps an array of strings per shape, and writes eight selectors at once. A copy is compiled for AVX2 | `encode_column` | 1,339; 1,330 | 830; 771 |
| A filter sets the eight bits of a hash in one vector | `BloomFilter` | 208; 203 | 128 (one run) |
| The search of the item summary is inlined | `ItemSummary::add_item` | 343 (one run) | 291; 205 |
| The insertion sort of a partition's rows is inlined, and moves instead of swapping | `sort_entries` | 342 (one run) | 289 (one run) |

Together they lower a flush from 2.87 and 2.93 us per transaction to 2.62 and 2.69, or by 8%; the first of those runs lacked the last change. **The roofline of 1.7 us for flushes and compactions is missed.** The profile is flat. Of a flush before these changes, sorting and gathering
the rows took a quarter, the columns a quarter, and the kernel a fifth. Compactions added 1.0 to 1.2 us in runs of 20 and 40 s, and statements 1.0 to 1.2, of which the kernel had about 40%. A large step needs fewer rows per copy: followers that receive the leader's tables, which was not built.
