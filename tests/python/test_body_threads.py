"""The threads and tasks of one body share its transaction."""

import asyncio
import concurrent.futures
import contextlib
import threading

import pytest

from tideline import AsyncInteractiveTransaction, Committed, InteractiveTransaction
from tideline._interactive import Attempt


async def execute_reads(reads):
    return [Committed(return_value=None, values=dict.fromkeys(range(len(read)), 7)) for read in reads]


def test_thread_keeps_its_key_while_another_collects_prefetched_keys():
    attempt = Attempt(execute_reads, {})
    transaction = InteractiveTransaction(attempt)
    has_appended, has_cleared = threading.Event(), threading.Event()
    second_reads = []

    class InterleavingList(list):
        """Lets the second thread try to append its key just before the first clears the list."""

        def append(self, key):
            super().append(key)
            if key[1] == b"second":
                has_appended.set()
                has_cleared.wait()

        def clear(self):
            if not second_reads:
                second_reads.append(pool.submit(transaction.get, "alice", "second"))
                has_appended.wait(0.5)
            super().clear()
            has_cleared.set()

    attempt.prefetch_keys = InterleavingList()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        assert transaction.get("alice", "first") == 7
    assert second_reads[0].result() == 7


def test_reads_of_two_threads_overlap():
    barrier = threading.Barrier(2, timeout=60)

    async def execute_overlapping_reads(reads):
        barrier.wait()
        return await execute_reads(reads)

    transaction = InteractiveTransaction(Attempt(execute_overlapping_reads, {}))
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        assert list(pool.map(transaction.get, ["alice", "bob"], ["balance"] * 2)) == [7, 7]


def test_task_that_outlives_the_body_changes_nothing():
    async def execute_suspending_reads(reads):
        await asyncio.sleep(0)
        return await execute_reads(reads)

    attempt = Attempt(execute_suspending_reads, {})
    transaction = AsyncInteractiveTransaction(attempt)
    with contextlib.closing(transaction.get("alice", "balance")) as read:
        read.send(None)
        attempt.end_reads()
        with pytest.raises(RuntimeError, match="after its body had ended"):
            read.send(None)
    with pytest.raises(RuntimeError, match="after its body had ended"):
        transaction.add("alice", "balance", 1)
    assert len(attempt.writes) == 0
