# Memory that no pool counts

## Problem

During an outage, a node with a budget of 512 MiB had 602 MiB resident, and no metric grew ([bug 249](../bugs/249-outage-exceeds-the-memory-budget.md)). The guess was an unbounded queue. It was wrong:
the live heap was steady at 220 MiB, while the resident size rose by 130 MiB in 30 s.

A temporary patch sampled the stacks of `operator new`, and visited each thread's mimalloc heap. Each of four workers had about 45 MiB of pages for blocks of 32 KiB, of which 13 were in use. Those blocks were arena chunks of 16 KiB.
mimalloc 2.0.9 doubles them to align them. From 4 GiB, the `HugePageHeap` serves them, which is why the default budget never showed it.

## Options

`payments` at 250,000/s with a site down. Single runs. The shared cores were overloaded, so these runs had more in flight than those on twelve reserved cores.

| Step | Highest node, MiB | Cores |
|---|---|---|
| Before | 613; 649 | Reserved; shared |
| A heap for chunks, and no epochs cached for the absent follower | 599 | Shared, with 2.2 million refusals |
| The same for 22 s, with mimalloc's delay never extended (not kept) | 540 | Shared |
| The same for 22 s, with immediate decommits (30.7 instead of 27.6 µs of CPU; adopted only when the bug returned) | 505 | Shared |
| **Instead, storage gets 144 instead of 208 MiB**, for 22 s | 473 | Reserved |
| **And half as many sends in flight** | 446 | Reserved |

| Rejected by reasoning | Objection |
|---|---|
| Unaligned allocations that happen to be aligned | It halves the chunks, but each thread still keeps the sparse pages of its peak. |
| The `HugePageHeap` for small budgets | It keeps its peak, which the largest transactions need. |

The admission's estimate is in `try_start_submit` and `reserve_bytes`, which together take 130 of 33,200 instructions per transaction in the replay.

## A long run under a retention

Memory had seemed to grow by 1 MiB in 40 s. `payments` ran at 15,000/s for 30 minutes, with 512 MiB and two minutes for ids, results and history, before these changes. Its audit passed.

| Minute | 2 | 5 | 10 | 15 | 20 | 25 | 28 |
|---|---|---|---|---|---|---|---|
| Mean resident MiB | 163 | 170 | 180 | 184 | 185 | 185 | 185 |

The cluster's files stayed between 610 and 810 MiB, and a node's tables at 70 to 72 MB. So the growth is a warm-up of a quarter of an hour, and nothing was changed.
