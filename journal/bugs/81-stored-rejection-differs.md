# Bug 81: `transact` stores another rejection than it reports

**Found by** an independent tester (a model) of histories, and again by one of the clients' fixes.

**Symptom.** While a key that the body read keeps changing, a call reported `BELOW_MIN` and its id was stored as `CHECK_FAILED`, in 34 of 135 calls. Nothing is
written in either case.

**Cause.** The library learns of the rejection from a send without the id, and stores an outcome under the id with a later send, when the state may have changed.

A later tester reached it without another writer, with failing writes on two shards. The same mistake was in two more paths: a rejected read, and a rejected write
without `allow_resend`, were stored as `CHECK_FAILED`.

**Fix.** `Transaction.reject_reason` and `failed_operation` make a send store that rejection without running its operations. Both libraries store the validated rejection
so, and report what the node answers, which is another call's rejection if that came first.

Rejected:
- Reporting the second send's result. A customer without funds would be told `CHECK_FAILED`, and a reason from inconsistent reads would be final.
- Operations on the reserved item that fail for the wanted reason. Their digest differs from the commit's, so a repeat would lose `failed_operation` and count as another run.

**Tests.** `tests/scenarios/given_rejection_test.cc`, the two tests of reasons in `tests/client_cluster/test_reused_ids.py`, and
`AttemptsShareChosenIdAndStoreOnlyConfirmedRejection` in both libraries, whose scripted node used to answer the last send with the mismatch.

**Cost.** Three bytes in each send between nodes. The new libraries need new nodes for a rejected `transact` with an id.
