"""The blocking client, which runs the dispatcher on an event loop in a thread of its own."""

import asyncio
import concurrent.futures
import contextlib
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import Future
from datetime import datetime
from typing import Any, Self, TypeVar

from ._attempt_loop import AttemptLoop
from ._dispatcher import Dispatcher
from ._feed import FeedBatch, FeedOptions
from ._interactive import Attempt, InteractiveTransaction, run_without_loop
from ._options import ClientOptions, IdScope
from ._process import check_grpc_usable, is_grpc_usable
from ._request import ProvisionalCallback, Request, RequestKind, RollbackCallback, Submission, run_callback
from ._result import Result, SnapshotResult
from ._snapshot import PinnedSnapshot, make_snapshot_submission
from ._transaction import Bytes, Transaction, make_look_up

T = TypeVar("T")

# The client's thread takes this long only if a callback blocks, or if a signal handler that calls close has
# interrupted the holder of a lock. It then completes the close later.
_CLOSE_TIMEOUT = 15


class _RequestFuture(Future[Any]):
    def add_done_callback(self, fn: Callable[[Future[Any]], object]) -> None:
        # Future lets SystemExit escape, which would end the client's thread.
        super().add_done_callback(fn if self.done() else lambda future: run_callback(fn, future))


def _handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # gRPC wakes all event loops of a process through one socket, and those that find it empty raise
    # BlockingIOError. The loop that read it delivers the events of all.
    if not isinstance(context.get("exception"), BlockingIOError):
        loop.default_exception_handler(context)


