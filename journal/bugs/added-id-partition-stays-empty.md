# A retry paid twice after a duplicate had added its `id_partition`

**Symptom.** A first send has no `id_partition` and commits. A second adds one, and is a duplicate or a conflict. A third keeps that `id_partition`, shares no partition with the first, and executes.
Release 0.2.0 stopped it. No release has the bug.

**Cause.** [The new rule of request ids](../decisions/request-id-rule.md) removed the gateway's copy on purpose, and misjudged who relies on it.

**Fix.** An attempt reports a stored outcome only if it has read or written a row in `id_partition`. The evaluator reports an empty row and locks it, also when another row has a finding.

| Option | Verdict |
|---|---|
| The second transaction of 0.2.0, in the gateway | It parses and keeps the id of every send, and is not atomic with the check: bugs 105, 107 and 111. |
| A commit with a special verdict, retained until acknowledged | It changes the commit record, and every reader of the log. |
| A retry with the shard of `id_partition` as the decider | It needs a new cause, state in the origin, and an origin that decides after it has shared results. |
| **The shard writes the row when it learns the verdict. If it is a participant, the attempt is aborted and repeated.** | Chosen. A lost decision needs no recovery, and the gateway is unchanged. |

The record of the row has a new stamp, so the row is never below a resolved clock, as the copy of 0.2.0 was.

The first version let the new marker answer the next attempt, so a conflict named no partition. Two tests of the libraries on a real cluster found that. A send now reads past a marker in its own `id_partition`.

**Cost.** One byte in each vote. A duplicate asks the shard of its `id_partition`, even if the origin has found it. The first send that fills a participant takes a second attempt.

**Tests.** `RequestIdRule` models the filled rows. The checker's workload follows each conflict with a send that shares only its `id_partition`; the planted bug is `skip_id_partition_fill`.

| Test | Replacement in `id_partition_fill_test.cc` |
|---|---|
| `SendThatFindsItsIdStoresNothingAndNeedsNoDiskSpace`, which asserted the bug | `ConflictNeedsDiskSpaceForItsMarker` |
| The six dropped tests of the copy | The same names. Their third send now shares no partition with the first; before, it shared the payee. |
| `CommitDuringIdConflict`, which expected an abort when a commit came between the check and the copy | `CommitDuringIdConflictIsSerialized`. That interval no longer exists, so it tries 40 delays and requires one of the two serial orders. |
