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

Release 0.2.0 did that for a list of network errors, also within chains and groups. The list could not be complete: the library sees the same `RuntimeError` for an HTTP status 503
and for a lack of funds. So the program must say which it means, and the default must be the one that can be corrected later.

Now only `Decline` stores a rejection and propagates. Any other exception makes the call unknown, with the exception in the result. The list is deleted. A program that
declines with another type has an upgrade step; until then it gets unknown, never a wrong answer. Two steps precede that result:

- The reads are validated, because the exception may come from an inconsistent view. The body then runs again.
- The id is looked up. A repeat of a committed capture finds no hold and fails with a `TypeError`. The rejection used to find that commit, and without a look-up each repeat would be unknown.

| Rejected | Why |
|---|---|
| Propagate the exception and store nothing | The caller would report "not paid", which another run can make false. |
| Store nothing for an invalid write | It is a failed limit on confirmed reads, not a transient fault, and `Invalid` counts as a failure. |
| An id conflict if the replay throws | A transient fault would then call a true repeat another request. |

`test_exception_other_than_decline_leaves_the_id_free` and `InteractiveIdTest.ExceptionOtherThanDeclineLeavesTheIdFree` replace the two tests of network errors and the expected failure
`transient_exception_rejects_id.py`. Tests that declined with `ArithmeticError` or `std::range_error` use `Decline`, with the same assertions. The test of a decline inside
a handler of `ConnectionError` went with the code that followed exception chains.

**Tests.** `tests/client_cluster/test_reused_ids.py`, and `InteractiveIdTest` in `tests/system`. Three tests expected a commit for a body that
differs from the committed one, which is this bug. They now expect the id conflict, and check the same stored commit.

**Cost.** Only with a request id: one more operation for each read, and the values stay stored. A repeat whose reads have changed runs the body
once more and takes one more confirmation.
