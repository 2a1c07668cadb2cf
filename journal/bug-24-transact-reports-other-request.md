# Bug 24: `transact` reported the commit of another request

**Found by** a review of the journal's caveats, and reproduced by an independent tester (a model) of the clients.

**How it showed.** A payment of 500 to Carol reused the id of a payment of 10 to Bob. It was reported as committed, and Carol got nothing.
Separately, a body that raised `ConnectionError` once left its id rejected for good.

**Cause.** A repeat legitimately has other operations, because it reads the effects of the first run. So the library took every id conflict for a repeat.

**Fix.** A commit with the caller's id also has a get or scan for each read, so the node stores those values with the id. A call that meets a
commit of other operations runs its body on the stored values, and sends the result. The node's comparison of operations then decides exactly:
equal operations are a repeat, and anything else is an id conflict. The node and the formats are unchanged.

Rejected:
- An id conflict whenever the operations differ. Every repeat of a read-modify-write would be one, the manual's example included.
- Comparing only the written keys. It misses another amount, and refuses a repeat whose reads select another key.
- A description of the request from the caller: an option, which existing programs do not pass.

A repeat that cannot be proved is an id conflict with the stored commit: that of a body that writes the time of day, of reads over 1 MiB, or
of an id that an earlier library stored.

**Not changed: an exception rejects the id.** The caller may report any exception as "not paid", while a concurrent run or the delayed send of a
crashed one is still to commit. Only a stored rejection makes that report true, and an id has one outcome. The library cannot tell which exceptions are
transient: programs raise `TimeoutError` for an expired offer, and HTTP clients raise types of their own. The repeat's answer, rejected, is true.
It stays known issue 24, shown by `tests/reproductions/transient_exception_rejects_id.py`. Left to try: an exception type of the library, with which a body
ends the call as unknown and leaves the id free. Programs would have to use it, so it repairs none that exists.

**Tests.** `tests/client_cluster/test_reused_ids.py`, and `InteractiveIdTest` in `tests/system`. Three tests expected a commit for a body that
differs from the committed one, which is this bug. They now expect the id conflict, and check the same stored commit.

**Cost.** Only with a request id: one more operation for each read, and the values stay stored. A repeat whose reads have changed runs the body
once more and takes one more confirmation.
