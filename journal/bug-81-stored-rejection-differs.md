# Bug 81: `transact` stores another rejection than it reports

**Found by** an independent tester (a model) of histories, and again by one of the clients' fixes. It is open.

**Symptom.** While a key that the body read keeps changing, a call reported `BELOW_MIN` and its id was stored as `CHECK_FAILED`, in 34 of 135 calls. Nothing is
written in either case.

**Cause.** The library learns of the rejection from a send without the id, and stores an outcome under the id with a later send, when the state may have changed.

**Left to try.** A send that stores a given reason without testing anything, which needs a new operation in the API.

**Test.** `tests/reproductions/transact_stores_other_rejection.py`, expected to fail.

A later tester reached it without another writer, with failing writes on two shards: `transact_reports_other_reason_than_stored.py`.
