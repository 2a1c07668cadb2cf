# 198: A retry gets `EXPIRED` although its id is still stored

**Found by** an independent tester (a model).

**Symptom.** `transact` paid an order that was almost as old as the retention. Its repeat 20 s later got `Expired`, while a look-up returned the commit.

**Cause.** Expiry outranked every id conflict. That is needed in general: the last secondary row of an unchanged resend would look like a
conflict, and its caller would pay again under a new id. But a repeat of `transact` always has other operations.

**Fix.** `is_conflict_conclusive` names the conflicts that no expired row can change: a primary row whose digest differs, in a partition where an
identical send would have stored its own, and the row that `transact` takes for its outcome. These outrank expiry, also across shards.

A first design stopped there. It would have answered an expired resend with the row of a later request that reused the id, and so have invited a
second payment. A row that was stored more than one retention after the send's request time is therefore not conclusive. The first version estimated the retention as the
distance to the horizon, and the next tester (a model) defeated that by lengthening it. It now comes from the policy, and a request from before the last change of the policy stays `EXPIRED`.

**Tests.** `StoredId.OutranksTheExpiryOfAChangedRetry` and `StoredId.OfALaterRequestDoesNotAnswerAnExpiredResend`.

**Cost.** Cluster version 6 adds one byte to a vote that has found its id. Until `finalize-upgrade`, a conflict on another shard than the decider's still yields to expiry.
