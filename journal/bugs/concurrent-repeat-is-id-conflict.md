# The repeat of a `transact` with concurrent reads was an id conflict

**Found by** an independent tester (a model) of request ids, as a regression of the fix of bug 24.

**How it showed.** A Python body loaded two accounts with `asyncio.gather`, each with two gets. Its repeat was an id conflict, so a caller
that then took a new id would pay twice.

**Cause.** Stored results have no keys, so the replay took them by position. Replayed reads do not suspend, so the tasks interleaved differently,
and gets received the values of other keys. The order of the tasks' writes differed too.

**Fix.** If several tasks or threads use the transaction, the commit also stores a digest of each read and write, as the result of a get between a
put and a delete of the guard key. The replay finds each value by its digest, and restores the stored order of reads and writes. Puts, deletes and
appends keep their order within a key. The node's comparison of operations still decides. A C++ body awaits one read at a time, so it is not affected.

Rejected:
- Suspending in each replayed read. The order of a live run depends on the network.
- Sorting the operations. The replay needs each value before it knows the later keys.
- Digests for every body. It costs every commit, and both libraries must then agree on them. A body with one task still has to read in a fixed order.

**Test.** `test_repeat_does_not_depend_on_interleaving_of_tasks` in `tests/client_cluster/test_reused_ids.py`.

**Cost.** Only for a concurrent body with a request id: three operations, and 8 stored bytes for each read and write.
