# The encoding of epochs

## Problem

At 1,000,000/s the disk is the limit, and the log was half of what a `payments` transaction wrote. Its records have 184 bytes, which LZ4 on each
epoch reduced to 98, or to 107 in the smaller epochs of 250,000/s. [An earlier entry](disk-contention.md) concluded that the rest is random. It is not: LZ4 needs
four equal bytes in a row and pays three for each match, and the constants of a record lie between varying fields of one to four bytes.

The goal was 55 bytes per copy, no more bytes than LZ4 on any traffic, and no more CPU than LZ4 for one encoding and three decodings.

## Method

Five nodes with 15 shards ran 62,500/s for 5 s on 4 million accounts, with epoch intervals of 8 ms and of 1 ms. That gives 33 and 6 to 7 transactions per epoch,
about as the full cluster has at 1,000,000/s and 250,000/s. A throw-away program read the segments, passed each shard's records through each
codec, and compared the result with the input. Bytes are per transaction and copy. They include the epoch's header and the definitions of templates, but not the log's framing
and padding. The transactions are counted from the writes, which are 80%. The machine was oversubscribed throughout, so only ratios of times mean anything.

## Results

| Bytes | `payments`, 33 per epoch | 7 per epoch | `opaque`, 33 per epoch | 6 per epoch |
|---|---|---|---|---|
| Plain | 183.6 | 183.9 | 183.5 | 184.4 |
| LZ4 on each epoch | 98.2 | 106.8 | 122.4 | 133.7 |
| Templates learned anew in each epoch, then LZ4 | 78.9 | 104.0 | 106.7 | 135.3 |
| **Templates that span epochs** | **55.6** | **56.0** | **88.5** | **89.6** |

What each part gains, measured by removing only that part, at 33 per epoch. LZ4 then recovers some of the loss, so these do not add up.

| Part | `payments` | `opaque` |
|---|---|---|
| State that spans epochs | 23.3 | 18.2 |
| Only the varying bytes of a string of fixed size | 8.2 | 4.3 |
| Clocks, indexes and ids against counters | 6.3 | 7.1 |
| Names as a constant prefix and a number | 4.3 | 5.1 |
| Separate templates for negative and other integers | 2.4 | 0 |
| A request id inside a value is copied | 2.3 | 0 |
| `Commit` copies the vector and the verdict of its `Writes` | 1.5 | 1.4 |
| Digests as 8 bytes instead of a varint | 1.2 | 1.1 |
| Learning anew after 16 MiB instead of 1 MiB | 0.4 | 0.2 |
| LZ4 on the packed body | 0.1 | 0.2 |

The salt, the terms, the item names and the constant fields of an attempt cost nothing, since they are in the templates. So the records themselves were not changed.

**The goal is missed by 1% here, and by about 7% with 40 million accounts.** Their numbers are a byte longer, in the name and twice in the history entry. The one run of that size was overloaded
and had elections, so its mix differs: 172.9 plain, 89.1 with LZ4 and 55.5 packed, which scales to 59.

Of the 55.6 bytes, about 13.5 are request ids, 6.4 digests, 9 the rest of the history entries, 4 names, 6 amounts and balances and 3 codes (estimated from the templates). The others are clocks,
positions and attempts. The entries repeat the account's number and the amount in binary, and a step that copies those would save about 6 bytes. It was not built, because
it suits this benchmark's layout more than applications in general.

`EpochSize` in `tests/protocol/epoch_codec_test.cc` compares eight other kinds of traffic with LZ4. Small random values are 10% smaller, documents 15 to 18%, and traffic with more shapes
than templates 1 to 4%. Large values and transactions of 20,000 operations stay plain under LZ4, and pay one byte per epoch.

## Decisions

- **State spans epochs.** An epoch of 7 transactions has about as many kinds of record as records, so by itself it has little to learn from. The variant in the table is the same codec
  with its state cleared, and takes six to eight times the CPU. No codec was designed for single epochs. The state was simple to keep right, because only `LogState` decodes, in order and after an
  epoch is durable. Truncation never reaches it, a new leader starts without state, and a checkpoint, and thus a snapshot, carries it. The price is that a reader cannot start at any epoch.
- **Templates are programs that know no record.** Packing runs a template against the record's bytes, and fails unless unpacking would restore them. So a mistake in the splitter or the learner, or a new
  field in a record, can only cost bytes. A codec written by hand for each record would have stated every record's layout a second time, in both directions.
- **The decoder restores the old bytes.** Open records are kept as bytes, in memory and in checkpoints, and are two thirds of all bytes. Decoding into structures would have to encode those again. It was not built.
- **Whole bytes, not bits,** so that LZ4 can still find what templates miss, such as a few distinct strings. It pauses for 64 KiB after it has gained less than 3%.

## CPU

| ns per transaction, best of seven passes | Encoding | One decoding | With three | Relative to LZ4 in the same process |
|---|---|---|---|---|
| LZ4 | 302 | 57 | 474 | 1 |
| First version: every record is split into fields to find its template | 501 | 137 | 911 | 2.1 |
| The last templates of that size and kind are tried first; varints without branches | 225 | 142 | 652 | 1.3 |
| **Counters by XOR; bounds checked once per record** | **186** | **105** | **503** | **1.06** |

Other runs of the last version had 1.06 to 1.17 for `payments` and 1.24 to 1.32 for `opaque`, where LZ4 skips the random bytes.

In the running cluster, `perf` gave these times for the codec's functions on all three copies, in us per transaction of `payments`:

| | 33 per epoch | About 7 per epoch |
|---|---|---|
| LZ4 | 0.73, 0.85, 0.73 | 0.90, 0.93, 1.01 |
| Templates | 1.52, 1.40 | |
| Templates, prefetched if the last epoch used them | 0.83, 0.86 | 1.39, 1.48, 2.05 |
| **If one of the last three did, and counters too** | **0.92** | **1.59, 1.36** |

So **the CPU goal is missed, by about 0.15 us for large epochs and 0.5 us for small ones.** The workers' total was 17 to 31 us. It varied with the machine's load, and the
build with LZ4 was an earlier commit. As a share of it, small epochs took 4.3 to 4.5% with LZ4, 5.8 to 6.8% in the third row and 4.7 to 5.0% in the last. What the smaller payloads save
in the log and the transport was not measured.

- The loop over recorded epochs hid the largest cost. In a node, a shard's templates leave the cache between two epochs, and 42% of the unpacking waited for their steps.
- Wrong guess: that mispredicted branches limit the decoder. Converting varints without branches gained nothing there. A transaction has about 28 steps, and their
  instructions count: a subtraction needs two conversions of a varint, but an XOR works on its bytes as they are. It costs 0.2 bytes.
- Trying recent templates first has a trap. A `Commit` template that copies nothing matches every `Commit`, and would take them all. It is never remembered as a candidate.
- Not tried: a leader that does not decode its own epochs. It would save a fifth of the time, but its checkpoints need the decoder's state at the applied index.
