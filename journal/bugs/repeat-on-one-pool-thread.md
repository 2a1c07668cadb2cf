# The repeat of a body whose tasks one pool thread had run was an id conflict

**Found by** an independent tester (a model) of the clients.

**Cause.** The commit stored [the order of operations](83-body-with-threads.md) only if two threads or tasks had used the transaction.

**Fix.** The body's own thread or task always counts. **Test.** `test_repeat_of_tasks_that_one_pool_thread_ran_is_committed`. **Cost.** Three more operations in such a commit.
