# Bug 82: an id conflict copies another payer's commit

**Found by** an independent tester (a model) of the fixes of request ids and clients.

**Symptom.** Two payers use one id with their own `id_partition`, and both start with the credit of one shop. After the second one's conflict, a lookup in its partition says committed, although it has paid nothing. Its corrected payment stays a conflict.

**Cause.** The fix for a retry that adds `id_partition` stores the found outcome in that partition (`Gateway::settle_send`), also after a conflict. That keeps a later retry from paying twice.

**Fix.** A node cannot tell a second payer from a changed retry that adds `id_partition`: the stored row has only a digest. So a conflict no longer stores anything that a
look-up reports.

- If the send debits its `id_partition`, its caller has declared ids to be per payer, and the conflict stores nothing. The corrected payment commits.
- Otherwise the row is a marker (digest 1). Later sends conflict with the stored outcome, as before, and a look-up returns `NOT_FOUND`, which means unknown.

Rejected:
- No row after any conflict. A retry with the order's partition, followed by one from another wallet, would pay twice again.
- A marker after every conflict. The second payer could never use its id.
- Recording whether the owner had an `id_partition`. That changes the stored format, and decides nothing if the first payer had none.
- Replacing the marker when a true duplicate arrives. Built first; the simulated store refused it, because rows of request ids are never replaced.

**Tests.** `RequestIdScope.ConflictBetweenTwoPayersLeavesTheSecondPayersIdFree` and `ChangedRetryThatAddsAnIdPartitionMakesLaterRetriesConflict`. The second takes over the
conflicts of `RetryThatAddsAnIdPartitionStoresTheOutcomeThere`, which expected the look-up that is this bug. It keeps the checks that nothing is paid twice.

**Cost.** A changed retry that names and debits another wallet is a second payer for the node, as it is if it starts in that wallet. A second payer whose `id_partition` has no
constant debit needs a new id after such a conflict. A look-up in a partition with a marker stays `NOT_FOUND` even after a duplicate.
