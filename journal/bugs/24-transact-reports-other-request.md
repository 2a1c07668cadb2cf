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

**Transient exceptions.** The caller may report any exception as "not paid", and `2334fa5` promises that the id is then rejected for good. A concurrent run, or the delayed
send of a crashed one, may still be on its way. So an exception may leave the call only after a stored rejection, and a call that leaves the id free must return unknown.

The libraries do that for the exceptions that their languages define as failures of the network, also within a chain, as HTTP clients wrap them. Every program already handles unknown, by a repeat.
`test_failure_of_the_network_leaves_the_id_free` and `InteractiveIdTest.FailureOfTheNetworkLeavesTheIdFree` show it. The cost is an upgrade step: a program that declines an expired offer
with `TimeoutError` gets unknown until it raises another type.

*No fix reaches the other exceptions.* Take two programs whose bodies raise the same `RuntimeError`, one for an HTTP status 503 and one for a lack of funds. The library sees the same in both.
The second was promised the exception and a rejected id. If it got unknown, it would repeat the call for ever, and pay once funds arrive. If it got the exception with a free id, it would
report a decline that another run can make false. So both get the rejection. That remains known issue 24, shown by `tests/reproductions/transient_exception_rejects_id.py`.

**Tests.** `tests/client_cluster/test_reused_ids.py`, and `InteractiveIdTest` in `tests/system`. Three tests expected a commit for a body that
differs from the committed one, which is this bug. They now expect the id conflict, and check the same stored commit.

**Cost.** Only with a request id: one more operation for each read, and the values stay stored. A repeat whose reads have changed runs the body
once more and takes one more confirmation.

An independent tester (a model) found that an `ExceptionGroup`, as from an `asyncio.TaskGroup`, hid a lost connection. A group now counts if all its members do; `raise_error_group` in `tests/client_cluster/test_request_ids.py` tests it.
