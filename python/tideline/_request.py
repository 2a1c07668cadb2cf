"""The state of one request, from its submission to its final result."""

import asyncio
import logging
import os
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from enum import Enum, auto
from typing import Any

from ._options import IdScope
from ._result import (
    Aborted,
    AbortReason,
    Cause,
    Committed,
    Expired,
    IdConflict,
    Rejected,
    RejectReason,
    RequestCounts,
    Row,
    SnapshotRead,
    Unknown,
    Value,
)
from ._transaction import Transaction
from ._wire import Bytes, encode_field, encode_text, encode_varint, make_bytes_key, make_varint_key
from .v1 import tideline_pb2 as proto

_MAX_REQUEST_ID_BYTES = 255
# Starts the message of an Invalid or Unknown result that a node has denied.
DENIAL_MESSAGE_PREFIX = "not authorized: "
MAX_PARTITION_BYTES = 1024
MAX_TRANSACTION_BYTES = 8 << 20
# A node accepts messages of 16 MiB. The remainder is for the request id and the other fields.
_MAX_ENCODED_BYTES = (16 << 20) - 2048
_MIN_LONG_TRANSFER_BYTES = 64 << 10

_TRANSACTION_KEY = make_bytes_key(proto.ExecuteBatch.TRANSACTIONS_FIELD_NUMBER)
_REQUEST_ID_KEY = make_bytes_key(proto.Transaction.REQUEST_ID_FIELD_NUMBER)
_ID_PARTITION_KEY = make_bytes_key(proto.Transaction.ID_PARTITION_FIELD_NUMBER)
_TOKENS_KEY = make_bytes_key(proto.Transaction.TOKENS_FIELD_NUMBER)
_AGE_KEY = make_varint_key(proto.Transaction.AGE_FIELD_NUMBER)
_REQUEST_TIME_KEY = make_varint_key(proto.Transaction.REQUEST_TIME_FIELD_NUMBER)
_RESEND_TIMEOUT_KEY = make_varint_key(proto.Transaction.RESEND_TIMEOUT_MS_FIELD_NUMBER)
_TAG_KEY = make_varint_key(proto.Transaction.TAG_FIELD_NUMBER)
_DISCARD_REJECTION_FIELD = proto.Transaction(discard_rejection=True).SerializeToString()
_INTENDS_TO_WRITE_FIELD = proto.Transaction(intends_to_write=True).SerializeToString()
_PARTITION_SCOPE_FIELD = proto.Transaction(id_scope=proto.ID_SCOPE_PARTITION).SerializeToString()
_FINAL_ONLY_FIELD = proto.Transaction(final_only=True).SerializeToString()

ProvisionalCallback = Callable[[Committed[None] | Rejected], object]
RollbackCallback = Callable[[], object]


