# Bug 341: the tutorial prints "not paid" for an expired request

**Found by** an independent tester (a model) of the clients.

**Symptom.** Under a retention of request ids, a late repeat of a paid order printed "not paid".

**Cause.** `pay.py` had no case for `Expired`, so its last case took that for a failure. The other pages' examples report every other outcome as unsettled.

**Fix.** It has that case.

**Test.** `test_tutorial_does_not_take_an_expired_request_for_unpaid`.

**Cost.** None.
