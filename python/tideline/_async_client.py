"""The asyncio client."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from datetime import datetime
from typing import Any, Self, TypeVar

from ._attempt_loop import AttemptLoop
from ._dispatcher import Dispatcher
from ._feed import FeedBatch, FeedOptions
from ._interactive import AsyncInteractiveTransaction
from ._options import ClientOptions, IdScope
from ._process import is_grpc_usable
from ._request import ProvisionalCallback, Request, RequestKind, RollbackCallback, Submission
from ._result import Result, SnapshotResult
from ._snapshot import AsyncPinnedSnapshot, make_snapshot_submission
from ._transaction import Bytes, Transaction, make_look_up

T = TypeVar("T")


class AsyncClient:
    """Batches requests on one stream, resends them with the same request id, and fails over.

    It belongs to the event loop that first uses it. Cancelling a call does not cancel its transaction.
    """

    def __init__(self, endpoints: str | Sequence[str], options: ClientOptions = ClientOptions()) -> None:
        """`endpoints` are "host:port" of nodes, nearest first."""
        self._dispatcher = Dispatcher(endpoints, options)
        self._loop: asyncio.AbstractEventLoop | None = None

    def __copy__(self) -> Self:
        """A separate object would share the connections, but not the binding to their event loop."""
        return self

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception_details: object) -> None:
        await self.close()

    async def close(self) -> None:
        """End unfinished requests as if they had timed out, and disconnect."""
        if not is_grpc_usable() or (self._loop is not None and self._loop.is_closed()):
            return
        self._bind_loop()
        await self._dispatcher.close_dispatcher()

    async def execute(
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
    ) -> Result[None]:
        """Execute `transaction`, and wait until its outcome is confirmed or `timeout` seconds have passed.

        Without `request_id`, the library generates one. The id is also stored in `id_partition`. Set that if
        a retry may share no written partition with the first send. If ids are unique only per payer, set it
        to the payer's partition, and `id_scope` to IdScope.PARTITION.

        `request_time` is when the application created the request, with its time zone. Keep it the same in
        all calls. A cluster with a retention of request ids needs it unless the id is a UUIDv7.

        A write is stamped above all earlier results of this client, and above the result behind `token`.

        `on_provisional` gets each provisional answer, and `on_rollback` is called when the last one no longer
        holds. They run on the event loop.
        """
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
        future: asyncio.Future[Result[None]] = self._start_request(transaction, submission)
        return await future

    async def read_snapshot(
        self,
        transaction: Transaction,
        *,
        fresh: bool = False,
        token: bytes = b"",
        max_staleness: float | None = None,
        timeout: float | None = None,
    ) -> SnapshotResult:
        """Execute the gets, scans and checks of `transaction` on a snapshot, which takes no locks.

        By default it reads the nearest copies, which lack at most `max_staleness` seconds (2 if None) and
        have all that the request behind `token` wrote or saw. A `fresh` snapshot has everything that was
        confirmed before the call.
        """
        deadline = self._dispatcher.get_deadline(timeout)
        submission = make_snapshot_submission(deadline, fresh, token, max_staleness)
        return await self._read_snapshot(transaction, submission)

    async def pin_snapshot(self, *, timeout: float | None = None) -> AsyncPinnedSnapshot:
        """Pin a fresh snapshot of all shards, or raise SnapshotError. `timeout` also applies to each page."""
        return AsyncPinnedSnapshot(
            await self.read_snapshot(Transaction(), fresh=True, timeout=timeout),
            asyncio.get_running_loop(),
            lambda: self._dispatcher.get_deadline(timeout),
            lambda submission: asyncio.create_task(self._read_snapshot(Transaction(), submission)),
        )

    def read_feed(self, options: FeedOptions = FeedOptions()) -> AsyncGenerator[FeedBatch, None]:
        """Iterate over the batches of the change feed, which come at least once a second and may be empty.

        After a failure, the feed continues at the last cursor. It raises FeedError if the cluster refuses the
        request, or no archiver has served it for ClientOptions.timeout.
        """
        return self._dispatcher.make_feed_reader(options).iterate_batches_async(self._bind_loop)

    async def look_up(
        self, partition: Bytes, request_id: Bytes, *, timeout: float | None = None
    ) -> Result[None]:
        """Return the stored result of `request_id`, or Unknown if there is none yet.

        `partition` is one that stores the id, such as the id_partition of a result.
        """
        submission = Submission(self._dispatcher.get_deadline(timeout), request_id, kind=RequestKind.LOOK_UP)
        return (await self._execute_all([make_look_up(partition, request_id)], submission))[0]

    async def transact(
        self,
        body: Callable[[AsyncInteractiveTransaction], Awaitable[T]],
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
        """Run `body`, then commit its writes if all that it read is unchanged, and otherwise run it again.

        If the body raises an exception, nothing is written, and it propagates once the reads are confirmed.

        `request_id` requires `id_partition`. All calls with the same two have one outcome, whatever their
        bodies do, so at most one commits. If another run has committed, `body` runs once more on what that
        run read, and the result is IdConflict unless it then writes the same. A Decline rejects the id for
        good before it propagates. Any other exception stores nothing, and makes the result Unknown.
        """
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
        loop = AttemptLoop(
            self._execute_all, lambda attempt: body(AsyncInteractiveTransaction(attempt)), submission
        )
        return await loop.run_attempts()

    async def _read_snapshot(self, transaction: Transaction, submission: Submission) -> SnapshotResult:
        future: asyncio.Future[SnapshotResult] = self._start_request(transaction, submission)
        return await future

    async def _execute_all(
        self, transactions: list[Transaction], submission: Submission
    ) -> list[Result[None]]:
        futures = [self._start_request(transaction, submission) for transaction in transactions]
        return [await future for future in futures]

    def _bind_loop(self) -> asyncio.AbstractEventLoop:
        loop = asyncio.get_running_loop()
        self._loop = self._loop or loop
        if loop is not self._loop:
            raise RuntimeError("an AsyncClient belongs to the event loop that first used it")
        return loop

    def _start_request(self, transaction: Transaction, submission: Submission) -> asyncio.Future[Any]:
        """The request starts once the budget admits it, even if its future is cancelled."""
        loop = self._bind_loop()
        future: asyncio.Future[Any] = loop.create_future()

        def set_result(result: object) -> None:
            if not future.cancelled():
                future.set_result(result)

        def admit_request(_: object) -> None:
            timer.cancel()
            loop.call_soon(self._dispatcher.admit_request, request)

        request, budget = Request(transaction, submission, set_result), self._dispatcher.budget
        may_wait = submission.kind is not RequestKind.PIN_RENEWAL
        if (waiter := budget.acquire_capacity(request, may_wait)) is None:
            self._dispatcher.admit_request(request)
        else:
            timer = loop.call_later(submission.deadline - time.monotonic(), budget.stop_waiting, request)
            waiter.add_done_callback(admit_request)
        return future