def generate_request_id() -> bytes:
    """Return a new UUIDv7 (RFC 9562) as 16 bytes."""
    uuid = bytearray((time.time_ns() // 1_000_000).to_bytes(6) + os.urandom(10))
    # The version and variant fields.
    uuid[6] = uuid[6] & 0x0F | 0x70
    uuid[8] = uuid[8] & 0x3F | 0x80
    return bytes(uuid)


def check_token(token: bytes) -> bytes:
    if not isinstance(token, bytes):
        raise TypeError(f"token is {type(token).__name__}; expected bytes")
    return token


def draw_backoff(failure_count: int) -> float:
    """Return a random delay whose upper bound doubles with `failure_count`, from 2 ms to 256 ms."""
    return random.uniform(0.25, 1) * (1 << min(max(failure_count, 1), 8)) / 1000


def run_callback(callback: Callable[..., object] | None, *arguments: object) -> None:
    """Call `callback` if it is set. Its exception is logged, so that it cannot affect other requests."""
    try:
        if callback is not None:
            callback(*arguments)
    except BaseException as exception:
        is_main_thread = threading.current_thread() is threading.main_thread()
        if not (is_main_thread and isinstance(exception, (SystemExit, KeyboardInterrupt))):
            logging.getLogger("tideline").exception("a callback raised an exception")
        elif (loop := asyncio._get_running_loop()) is not None:
            # It ends the program, after the client's state is consistent again.
            loop.call_soon(_raise_exception, exception)
        else:
            raise


def _raise_exception(exception: BaseException) -> None:
    raise exception


class RequestKind(Enum):
    TRANSACTION = auto()
    # Submission.request_id is the id that is looked up.
    LOOK_UP = auto()
    # A read of an interactive transaction, which ends with its first answer, provisional or final.
    PROVISIONAL_READ = auto()
    # A read of a pinned snapshot, which is not resent once that has expired.
    PINNED_READ = auto()
    # Such a read without a page. It passes the client's backlog, which may outlast the pin's lease.
    PIN_RENEWAL = auto()


@dataclass(slots=True)
class Submission:
    # On the clock of time.monotonic.
    deadline: float
    request_id: Bytes | None = None
    allow_resend: bool = True
    on_provisional: ProvisionalCallback | None = None
    on_rollback: RollbackCallback | None = None
    id_partition: Bytes | None = None
    id_scope: IdScope = IdScope.GLOBAL
    # The caller's element of v1.Transaction.tokens.
    token: bytes = b""
    request_time: datetime | None = None
    kind: RequestKind = RequestKind.TRANSACTION
    # The minimum time before the first send.
    delay: float = 0.0
    # v1.Transaction.discard_rejection.
    discards_rejection: bool = False
    # Its reason and failed_operation are those of v1.Transaction.
    rejection: Rejected | None = None
    # v1.Transaction.age of the first send, and v1.Transaction.intends_to_write.
    age: int = 0
    intends_to_write: bool = False
    # The encoded field v1.Transaction.read_options. With it, the result is a SnapshotResult.
    read_options: bytes = b""


def decode_empty_value(message: proto.Result | proto.Entry | proto.Page.Row) -> Value:
    """Only for empty bytes and 0 does it take HasField, which is slow, to tell the type."""
    if message.HasField("integer_value"):
        return 0
    return b"" if message.HasField("bytes_value") else None


def _decode_rows(read: proto.Result) -> list[Row]:
    # The constructor of Row would be a Python call for each row.
    make_tuple = tuple.__new__
    return [
        make_tuple(Row, (entry.item, entry.bytes_value or entry.integer_value or decode_empty_value(entry)))
        for entry in read.entries
    ]


def _encode_request_time(request_time: datetime) -> bytes:
    if not isinstance(request_time, datetime):
        raise TypeError(f"request_time is {type(request_time).__name__}; expected datetime")
    if request_time.utcoffset() is None:
        raise ValueError(f"request_time {request_time} has no time zone")
    microseconds = (request_time - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
    # On the wire, 0 selects the time of the id. A node refuses 1, like any other time before 2020.
    return _REQUEST_TIME_KEY + encode_varint(max(microseconds, 1))


def _decode_reads(answer: proto.Answer, result: Committed[None] | SnapshotRead) -> None:
    for read in answer.results:
        if read.is_scan:
            result.rows[read.operation_index] = _decode_rows(read)
        else:
            value = read.bytes_value or read.integer_value or decode_empty_value(read)
            result.values[read.operation_index] = value


class Request:
    """Holds a copy of the operations, so the caller may reuse the Transaction."""

    def __init__(
        self, transaction: Transaction, submission: Submission, on_final: Callable[[Any], object]
    ) -> None:
        self.submission = submission
        self.on_final = on_final
        self.encoded_operations = transaction.encode_operations() + submission.read_options
        if submission.token != b"":
            self.encoded_operations += encode_field(_TOKENS_KEY, check_token(submission.token))
        if submission.request_time is not None:
            self.encoded_operations += _encode_request_time(submission.request_time)
        self.has_writes = transaction.has_writes
        self.request_id = b""
        # No other client can send this request id.
        self.is_sole_sender = True
        if submission.request_id is not None and (self.has_writes or submission.kind is RequestKind.LOOK_UP):
            if not isinstance(submission.request_id, (bytes, str)):
                type_name = type(submission.request_id).__name__
                raise TypeError(f"request_id is {type_name}; expected bytes or str")
            self.request_id = encode_text(submission.request_id)
            self.is_sole_sender = False
        elif self.has_writes:
            self.request_id = generate_request_id()
        self.id_partition = transaction.get_id_partition() if self.request_id else b""
        if submission.id_partition is not None and self.has_writes:
            self.id_partition = encode_text(submission.id_partition)
            if not self.id_partition:
                raise ValueError("id_partition is empty")
        if not isinstance(submission.id_scope, IdScope):
            raise TypeError(f"id_scope is {type(submission.id_scope).__name__}; expected IdScope")
        self.counts = RequestCounts()
        self.age = submission.age
        self.retry_after = 0.0
        self.abort_reason = AbortReason.UNSPECIFIED
        self.cause = Cause.UNSPECIFIED
        # The outcome of the provisional answer that has been reported and not withdrawn.
        self.provisional_outcome: int | None = None
        self.first_send_time = 0.0
        # The sends in flight, by tag, of the endpoint that has this request's send, and its tag there.
        self.sends: dict[int, Request] | None = None
        self.tag = 0
        # The current send keeps its connection in use while the node confirms probes on a second one.
        self.is_long_transfer = False

    def may_take_long(self) -> bool:
        """Return whether the next send, or its answer, may occupy a slow link beyond failover_timeout."""
        # The size of an answer is unknown. So it is assumed large after a lost send, or if none may be lost.
        return (
            len(self.encoded_operations) >= _MIN_LONG_TRANSFER_BYTES
            or self.submission.kind is RequestKind.PINNED_READ
            or not self.submission.allow_resend
            or self.counts.send_count > self.counts.abort_count
        )

    def find_size_error(self) -> str | None:
        """Return why the request cannot be sent without breaking the stream."""
        if len(self.request_id) > _MAX_REQUEST_ID_BYTES:
            return f"request_id has {len(self.request_id)} bytes; the limit is {_MAX_REQUEST_ID_BYTES}"
        if self.submission.id_partition is not None and len(self.id_partition) > MAX_PARTITION_BYTES:
            return f"id_partition has {len(self.id_partition)} bytes; the limit is {MAX_PARTITION_BYTES}"
        if len(self.encoded_operations) > _MAX_ENCODED_BYTES:
            return (
                f"transaction has {len(self.encoded_operations)} bytes; the limit is {MAX_TRANSACTION_BYTES}"
            )
        return None

    def encode_current_api_fields(self, session_token: bytes, now: float) -> bytes:
        """Return the fields that nodes of earlier releases refuse. Only a write carries `session_token`."""
        fields = b""
        if self.submission.allow_resend:
            # The last quarter is for the answer to the node's last attempt.
            resend_timeout_ms = min(max(int((self.submission.deadline - now) * 750), 1), 0xFFFF_FFFF)
            fields = _RESEND_TIMEOUT_KEY + encode_varint(resend_timeout_ms)
        if self.has_writes and session_token:
            fields += encode_field(_TOKENS_KEY, session_token)
        if self.has_writes and self.submission.id_scope is IdScope.PARTITION:
            fields += _PARTITION_SCOPE_FIELD
        return fields

    def encode_send(self, current_api_fields: bytes = b"") -> tuple[bytes, ...]:
        """Return the parts of an encoded ExecuteBatch with the current send. Batches can be concatenated."""
        submission = self.submission
        needs_provisional = (
            submission.kind is RequestKind.PROVISIONAL_READ
            or submission.on_provisional
            or submission.on_rollback
        )
        header = _TAG_KEY + encode_varint(self.tag) + current_api_fields
        if self.has_writes:
            header += encode_field(_REQUEST_ID_KEY, self.request_id)
            if submission.id_partition is not None:
                header += encode_field(_ID_PARTITION_KEY, self.id_partition)
            if submission.discards_rejection:
                header += _DISCARD_REJECTION_FIELD
            if (rejection := submission.rejection) is not None:
                header += proto.Transaction(
                    reject_reason=rejection.reason.value, failed_operation=rejection.failed_operation
                ).SerializeToString()
        elif submission.intends_to_write:
            header += _INTENDS_TO_WRITE_FIELD
        if self.age:
            header += _AGE_KEY + encode_varint(self.age)
        if not needs_provisional:
            header += _FINAL_ONLY_FIELD
        size = encode_varint(len(header) + len(self.encoded_operations))
        return _TRANSACTION_KEY, size, header, self.encoded_operations

    def end_send(self) -> None:
        """Ignore further answers to the current send, and withdraw its provisional answer."""
        if self.sends is not None:
            del self.sends[self.tag]
            self.sends = None
        self.withdraw_provisional_answer()

    def record_abort(self, answer: proto.Answer) -> None:
        self.counts.abort_count += 1
        self.abort_reason = AbortReason(answer.abort_reason)
        self.cause = Cause(answer.cause)

    def withdraw_provisional_answer(self) -> None:
        if self.provisional_outcome is not None:
            self.provisional_outcome = None
            self.counts.rollback_count += 1
            run_callback(self.submission.on_rollback)

    def decode_answer(self, answer: proto.Answer) -> Committed[None] | Rejected:
        """Convert an answer whose outcome is COMMITTED or REJECTED."""
        counts = self.counts
        if answer.provisional:
            counts = RequestCounts(
                counts.send_count, counts.abort_count, counts.refusal_count, counts.rollback_count
            )
        if answer.outcome == proto.REJECTED:
            return Rejected(
                request_id=self.request_id,
                id_partition=self.id_partition,
                counts=counts,
                failed_operation=answer.failed_operation,
                reason=RejectReason(answer.reject_reason),
                is_duplicate=answer.duplicate,
                token=answer.token,
            )
        result = Committed(
            return_value=None,
            request_id=self.request_id,
            id_partition=self.id_partition,
            counts=counts,
            stamp=answer.stamp,
            has_expired_results=answer.results_expired,
            is_duplicate=answer.duplicate,
            token=answer.token,
        )
        _decode_reads(answer, result)
        return result

    def decode_snapshot(self, answer: proto.Answer) -> SnapshotRead:
        result = SnapshotRead(counts=self.counts, token=answer.token)
        if answer.HasField("page"):
            result.page = answer.page
        _decode_reads(answer, result)
        return result

    def decode_expiry(self, answer: proto.Answer) -> Expired:
        return Expired(request_id=self.request_id, counts=self.counts, message=answer.error_message)

    def decode_conflict(self, answer: proto.Answer) -> IdConflict:
        conflict = IdConflict(request_id=self.request_id, counts=self.counts, token=answer.token)
        stored_answer = answer.stored_answer
        if stored_answer.outcome == proto.ID_CONFLICT:
            stored_answer = stored_answer.stored_answer
        if stored_answer.outcome in (proto.COMMITTED, proto.REJECTED):
            conflict.stored_result = self.decode_answer(stored_answer)
            conflict.stored_result.is_duplicate = True
            conflict.stored_result.token = answer.token
            if answer.HasField("id_partition"):
                conflict.stored_result.id_partition = answer.id_partition
        return conflict

    def make_unknown(self, message: str) -> Unknown:
        return Unknown(
            request_id=self.request_id,
            counts=self.counts,
            id_partition=self.id_partition,
            message=message,
            retry_after=self.retry_after,
            cause=self.cause,
        )

    def make_unsettled_result(self, message: str) -> Aborted | Unknown:
        if self.is_sole_sender and self.counts.abort_count == self.counts.send_count:
            return Aborted(
                request_id=self.request_id,
                counts=self.counts,
                reason=self.abort_reason,
                message=message,
                retry_after=self.retry_after,
                cause=self.cause,
            )
        return self.make_unknown(message)
