# The cost of the commit path

## Problem

The workers ran 43,300 instructions per transaction of `payments`, at about one per cycle, against a roofline of 12,000. By time, about 36% was execution, 27% packing and
applying the log on three copies, and 25% messages and the objects of attempts. Most of the last part was cache misses: a decision, an acknowledgement or a report
is about objects that were last used a round trip ago, and each was found through two or three dependent loads.

## Method

[The replay](../../tools/replay/README.md) ran 15 shards on five workers at 250,000/s, which loads each as 1,000,000/s loads the default cluster. Instructions come from Callgrind.
For time, all builds ran at once on one core of an oversubscribed machine, three times. Its speed varied by a third between those runs, so only the ratios mean anything.

## Results

Each row includes those above it.

| Change | Instructions | Time, relative to the first row |
|---|---|---|
| Before | 43,300 | 1 (12.3 to 16.5 us) |
| Pieces run 16 at a time instead of after all inputs; dependency vectors return to their inline storage | 42,700 | 0.89 to 0.91 |
| Decisions are applied 16 at a time, after prefetching in stages; a report for the worker's own gateway is not encoded | 41,400 | 0.85 to 0.87 |
| One acknowledgement per pair of shards and heartbeat; a retained commit is its encoded record | 41,100 | 0.86 to 0.87 |
| Enums and booleans decode as one byte; a table dispatches messages; resolving skips the fields that no row needs; open records take half the memory | 38,500 | 0.82 to 0.84 |

The default layout, with 64 shards on 20 workers at 1,000,000/s, gained less: 5% and 13% in two such runs. Its one thread then has four times the state to keep cached.

A later profile by instruction showed three stalls that no count reveals. Removing them together saved 2 to 6% of the time in six such comparisons, of `payments` and `transfers`. They were not measured apart.

- `Decoder::read` copied itself in 16-byte words just after writing single members, so each load waited for those stores to retire.
- A prefetch of an unaligned object missed its last cache line.
- The headers of all arena chunks were 16 KiB apart, and so shared a few cache sets. Freeing an open record missed on its header.

## What did not work, and what was not built

- **Batches per pair of shards and iteration are empty.** With 64 shards there are 4,096 pairs, and a tick at 1,000,000/s has 800 cross-shard transactions. Only acknowledgements can wait
  long enough to form batches. Those gained no measurable time, although the profile had charged them 3%: the same commits still miss the cache once. They stay because they
  remove a message and a waiter per transaction.
- **One `Close` record for many commits** would save about 250 instructions, and change the log's format.
- **A routing plan from the front end** would move about 900 instructions to another thread of the same machine. The origin must still decode its operations, which is most of splitting.
- **A `Submit` without encoding** would save about 450, because the origin keeps the encoding for retries in any case.
- **A leader that does not unpack its own epochs** would save about 1,000, but its plain records would have left the cache by the time they are durable.

## What remains

Of the 38,500, packing and unpacking take 5,400, decoding the log and expanding its rows 7,000, the stores' write buffers 4,500, execution 11,000, and messages and attempts 7,000 (estimated from
the functions' own costs). Three copies each turn every record into rows, which is why the roofline needs followers that receive finished tables.

## The whole cluster at 250,000/s

With all changes of this entry and of [keyless execution](keyless-execution.md), three runs that alternated with 0.2.0 on 32 quiet cores took 38.6 to 40.2 µs of server CPU time per transaction, against 39.3 to 40.2.
So a fifth fewer instructions in the workers gained nothing at this rate, where fixed costs dominate. The default number of workers rose in between, and its share was not measured.
