"""Runs the attempts of an interactive transaction.

An attempt is repeated, with a new request id, only when it is certain to have had no effect: after a final
rejection, or if it sent no writes. Whatever derives from provisional reads (a return value, an exception, a
rejected or invalid write) leaves the loop only after those reads have been confirmed.
"""

import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import Generic, TypeVar, cast

from ._interactive import Attempt, Key
from ._request import RequestKind, Submission, draw_backoff, run_callback
from ._result import (
    Aborted,
    AbortReason,
    Committed,
    Invalid,
    OtherResult,
    Rejected,
    RequestCounts,
    Result,
    Unknown,
    Value,
)
from ._transaction import Transaction

T = TypeVar("T")
# Executes transactions concurrently, and returns their results in order.
ExecuteAll = Callable[[list[Transaction], Submission], Awaitable[list[Result[None]]]]


class AttemptLoop(Generic[T]):
    """The private methods return None after a conflict."""

    def __init__(
        self, execute_all: ExecuteAll, body: Callable[[Attempt], Awaitable[T]], submission: Submission
    ) -> None:
        self._execute_all = execute_all
        self._body = body
        self._submission = submission
        self._counts = RequestCounts(attempt_count=0)
        self._read_delay = 0.0
        # The key whose check failed in the last attempt, and the values that the next one does not read.
        self._conflict_key: Key | None = None
        self._reused_values: dict[Key, Value] = {}
        self._has_provisional_answer = False

    async def run_attempts(self) -> Result[T]:
        while (result := await self._run_attempt()) is None:
            if not self._submission.allow_resend or time.monotonic() >= self._submission.deadline:
                result = Aborted(
                    reason=AbortReason.CONFLICT, message="the values that the body read have changed"
                )
                break
            self._read_delay = draw_backoff(self._counts.attempt_count)
        result.counts = self._counts
        return result

    async def _run_attempt(self) -> Result[T] | None:
        self._counts.attempt_count += 1
        attempt = Attempt(self._execute_reads, self._reused_values)
        self._reused_values = {}
        try:
            return_value = await self._body(attempt)
        except Exception:
            if attempt.failure is None:
                validation = await self._validate_reads(attempt)
                if isinstance(validation, Committed):
                    raise
                return validation
        if attempt.failure is not None:
            return await self._handle_failure(attempt, attempt.failure)
        return await self._commit_attempt(attempt, return_value)

    async def _commit_attempt(self, attempt: Attempt, return_value: T) -> Result[T] | None:
        commit = Transaction().extend(attempt.checks)
        check_count = len(commit)
        if len(commit.extend(attempt.writes)) == 0:
            return Committed(return_value=return_value)
        submission = self._submission
        if submission.on_provisional or submission.on_rollback:
            submission = replace(
                submission, on_provisional=self._report_provisional, on_rollback=self._report_rollback
            )
        [result] = await self._execute_all([commit], submission)
        self._counts.send_count += result.counts.send_count
        self._counts.abort_count += result.counts.abort_count
        self._counts.refusal_count += result.counts.refusal_count
        if isinstance(result, Committed):
            return replace(cast(Committed[T], result), return_value=return_value)
        if isinstance(result, Rejected):
            if result.failed_operation < check_count:
                self._record_conflict(attempt, result.failed_operation)
                return None
            result.failed_operation -= check_count
        elif commit.has_writes and not isinstance(result, Invalid):
            return result
        return await self._handle_failure(attempt, result)

    async def _handle_failure(self, attempt: Attempt, failure: OtherResult) -> OtherResult | None:
        """`failure` is the result of a request that wrote nothing."""
        if not isinstance(failure, (Rejected, Invalid)):
            return self._make_aborted(failure)
        # A rejection is ordered where its shard failed, so the checks on other shards may not have run.
        validation = await self._validate_reads(attempt)
        return failure if isinstance(validation, Committed) else validation

    async def _validate_reads(self, attempt: Attempt) -> Result[None] | None:
        checks = attempt.checks
        if len(checks) == 0:
            return Committed(return_value=None)
        [result] = await self._execute_all(
            [checks], Submission(self._submission.deadline, allow_resend=self._submission.allow_resend)
        )
        if isinstance(result, (Aborted, Unknown)):
            return self._make_aborted(result)
        if isinstance(result, Rejected):
            self._record_conflict(attempt, result.failed_operation)
            return None
        return result

    def _record_conflict(self, attempt: Attempt, check_index: int) -> None:
        # A key that conflicts twice in a row is read alone. Its value then does not age while a more distant
        # one is fetched. A conflict on any other key makes the next attempt read everything.
        key = attempt.find_checked_key(check_index)
        if key is not None and key == self._conflict_key:
            self._reused_values = attempt.get_observed_values()
            del self._reused_values[key]
        self._conflict_key = key

    async def _execute_reads(self, reads: list[Transaction]) -> list[Result[None]]:
        delay, self._read_delay = self._read_delay, 0.0
        deadline, allow_resend = self._submission.deadline, self._submission.allow_resend
        return await self._execute_all(
            reads,
            Submission(deadline, allow_resend=allow_resend, kind=RequestKind.PROVISIONAL_READ, delay=delay),
        )

    def _make_aborted(self, cause: OtherResult) -> Aborted:
        reason = cause.reason if isinstance(cause, Aborted) else AbortReason.UNSPECIFIED
        if reason is AbortReason.UNSPECIFIED and self._counts.attempt_count > 1:
            reason = AbortReason.CONFLICT
        if isinstance(cause, (Aborted, Unknown)):
            return Aborted(reason=reason, message=cause.message, retry_after=cause.retry_after)
        return Aborted(reason=reason, message=repr(cause))

    def _report_provisional(self, result: Committed[None] | Rejected) -> None:
        # A provisional rejection is not reported, because it usually leads to another attempt.
        self._has_provisional_answer = isinstance(result, Committed)
        if self._has_provisional_answer:
            run_callback(self._submission.on_provisional, result)

    def _report_rollback(self) -> None:
        if self._has_provisional_answer:
            self._has_provisional_answer = False
            self._counts.rollback_count += 1
            run_callback(self._submission.on_rollback)
