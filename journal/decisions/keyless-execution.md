# Execution without overlay keys

## Problem

The workers ran 43,200 instructions per transaction of `payments`, and the executor about 11,000 of them. Each piece created a partition and three keys in an ordered tree, and destroyed them
a microsecond later. With 100,000 accounts, most partitions have a second transaction in flight. The keys and their locks then lived for two round trips, and the executor took about half of the
workers' time, mostly in cache misses.

## Method

[The replay](../../tools/replay/README.md) with 15 shards and one worker per node. Instructions are per transaction, for all three copies, and repeat within 0.3%. The machine was overloaded, so times
vary by 40%, and compare only within a pair: both builds ran on one core at the same time.

## Changes

| Change | `payments` | `merchant` | How it was measured |
|---|---|---|---|
| Before | 43,200 | 81,500 | |
| A piece in a partition without keys runs against the store (`KeylessEvaluator`) | -3,000 | -2,700 | Removed from the final build |
| `WriteBuffer::append_row` bounds the row's size, and writes it in one pass | -700 | -1,100 | The same |
| A request row in a busy partition gets no key until something reads it | 0 | -260 | The same. The hot worker's time fell by 2, 4 and 4% in three pairs. |
| A partition remembers its last key of each kind | -300 | -1,000 | Before and after, with shorter row plans and an inlined effect encoder |
| The keys of request ids are hashed | -270 | -1,000 | Before and after. With 1% resends, they had filled the hot partition's tree. |
| All of these | 38,600 | 73,900 | |

**Deferred peers** came last. Pieces with only adds and stamped puts commute, so up to eight of them share a partition without keys. A new one decodes the effects of the others to bound its item's value.
In `transfers` with 100,000 accounts at 200,000/s, the workers' time fell from 18.1 to 15.3 us and from 25.5 to 21.8 us (two pairs). That includes prefetching the next piece's partition.

Prefetching peers and keys before a batch of write sets resolves saved another 4% there, and nothing in `merchant` (three pairs each).

The fast path handles only a piece that passes without any dependency, and declines everything else. So rejections, waits and duplicates still have one implementation.

## Not kept, or not built

| Option | Result |
|---|---|
| Word-sized varints in `append_row` | 50 instructions more: most integers are short. |
| Huge pages for the heap | Within the noise, as [before](performance.md). |
| One table for partitions and deferred keys | Not built. Once most pieces create no partition, that table is small and cached. |
| A summary object for each shared partition | Not built. It would also serve a hot account, but one read or resend turns that into keys for good. Peers need no object of their own. |
| A faster request digest | Not built. SipHash takes 630 instructions, but stored rows depend on it, and a weaker hash would let a crafted request pass as a duplicate. |

## What remains

With the batches of the commit path, `payments` takes 34,200 instructions, against a roofline of 12,000. No part is large:

| Part | Instructions | Why it stays |
|---|---|---|
| Turning effects into buffered rows, 10.6 rows on three copies | About 6,000 | Each row is decoded from the log and encoded for the buffer. Only a log in the buffer's format would avoid that, at the cost of WAN bytes. |
| Packing and unpacking records | About 4,900 | It also trades CPU for WAN and disk bytes. The leader unpacks its own epochs, because the checkpoint needs the decoder's state. |
| Evaluation, locks and write sets | About 5,000, with the digest | Pieces still exist on the fast path, since the origin, participant and decider all receive their results through them. |

## Tests

`KeylessEvaluator.AgreesWithTheGeneralEvaluation` and `DeferredPeers.AgreeWithTheGeneralEvaluation` run random pieces on two executors, of which one always has keys. The second first used an executor without
a row cache as its reference, and differed in one dependency; that executor also resolves writes later, so it now keeps a lock instead. The planted bugs are `ignore_deferred_peers`, `resolve_without_peers` and
`ignore_unindexed_requests`.
