"""Runs the attempts of an interactive transaction.

An attempt is repeated only after a final rejection, or if it sent no writes. Whatever derives from
provisional reads (a return value, an exception, a rejected or invalid write) leaves the loop only after those
reads have been confirmed.

Without a request id of the caller's, each attempt has a generated one. With one, all attempts carry it and
ask the node to discard their rejections, so the first that commits takes the id. A call that is declined,
rejected or invalid stores a rejection under the id before it reports that. A denial or any other exception
of the body stores nothing, so the call is unknown unless the id has an outcome.
journal/decisions/interactive-request-ids.md has the reasons.

A commit with that id also stores what its body read. A call that finds a commit of other operations replays
its body on those reads. It is a repeat only if the node then finds the operations equal, and otherwise an id
conflict.
"""

import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import Generic, TypeVar, cast

from ._id_rejection import make_id_rejection
from ._interactive import Attempt, Key
from ._rejected_write import RejectedWrite, find_rejected_write
from ._request import DENIAL_MESSAGE_PREFIX, RequestKind, Submission, draw_backoff, run_callback
from ._result import (
    Aborted,
    AbortReason,
    Committed,
    CommittedByOtherRun,
    Decline,
    IdConflict,
    Invalid,
    OtherResult,
    Rejected,
    RejectReason,
    RequestCounts,
    Result,
    Unknown,
    Value,
)
from ._snapshot import make_snapshot_submission
from ._transaction import Transaction, make_look_up
from ._wire import encode_text

# Most conflicts are accidents that a second attempt escapes, so it delays no other writer.
_ATTEMPTS_WITHOUT_INTENTS = 2
_GUARD_ITEM_PREFIX = b"\xfftideline/request/"

T = TypeVar("T")
# Executes transactions concurrently, and returns their results in order.
ExecuteAll = Callable[[list[Transaction], Submission], Awaitable[list[Result[None]]]]


def _is_decline(error: Exception) -> bool:
    # If any task of the body has declined the request, that decision stands.
    if isinstance(error, ExceptionGroup):
        return error.subgroup(Decline) is not None
    return isinstance(error, Decline)


def _is_denial(result: Result[None]) -> bool:
    return isinstance(result, (Invalid, Unknown)) and result.message.startswith(DENIAL_MESSAGE_PREFIX)


def _make_unknown(error: Exception, id_partition: bytes) -> Unknown:
    return Unknown(id_partition=id_partition, message=f"the body raised {error!r}", exception=error)


