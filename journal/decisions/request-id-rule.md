# The rule of request ids

Each fix of request ids (bugs 17, 82 and 100) handled one sequence of sends and broke another. This is the whole rule. `RequestIdRule` in `tests/scenarios` checks its promises on the protocol core,
for 59,049 sequences of three sends and 2,916 concurrent pairs: three routes, three first operations, no `id_partition` or that of the order or the payer, and a commit or a rejection.

F is the partition of the first operation, and P is `id_partition`.

| A send | Finds | Stores if it executes |
|---|---|---|
| without P | Any row or shadow row in a touched partition | A row in F and in each written partition |
| with P | Any row in P or a touched partition | A row in F and P, and a shadow row in each other written partition that has none |
| with P that names its payer | Any row in F and P; elsewhere only rows of sends without P | The same |

A send that finds a row has no effect on data. Before its answer, P gets a row if it has none: the outcome after a duplicate, and a marker after a conflict. If P has one, a conflict reports that outcome.
The one exception is a send that debits P and finds, in F, the row of a send with another P. That is a second payer who has started at the shop ([bug 82](../bugs/82-conflict-copies-commit.md)), and P stays free.
A send [locks what it checks](../bugs/98-id-checked-without-lock.md), so overlapping sends execute as they would in some order.

## Promises

1. Two sends never both execute if they have the same F or the same P, or if they write a common partition and one has no P. Their order and overlap do not matter.
2. A send with the operations of an executed one is its duplicate.
3. After a commit, a rejection or a conflict, no send with the same P executes, and its conflicts report the same outcome. The exception above applies.
4. Payers who start in their own P, and debit it, never conflict with each other. Neither do sends without a common partition.
5. A conflict names a partition in which a look-up finds its outcome, or none.
6. `transact` reports an outcome as its own only if a look-up in P finds it.

Two sends with different P, and with different F, may both execute. [Bug 100](../bugs/100-retry-starts-in-new-id-partition.md) shows why no rule can prevent that and keep promise 4.