class Client:
    """The methods match those of AsyncClient, and are thread-safe.

    Callbacks run on the client's thread. They may call submit, but no method that blocks.
    """

    def __init__(self, endpoints: str | Sequence[str], options: ClientOptions = ClientOptions()) -> None:
        """`endpoints` are "host:port" of nodes, nearest first."""
        check_grpc_usable()
        self._dispatcher = Dispatcher(endpoints, options)
        # No lock guards these, because a signal handler may call the client while its thread is in a call.
        self._new_requests: deque[Request] = deque()
        self._is_wake_pending = False
        self._close_event = asyncio.Event()
        self._is_closed = False
        self._process_id = os.getpid()
        self._loop = asyncio.new_event_loop()
        self._loop.set_exception_handler(_handle_loop_exception)
        self._thread = threading.Thread(target=self._run_loop, name="tideline-client", daemon=True)
        self._thread.start()

    def __copy__(self) -> Self:
        """A separate object would share the thread, but not the flags that wake and close it."""
        return self

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def close(self) -> None:
        """End unfinished requests as if they had timed out, and disconnect."""
        # After a fork, and while the interpreter exits, the client's thread does not run.
        if os.getpid() != self._process_id or not is_grpc_usable():
            return
        self._check_may_block()
        self._is_closed = True
        # The loop is closed if this is not the first call.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._close_event.set)
        self._thread.join(_CLOSE_TIMEOUT)

    def execute(
        self,
        transaction: Transaction,
        *,
        request_id: Bytes | None = None,
        id_partition: Bytes | None = None,
        id_scope: IdScope = IdScope.GLOBAL,
        request_time: datetime | None = None,
        token: bytes = b"",
        timeout: float | None = None,
        allow_resend: bool = True,
    ) -> Result[None]:
        """Execute `transaction`, and block until its outcome is confirmed or `timeout` seconds pass."""
        deadline = self._dispatcher.get_deadline(timeout)
        submission = Submission(
            deadline,
            request_id,
            allow_resend,
            id_partition=id_partition,
            id_scope=id_scope,
            token=token,
            request_time=request_time,
        )
        return self._wait_for_result(transaction, submission)

    def submit(
        self,
        transaction: Transaction,
        *,
        request_id: Bytes | None = None,
        id_partition: Bytes | None = None,
        id_scope: IdScope = IdScope.GLOBAL,
        request_time: datetime | None = None,
        token: bytes = b"",
        timeout: float | None = None,
        allow_resend: bool = True,
        on_provisional: ProvisionalCallback | None = None,
        on_rollback: RollbackCallback | None = None,
    ) -> Future[Result[None]]:
        """Start `transaction`. While the bounds on pending requests are reached, it first blocks."""
        deadline = self._dispatcher.get_deadline(timeout)
        submission = Submission(
            deadline,
            request_id,
            allow_resend,
            on_provisional,
            on_rollback,
            id_partition,
            id_scope,
            token,
            request_time,
        )
        return self._start_request(transaction, submission)

    def read_snapshot(
        self,
        transaction: Transaction,
        *,
        fresh: bool = False,
        token: bytes = b"",
        max_staleness: float | None = None,
        timeout: float | None = None,
    ) -> SnapshotResult:
        """Execute the read-only `transaction` on a snapshot. See AsyncClient.read_snapshot."""
        self._check_may_block()
        return self.submit_snapshot_read(
            transaction, fresh=fresh, token=token, max_staleness=max_staleness, timeout=timeout
        ).result()

    def submit_snapshot_read(
        self,
        transaction: Transaction,
        *,
        fresh: bool = False,
        token: bytes = b"",
        max_staleness: float | None = None,
        timeout: float | None = None,
    ) -> Future[SnapshotResult]:
        """Start read_snapshot, as submit starts execute."""
        deadline = self._dispatcher.get_deadline(timeout)
        submission = make_snapshot_submission(deadline, fresh, token, max_staleness)
        return self._start_request(transaction, submission)

    def pin_snapshot(self, *, timeout: float | None = None) -> PinnedSnapshot:
        """Pin a fresh snapshot of all shards, or raise SnapshotError. `timeout` also applies to each page."""
        return PinnedSnapshot(
            self.read_snapshot(Transaction(), fresh=True, timeout=timeout),
            self._loop,
            lambda: self._dispatcher.get_deadline(timeout),
            lambda submission: self._start_request(Transaction(), submission),
        )

    def read_feed(self, options: FeedOptions = FeedOptions()) -> Generator[FeedBatch, None, None]:
        """Iterate over the batches of the change feed. See AsyncClient.read_feed."""
        self._check_may_block()
        return self._dispatcher.make_feed_reader(options).iterate_batches(self._loop)

    def look_up(self, partition: Bytes, request_id: Bytes, *, timeout: float | None = None) -> Result[None]:
        """Return the stored result of `request_id`, or Unknown if there is none yet."""
        submission = Submission(self._dispatcher.get_deadline(timeout), request_id, kind=RequestKind.LOOK_UP)
        return self._wait_for_result(make_look_up(partition, request_id), submission)

    def transact(
        self,
        body: Callable[[InteractiveTransaction], T],
        *,
        request_id: Bytes | None = None,
        id_partition: Bytes | None = None,
        id_scope: IdScope = IdScope.GLOBAL,
        request_time: datetime | None = None,
        token: bytes = b"",
        timeout: float | None = None,
        allow_resend: bool = True,
        on_provisional: ProvisionalCallback | None = None,
        on_rollback: RollbackCallback | None = None,
    ) -> Result[T]:
        """Run `body` on this thread until it commits. See AsyncClient.transact."""

        async def execute_all(transactions: list[Transaction], submission: Submission) -> list[Result[None]]:
            self._check_may_block()
            futures = [self._start_request(transaction, submission) for transaction in transactions]
            return [future.result() for future in futures]

        async def run_body(attempt: Attempt) -> T:
            return_value = body(InteractiveTransaction(attempt))
            if asyncio.iscoroutine(return_value):
                return_value.close()
                raise TypeError("body is a coroutine function, which requires AsyncClient")
            return return_value

        deadline = self._dispatcher.get_deadline(timeout)
        submission = Submission(
            deadline,
            request_id,
            allow_resend,
            on_provisional,
            on_rollback,
            id_partition,
            id_scope,
            token,
            request_time,
        )
        return run_without_loop(AttemptLoop(execute_all, run_body, submission).run_attempts())

    def _check_may_block(self) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("a callback must not call a method that blocks")

    def _wait_for_result(self, transaction: Transaction, submission: Submission) -> Result[None]:
        self._check_may_block()
        future: Future[Result[None]] = self._start_request(transaction, submission)
        return future.result()

    def _start_request(self, transaction: Transaction, submission: Submission) -> Future[Any]:
        if os.getpid() != self._process_id:
            raise RuntimeError("the client was created before a fork; create one in each process")
        future = _RequestFuture()
        # A transaction cannot be cancelled, so neither can its future.
        future.set_running_or_notify_cancel()
        request, budget = Request(transaction, submission, future.set_result), self._dispatcher.budget
        try:
            waiter = budget.acquire_capacity(request, may_wait=threading.current_thread() is not self._thread)
            if waiter is not None:
                concurrent.futures.wait([waiter], submission.deadline - time.monotonic())
                budget.stop_waiting(request)
            self._new_requests.append(request)
            # One wake-up serves all the requests that arrive before the loop runs.
            if not self._is_wake_pending:
                self._wake_loop()
            if self._is_closed and self._withdraw_request(request):
                raise RuntimeError("the client is closed")
        except BaseException:
            # A signal handler can raise an exception at any point above.
            budget.release_capacity(request)
            self._wake_loop()
            raise
        return future

    def _wake_loop(self) -> None:
        self._is_wake_pending = True
        # The loop may be closed.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._admit_new_requests)

    def _withdraw_request(self, request: Request) -> bool:
        """Return False if the loop has taken `request`."""
        try:
            self._new_requests.remove(request)
        except ValueError:
            return False
        return True

    def _admit_new_requests(self) -> None:
        self._is_wake_pending = False
        for _ in range(len(self._new_requests)):
            try:
                request = self._new_requests.popleft()
            except IndexError:
                return
            self._dispatcher.admit_request(request)

    def _run_loop(self) -> None:
        self._loop.run_until_complete(self._close_when_requested())
        self._loop.close()

    async def _close_when_requested(self) -> None:
        await self._close_event.wait()
        self._admit_new_requests()
        await self._dispatcher.close_dispatcher()
