# `transact` declined a payment that succeeds in every serial order

**Found by** an independent tester (a model) of the clients.

**How it showed.** A customer's money was always in one of two accounts, and a body debited the one that had it. While another client swept the money
back and forth, 10% to 20% of the calls were rejected with `BELOW_MIN`, without any fault.

**Cause.** A shard rejects a write without running the checks on other shards. The libraries confirmed the checks later, and combined the two answers.
If a value had changed and changed back, the checks were false at the first point, and the write would have passed at the second.

**Fix.** The request that confirms the checks also gets the key of the rejected write. The library applies the body's writes of that key to the value.
The rejection is reported only if its reason holds there, so it has a position in the serial order. Otherwise the body runs again.
A rejection for the total size of a shard's appends is not evaluated again, because it depends on many keys.

Rejected: running all checks of a rejected transaction in the nodes. Every rejection, also of `execute`, would then wait for the other regions.

The same tester saw that, with a request id and `allow_resend` false, the rejected commit was sent again to store its reason, and could then commit.
Such a call now rejects its id with two contradictory checks, as after an exception.

**Tests.** `tests/client/rejected_write_test.cc` and `tests/python/test_rejected_write.py`.

**Cost.** One more get in the confirmation of a rejection. It may add a shard to that request.