class AttemptLoop(Generic[T]):
    """The private methods return None after a conflict."""

    def __init__(
        self, execute_all: ExecuteAll, body: Callable[[Attempt], Awaitable[T]], submission: Submission
    ) -> None:
        self._execute_all = execute_all
        self._body = body
        self._submission = submission
        # With the caller's request id, a key of id_partition that never exists.
        self._guard_key: Key | None = None
        if submission.request_id is not None:
            if not submission.request_id or not submission.id_partition:
                raise ValueError(
                    "an interactive transaction with a request_id needs an id_partition, because each run of "
                    "its body may use other partitions; neither may be empty"
                )
            guard_item = _GUARD_ITEM_PREFIX + encode_text(submission.request_id)
            self._guard_key = encode_text(submission.id_partition), guard_item
        self._counts = RequestCounts(attempt_count=0)
        self._start_microseconds = time.time_ns() // 1000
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
        if isinstance(result, IdConflict) and self._guard_key is not None:
            result = await self._resolve_id_conflict(result, self._guard_key[0])
        if self._guard_key is not None:
            result.request_id = encode_text(self._submission.request_id or b"")
            if isinstance(result, Aborted):
                # Another call with the caller's request id may have committed.
                result = Unknown(
                    request_id=result.request_id,
                    id_partition=self._guard_key[0],
                    message=result.message,
                    retry_after=result.retry_after,
                    cause=result.cause,
                )
            elif isinstance(result, Rejected):
                result.id_partition = self._guard_key[0]
        result.counts = self._counts
        return result

    def _begin_attempt(self) -> Attempt:
        self._counts.attempt_count += 1
        attempt = Attempt(self._execute_reads, self._reused_values)
        self._reused_values = {}
        if self._guard_key is not None:
            # The first operation's partition stores the id too. Any other than id_partition could hold the
            # same id of an unrelated request.
            attempt.checks.check_absent(*self._guard_key)
        return attempt

    async def _run_body(self, attempt: Attempt) -> T:
        try:
            return await self._body(attempt)
        finally:
            attempt.end_reads()

    async def _run_attempt(self) -> Result[T] | None:
        if self._counts.attempt_count == _ATTEMPTS_WITHOUT_INTENTS:
            self._submission = replace(self._submission, age=self._start_microseconds)
        attempt = self._begin_attempt()
        try:
            return_value = await self._run_body(attempt)
        except Exception as error:
            if attempt.failure is None:
                validation = await self._validate_reads(attempt)
                if validation is not None and self._guard_key is not None and not _is_decline(error):
                    return await self._look_up_outcome(error, self._guard_key[0])
                if not isinstance(validation, Committed):
                    return await self._handle_validation_failure(attempt, validation)
                if (other_result := await self._reject_request_id(attempt)) is None:
                    raise
                return other_result
        if isinstance(attempt.failure, Rejected) and attempt.has_reads():
            return await self._confirm_rejected_read(attempt, attempt.failure)
        if isinstance(attempt.failure, (Rejected, Invalid)):
            return await self._confirm_failure(attempt, attempt.failure)
        if attempt.failure is not None:
            return self._make_aborted(attempt.failure)
        return await self._commit_attempt(attempt, return_value)

    def _make_commit(self, attempt: Attempt) -> tuple[Transaction, int]:
        """Return the commit, and the index of its first write."""
        commit = Transaction().extend(attempt.checks)
        if self._guard_key is not None:
            commit.extend(attempt.get_recording_reads(self._guard_key))
        first_write_index = len(commit)
        commit.extend(attempt.writes)
        # A node checks and stores the id only of a transaction that writes.
        if self._guard_key is not None and not commit.has_writes:
            commit.delete(*self._guard_key)
        return commit, first_write_index

    async def _commit_attempt(
        self, attempt: Attempt, return_value: T, confirmed_rejection: Rejected | None = None
    ) -> Result[T] | None:
        """With `confirmed_rejection`, the commit is sent only to store that rejection of a write."""
        commit, first_write_index = self._make_commit(attempt)
        if len(commit) == 0:
            return Committed(return_value=return_value)
        submission = self._submission
        has_request_id = self._guard_key is not None
        if confirmed_rejection is not None:
            failed_operation = first_write_index + confirmed_rejection.failed_operation
            rejection = replace(confirmed_rejection, failed_operation=failed_operation)
            submission = replace(submission, rejection=rejection)
        elif has_request_id:
            submission = replace(submission, discards_rejection=True)
        if submission.on_provisional or submission.on_rollback:
            submission = replace(
                submission, on_provisional=self._report_provisional, on_rollback=self._report_rollback
            )
        [result] = await self._execute_all([commit], submission)
        self._counts.send_count += result.counts.send_count
        self._counts.abort_count += result.counts.abort_count
        self._counts.refusal_count += result.counts.refusal_count
        if isinstance(result, Committed):
            return replace(cast(Committed[T], result), return_value=return_value, values={}, rows={})
        if isinstance(result, Invalid):
            return await self._confirm_failure(attempt, result)
        if not isinstance(result, Rejected):
            return result if commit.has_writes else self._make_aborted(result)
        is_stored = confirmed_rejection is not None or (has_request_id and result.is_duplicate)
        if result.failed_operation < first_write_index and not is_stored:
            self._record_conflict(attempt, result.failed_operation)
            return None
        result.failed_operation -= min(first_write_index, result.failed_operation)
        if is_stored:
            return result
        # A rejection is ordered where its shard failed, so the checks on other shards may not have run.
        write = find_rejected_write(attempt.writes, result) if attempt.has_reads() else None
        if not (has_request_id and submission.allow_resend):
            return await self._confirm_failure(attempt, result, write)
        validation = await self._validate_reads(attempt, write)
        if not isinstance(validation, Committed):
            return await self._handle_validation_failure(attempt, validation)
        # With the commit's operations, a repeat of the call finds the rejection as its duplicate.
        return await self._commit_attempt(attempt, return_value, result)

    async def _confirm_failure(
        self, attempt: Attempt, failure: Rejected | Invalid, write: RejectedWrite | None = None
    ) -> Result[T] | None:
        """`failure` is the result of a request that stored nothing under the caller's id."""
        validation = await self._validate_reads(attempt, write)
        if not isinstance(validation, Committed):
            return await self._handle_validation_failure(attempt, validation)
        other_result = await self._reject_request_id(attempt, failure)
        return failure if other_result is None else other_result

    async def _confirm_rejected_read(self, attempt: Attempt, rejection: Rejected) -> Result[T] | None:
        """A strict rejection says nothing about the checks on other shards.

        A snapshot evaluates all at one point, and names the first operation that fails.
        """
        submission = make_snapshot_submission(self._submission.deadline, fresh=True)
        submission.allow_resend = self._submission.allow_resend
        operations = Transaction().extend(attempt.checks).extend(attempt.failed_read)
        [result] = await self._execute_all([operations], submission)
        if isinstance(result, (Aborted, Unknown)):
            return self._make_aborted(result)
        if isinstance(result, Invalid):
            return await self._handle_validation_failure(attempt, result)
        if isinstance(result, Rejected) and result.failed_operation >= len(attempt.checks):
            other_result = await self._reject_request_id(attempt, rejection)
            return rejection if other_result is None else other_result
        check_index = result.failed_operation if isinstance(result, Rejected) else len(attempt.checks)
        self._record_conflict(attempt, check_index)
        return None

    async def _handle_validation_failure(
        self, attempt: Attempt, validation: OtherResult | None
    ) -> Result[T] | None:
        if not isinstance(validation, Invalid):
            return validation
        other_result = await self._reject_request_id(attempt, validation)
        return validation if other_result is None else other_result

    async def _reject_request_id(
        self, attempt: Attempt, failure: Rejected | Invalid | None = None
    ) -> Result[T] | None:
        """Store a rejection under the caller's id, if any. Return None, or the result that prevents it.

        The stored reason is that of a rejected `failure`, or else CHECK_FAILED.
        """
        if (key := self._guard_key) is None:
            return None
        if isinstance(failure, Invalid) and _is_denial(failure):
            # The request may commit once the caller has the grant.
            return Unknown(id_partition=key[0], message=failure.message)
        submission = replace(self._submission, on_provisional=None, on_rollback=None)
        reason = failure.reason if isinstance(failure, Rejected) else RejectReason.CHECK_FAILED
        submission.rejection = Rejected(reason=reason, failed_operation=0)
        # The caller may have only a read grant for a partition.
        for stores_where_read in (True, False):
            operations = make_id_rejection(key[0], attempt, stores_where_read)
            [result] = await self._execute_all([operations], submission)
            if not _is_denial(result):
                break
        if not isinstance(result, Rejected):
            return cast(OtherResult, result)
        if result.reason is not reason:
            return replace(result, is_from_other_run=True)
        return None

    async def _look_up_outcome(self, error: Exception, id_partition: bytes) -> IdConflict | Unknown:
        """A repeat of a committed call may raise `error` because it reads the effects of that commit."""
        request_id = self._submission.request_id or b""
        submission = replace(self._make_read_submission(), request_id=request_id, kind=RequestKind.LOOK_UP)
        [stored] = await self._execute_all([make_look_up(id_partition, request_id)], submission)
        if isinstance(stored, (Committed, Rejected)):
            return IdConflict(stored_result=stored, token=stored.token)
        return _make_unknown(error, id_partition)

    async def _resolve_id_conflict(self, conflict: IdConflict, id_partition: bytes) -> Result[T]:
        # An outcome that id_partition does not store may be that of another payer.
        if conflict.stored_result is None or conflict.stored_result.id_partition != id_partition:
            return conflict
        if isinstance(conflict.stored_result, Rejected):
            return replace(conflict.stored_result, failed_operation=0, is_from_other_run=True)
        attempt = self._begin_attempt()
        attempt.replay_reads(conflict.stored_result)
        try:
            await self._run_body(attempt)
        except Exception as error:
            if attempt.failure is None and not _is_decline(error):
                return _make_unknown(error, id_partition)
            return conflict
        if attempt.failure is not None:
            return conflict
        # The id is taken, so this commit has no effect.
        submission = replace(self._submission, on_provisional=None, on_rollback=None, discards_rejection=True)
        [result] = await self._execute_all([self._make_commit(attempt)[0]], submission)
        if isinstance(result, Committed):
            return CommittedByOtherRun(replace(result, values={}, rows={}))
        return result if isinstance(result, Unknown) else conflict

    async def _validate_reads(
        self, attempt: Attempt, write: RejectedWrite | None = None
    ) -> Result[None] | None:
        """The checks may have been false when `write` failed. So it must also fail where they hold."""
        checks = attempt.checks
        if write is not None:
            checks = Transaction().extend(checks).get(write.operation.partition, write.operation.item)
        if len(checks) == 0:
            return Committed(return_value=None)
        [result] = await self._execute_all([checks], self._make_read_submission())
        if isinstance(result, (Aborted, Unknown)):
            return self._make_aborted(result)
        if isinstance(result, Rejected):
            self._record_conflict(attempt, result.failed_operation)
            return None
        if isinstance(result, Committed) and write and not write.fails_on(result.values[len(attempt.checks)]):
            self._record_conflict(attempt, len(attempt.checks))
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
        submission = self._make_read_submission()
        submission.kind = RequestKind.PROVISIONAL_READ
        submission.intends_to_write = self._counts.attempt_count > _ATTEMPTS_WITHOUT_INTENTS
        submission.delay, self._read_delay = self._read_delay, 0.0
        return await self._execute_all(reads, submission)

    def _make_read_submission(self) -> Submission:
        submission = self._submission
        return Submission(submission.deadline, allow_resend=submission.allow_resend, age=submission.age)

    def _make_aborted(self, cause: OtherResult) -> Aborted:
        reason = cause.reason if isinstance(cause, Aborted) else AbortReason.UNSPECIFIED
        if reason is AbortReason.UNSPECIFIED and self._counts.attempt_count > 1:
            reason = AbortReason.CONFLICT
        if isinstance(cause, (Aborted, Unknown)):
            return Aborted(
                reason=reason, message=cause.message, retry_after=cause.retry_after, cause=cause.cause
            )
        return Aborted(reason=reason, message=repr(cause))

    def _report_provisional(self, result: Committed[None] | Rejected) -> None:
        # A provisional rejection is not reported, because it usually leads to another attempt.
        self._has_provisional_answer = isinstance(result, Committed)
        if isinstance(result, Committed):
            run_callback(self._submission.on_provisional, replace(result, values={}, rows={}))

    def _report_rollback(self) -> None:
        if self._has_provisional_answer:
            self._has_provisional_answer = False
            self._counts.rollback_count += 1
            run_callback(self._submission.on_rollback)
