# The rule of request ids

## Problem

Each fix of request ids (bugs 17, 82, 100 and 105) handled one sequence of sends and broke another. By 0.2.0, `id_partition` had two meanings: "all retries meet here" and
"my ids are unique only here". The node chose between them by looking for a debit in the operations. Two sequences still paid twice:
[a retry from another wallet](../bugs/100-retry-starts-in-new-id-partition.md) that named that wallet, and [a retry for another order](../bugs/163-retry-for-another-order.md) that wrote the same two accounts.

The rule had no owner. There were six row roles and three scopes, two definitions of the payer, and four places that ranked answers. Flags hid in a salt's parity, the digests 0 and 1,
two key suffixes and the low bit of `age`. The gateway ran a second transaction to copy an outcome.

## Decision

The caller declares the scope, and the default is the safe one. [The manual](../../docs/applications/request-ids.md#the-rule) states the rule, and `src/protocol/request_id/` owns it:
`plan_rows` lists a shard's rows, `find_stored_kind` says which are stored, `classify_row` turns a stored row into a `Finding`, and the greatest finding answers.

| For a transfer | 0.2.0 | Now |
|---|---|---|
| Id rows read | 4 | 2 |
| Id rows written without `id_partition` | 2 | 2 |
| Id rows written with ids per payer | 1 and a shadow row | 1 |

No send writes a key with a suffix any more, so time-ordered ids give disjoint runs whatever options their callers use. The effect on throughput is not measured.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How can a caller declare the scope before the upgrade? | A field that old nodes ignore: they refuse every unknown field, on purpose. Reusing `intends_to_write` on writes: a program that sets it today would lose protection. gRPC metadata: it covers a stream, not a transaction. | A new field, which the libraries omit for nodes with `api_version` 0. |
| What does a scoped send check? | Only `id_partition`, which is one look-up. A caller that adds the partition and the scope between two sends would pay twice, even with equal operations. | All touched partitions, ignoring only scoped rows. |
| Is a scoped id stored in the first partition? | Yes, as before. Two payers who start at the shop then conflict (bug 82). | No. |
| What becomes of the shadow rows of 0.2.0? | Dropping them loses protection. Moving them to the plain key takes the key of that partition's own payer, and one run would have to replace a row of another. | A row kind of their own, which sorts before all ids. Only a shard that has one checks them, and so still reads two rows per partition. |
| Does a send that finds its id still fill an empty `id_partition`? | The gateway's second transaction: about 150 lines and bugs 105, 107 and 111, and the only rows below the resolved clock. Not filling it: a retry paid twice. | Yes, [within the attempt](../bugs/added-id-partition-stays-empty.md). |
| Is the anchor needed? | Keeping it: it is the last guess of the payer, and ships all operations to a second shard. | No. Equal operations have the same first partition. |
| How does an origin know that a provisional answer was withdrawn? | A bit in `age`, which the client also sets. A new field, which old clients would not return. | Any `age` means a resend. |

### What was given up

- **The copy to an added `id_partition`, by mistake.** The argument was that a program which relies on it can also crash before the copying send arrives. But a program that has got that send's
  answer could rely on it, and then [paid twice](../bugs/added-id-partition-stays-empty.md). The behaviour is back.
- **Local provisional results in two cases**, where they now arrive with the decision: if the nearest shard stores no row of the id, which had a resend hint before, and for the resend of an aborted send whose first
  partition or `id_partition` is remote. Payments that start with their debit, and answers without results, are as fast as before. No final answer is later.
- A send without a scope that follows a scoped one is stopped only if it touches that `id_partition`.

### Two wrong answers of the first version

An independent reviewer (a model) found both, for programs whose ids are per payer and that have not declared it.

- A payee's own request met its payer's row in its `id_partition`. `transact` and look-ups took that outcome for their own. A send with an `id_partition` now stores markers in its other written
  partitions, under the plain key. The test is `PayeeCannotTakeTheOutcomeOfItsPayerForItsOwn`.
- The nested conflict of [bug 112](../bugs/112-old-library-adopts-other-commit.md) was deleted as code for an old program. But global ids make that conflict common, and the old library then reports a payment that never ran. It is back, in `make_finding_verdict`.

## Replaced tests

`RequestIdRule` now compares every answer with an exact model, where it had partial promises, and covers the scope too.

| Outdated | Replacement |
|---|---|
| The expected failure `retry_with_changed_id_partition.py`, `GuardItemOfALibraryIsNoDebitOfTheIdPartition` | `RetryThatChangesItsIdPartitionIsAConflict`, `RetryForAnotherOrderIsAConflict` |
| The expected failure `reordered_retry_of_old_id.py` (issue 18, now an upgrade step) | `RetryFindsAnIdInAnyPartitionThatItTouches`, `RetryThatTouchesNoPartitionWithTheIdIsAnotherPayment` |
| Tests in which payers share an id | The same, with the scope declared |
| `ConflictBetweenTwoPayersLeavesTheSecondPayersIdFree` | `PayersWithThePartitionScopeMayStartAtTheShop` |
| Tests of the copy: `RetryThatAddsAnIdPartitionStoresTheOutcomeThere`, `ChangedRetryThatAddsAnIdPartitionMakesLaterRetriesConflict`, `AddedIdPartitionHasLargeResults`, `ConflictNeedsDiskSpaceForItsMarker`, `CoversTheCopyToTheIdPartition`, `CopyOfAnIdWaitsForTheLock`, `CommitDuringIdConflict` | Restored in `IdPartitionFill`. |
| `RejectionWithTheOverdraftPermitKeepsTheShadowRowOfAnotherPayer` and the tests of reserved ids | None, as the mechanisms are gone. `ConvertRequests` and `Finding` cover their stored rows. |
| `ProvisionalResults.AreLocalIfTheNearestShardStoresNoId`, `AreLocalForTheResendOfAnAbortedSend` | `AreLocalIfTheNearestShardStoresTheId`, `AreLocalForAResendThatStartsInTheNearestShard`. They are weaker by the two cases above. |
