# The history checker

## Problem

The guarantees are about what clients see, so the check may use only sends and answers. It has to cover every
operation, run after each of 100,000 simulator seeds, and hold a 30-minute run in memory. Deciding strict
serializability is NP-hard in general, so the workload must make the order visible.

## Options

| Option | Verdict |
|---|---|
| Replay in stamp order | Rejected without a trial. It trusts the system under test, and reads and rejections have no stamp. |
| Every transaction also appends to a version list of each key | Rejected without a trial. The append takes a write lock and observes the old value, so deltas would no longer commute, and a missing dependency would be supplied by the list. |
| List appends and a bank total only | Says nothing about rejections, bounds, deletes or scans, which is where this design is unusual. |
| Tagged writes, a dependency graph, and a search per partition | Chosen. |

## Design

1. **Outcomes first.** The workload determines the outcome of every write before the final reads: it resends
   the id, or sends another payload under it, which either takes the id or proves that the original ran. The
   later stages therefore have no unknown transactions. A request whose sends were all aborted is often
   abandoned, so that its writes must never appear. A commit is bounded by the send that executed it, not by
   its first send, which exposes a payment that relied on a credit that was rolled back and resent.
2. **Tags.** Each write to a partition has a unique tag: one character of a bytes value, or one of the low 48
   bits of an integer. The high 16 bits carry the money. A read of a sum then names exactly the adds in it,
   while the adds stay real deltas with real bounds.
3. **Graph.** A value names its base (a put, a delete or the initial absence) and the writes on top of it. Every
   other write precedes the base or follows the reader. A partition has at most 64 transactions, so the
   transitive closure is one word per transaction, and the rules run to a fixed point cheaply. The edges of all
   partitions and real time (a chain of one vertex per response) must have no cycle.
4. **Search.** For each partition, a depth-first search finds an order that extends the inferred one and in which
   a serial model gives every result, bound and rejection. This one mechanism covers escrow, `must_exist`,
   overflow, wrong types, range checks and several operations on one key. Stamps choose only which order is
   tried first.
5. **Bank.** Partitions that are replaced after 40 accesses never become hot for the scheduler, so five accounts
   live for the whole run. They are checked by totals and by intervals from prefix sums.

## What it cannot see

- The search is per partition. An order that only the search forces (a bounded add needs one of several credits,
  or an equality check failed) is not an edge, so a cycle across partitions that needs such an edge is missed.
- A search stops at 20,000 states and is then counted as inconclusive. Every run prints that count.
- The client library resends a quarter of the requests of `tideline chaos` by itself. If such a call returns a
  duplicate after an unknown send, the answer is recorded as unknown, since either call may have executed.

## Measurements

One core of a busy 32-core machine, histories from the serial model (`tests/checker/workload_test.cc`), before
the probes described below were added.

| Requests | Check | Peak memory, model store included |
|---:|---:|---:|
| 3,000 | 17 ms | 6 MB |
| 100,000 | 0.69 s | 70 MB |
| 2,000,000 | 11.8 s | 1.26 GB |

3,000 seeds of 1,000 requests gave no false alarm, and none of their 411,305 searches was inconclusive.

With a defect that strikes 5% of its opportunities, this many of 30 seeds failed the check: request id ignored,
abort after commit, lost commit, partial commit and stale read 30 each; spurious rejection 29; lost delete 27; old
stamp 26; ignored bound 21. Seeds differ because each omits some kinds of partition.

In the simulator, each of the 16 planted bugs fails one of the first 100 seeds. Ten of those first failures come
from this check, and the others from the simulator's own invariants, which fire earlier.

## What went wrong

- **A random mix masked a missing dependency.** `scan_ignores_deletes` survived 400 of 400 seeds. The likely
  causes were that many deletes hit absent rows, and that the reader's other accesses supplied the dependency.
  Three changes together made 9 of 400 seeds fail: deletes prefer rows that were put; a transaction moves a row
  between two tables; and a provisional commit is often followed by a probe, a read of one of its keys alone.
- **Look-ups gave false alarms on real processes.** The API cannot tell a stored get from a stored scan, so the
  driver decodes a look-up with the operations of the original request.
- **Corruption is latent.** The fault injector assumed that a healthy status ends a corrupt-disk fault. Damage in a
  table file stays unnoticed until something reads that block, and in two of twelve runs that happened during the
  rebuild of another site. Two of three replicas were then recovering, and their shards stopped for good although
  the third copy was intact. That is outside the fault model, so the injector now replaces a damaged disk before
  the next disk fault. It also shows the cost of having no background scrub: one disk's fault lasts until it is read.
