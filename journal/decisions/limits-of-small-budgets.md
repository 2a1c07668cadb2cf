# What a small budget refuses

## Problem

[Bug 58](../bugs/58-memory-budget-exceeded.md) was closed by lowering two limits for a budget of 256 MiB. Three reproductions of earlier fixes then failed, because they send what 0.3.0 documented and committed.
Each of those requests fits an idle node: one with 16 MiB of appends, 8 of results and 8 of puts peaks at 233 MiB.

## The size of a transaction

| Option | Largest reads and writes together, MiB | Verdict |
|---|---|---|
| 4 MiB if any node has under 512 MiB | 222, 198, 206, 197 | Undone |
| **8 MiB at every budget** | 273, 243, 255, 275 | Kept, and bug 58 stays open for this load |
| Refuse large items while the heap of large blocks is full | About 17 less | Tried earlier; large reads starved |

A limit that depends on the configuration gave a wrong answer. The resend of a write of 5 MiB that had committed before the upgrade was `INVALID`, which promises that it had no effect.
The five libraries also size the requests of `transact` for 8 MiB, so one of 3.7 MiB was invalid. Both could be repaired, by looking up the id first and by publishing the limit. But programs that 0.3.0 ran
would still stop, to save a tenth of a budget under a load of 200 concurrent requests of the largest size.

A sampling profile of `operator new` at the three highest peaks of that load found no copy whose removal would give a bound. At 257 MiB, 159 were live, and no owner had over 16: nineteen stages held 2 to 16 MiB each.
One copy was needless, and is gone: the canonical digest encoded every transaction again whose values contained the marker of expressions. At another peak, a decider held four copies of 15 MiB of deferred requests, for the
duration of one call. That was left, because the highest peak had none of them.

## Appends

A node stores the shards of about three homes, and holds three copies of their appended values. 256 MiB has room for 48 MiB of those.

| Option | 32 MiB on one home | 32 MiB on each of five |
|---|---|---|
| 32 MiB for each home (0.3.0) | Commits | 293 MiB resident |
| A third of the room for each home | **Rejected** | Rejected |
| The decider sums the votes by node (by reasoning) | Commits | Rejected, but only after the pieces have taken the memory |
| **The origin divides the room among the homes that the transaction appends to** | Commits, at 188 MiB with 8 MiB of puts | Rejected; 16 MiB on each commits, at 215 MiB |

The origin does not know the stored sizes, so it counts each key as 1 MiB, and gives homes with few keys only that much. A transaction with up to 48 keys therefore has no new limit, and costs the origin one counter.
The libraries' assumption that 16 keys are never rejected for their sum holds again. The cost is one byte in each piece from cluster version 6 on.
It still rejects one kind of transaction that would fit, and that 0.3.0 committed: large appends on one home, beside appends to many small values on the others. A tester (a model) got that at 256 MiB from 17 MiB on with five nodes,
and from 13 MiB on with fifteen, also before `finalize-upgrade` if the origin's own home has the large values. So the upgrade step names 48 keys, not bytes. Admitting it needs a round that collects the sizes first.

## Budgets under 256 MiB

The refusal to start stays. Small payments alone took nodes with 64 and 128 MiB to 110 to 149 MiB, so a container of that size kills the node under load, and all its peers for the same reason.
The refusal instead stops the first node of an upgrade, before it opens its data, while the others serve. The operator raises the budget or starts the earlier release again.
Under a cgroup's limit below 256 MiB, the error advised to lower the budget, which the next start refused. It now names the limit: `MemoryBudgetLimitTest.RefusesACgroupLimitBelowTheSmallestBudget`.
