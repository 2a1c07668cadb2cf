"""What the library reports about a request, over all of its sends. Each outcome is a class."""

from dataclasses import dataclass, field, fields
from enum import Enum
from typing import Generic, NamedTuple, NoReturn, TypeVar

from .v1 import tideline_pb2 as proto

T = TypeVar("T")

# None means that the key is absent.
Value = bytes | int | None


class Row(NamedTuple):
    item: bytes
    value: bytes | int


class RejectReason(Enum):
    UNSPECIFIED = proto.REJECT_REASON_UNSPECIFIED
    CHECK_FAILED = proto.CHECK_FAILED
    BELOW_MIN = proto.BELOW_MIN
    ABOVE_MAX = proto.ABOVE_MAX
    INTEGER_OVERFLOW = proto.INTEGER_OVERFLOW
    MISSING_KEY = proto.MISSING_KEY
    WRONG_TYPE = proto.WRONG_TYPE
    VALUE_TOO_LARGE = proto.VALUE_TOO_LARGE
    RESULT_TOO_LARGE = proto.RESULT_TOO_LARGE
    DIVISION_BY_ZERO = proto.DIVISION_BY_ZERO
    RESERVED_ITEM = proto.RESERVED_ITEM

    @classmethod
    def _missing_(cls, value: object) -> "RejectReason":
        return cls.UNSPECIFIED


class AbortReason(Enum):
    UNSPECIFIED = proto.ABORT_REASON_UNSPECIFIED
    ROLLED_BACK = proto.ROLLED_BACK
    CONFLICT = proto.CONFLICT
    OVERLOADED = proto.OVERLOADED
    UNAVAILABLE = proto.UNAVAILABLE

    @classmethod
    def _missing_(cls, value: object) -> "AbortReason":
        return cls.UNSPECIFIED


class Cause(Enum):
    """What exactly ended a send as aborted or unknown. docs/reference/causes.md explains each."""

    UNSPECIFIED = proto.CAUSE_UNSPECIFIED
    DEPENDENCY_LOST = proto.CAUSE_DEPENDENCY_LOST
    LOCK_CONFLICT = proto.CAUSE_LOCK_CONFLICT
    LOCK_TIMEOUT = proto.CAUSE_LOCK_TIMEOUT
    DEPENDENCY_TIMEOUT = proto.CAUSE_DEPENDENCY_TIMEOUT
    READ_TIMEOUT = proto.CAUSE_READ_TIMEOUT
    WORKER_QUEUE = proto.CAUSE_WORKER_QUEUE
    SHARD_BACKLOG = proto.CAUSE_SHARD_BACKLOG
    STORE_BACKLOG = proto.CAUSE_STORE_BACKLOG
    LOG_SYNC_DELAY = proto.CAUSE_LOG_SYNC_DELAY
    DISK_FULL = proto.CAUSE_DISK_FULL
    REQUEST_MEMORY = proto.CAUSE_REQUEST_MEMORY
    WRITE_MEMORY = proto.CAUSE_WRITE_MEMORY
    RESULT_MEMORY = proto.CAUSE_RESULT_MEMORY
    NO_LEADER = proto.CAUSE_NO_LEADER
    LEADER_CHANGED = proto.CAUSE_LEADER_CHANGED
    VOTE_TIMEOUT = proto.CAUSE_VOTE_TIMEOUT
    SEND_TIMEOUT = proto.CAUSE_SEND_TIMEOUT
    NODE_STOPPING = proto.CAUSE_NODE_STOPPING
    CANCELLED = proto.CAUSE_CANCELLED
    TOO_STALE = proto.CAUSE_TOO_STALE
    TOKEN_TIMEOUT = proto.CAUSE_TOKEN_TIMEOUT
    NO_REPLICA = proto.CAUSE_NO_REPLICA
    SNAPSHOT_EXPIRED = proto.CAUSE_SNAPSHOT_EXPIRED
    SNAPSHOT_MEMORY = proto.CAUSE_SNAPSHOT_MEMORY
    TIME_UNKNOWN = proto.CAUSE_TIME_UNKNOWN

    @classmethod
    def _missing_(cls, value: object) -> "Cause":
        return cls.UNSPECIFIED


@dataclass(slots=True)
class RequestCounts:
    # How often the request was written to a connection.
    send_count: int = 0
    # Sends that certainly had no effect.
    abort_count: int = 0
    # Aborted sends that an overloaded node or shard refused.
    refusal_count: int = 0
    # Provisional answers that were withdrawn.
    rollback_count: int = 0
    # How often the body of an interactive transaction ran. The other counts then cover its commit requests.
    attempt_count: int = 1


@dataclass(slots=True, kw_only=True)
class Committed(Generic[T]):
    """The transaction took effect exactly once."""

    # What the body of an interactive transaction returned, and otherwise None.
    return_value: T
    # The caller's id or the generated one. It is empty for a read-only transaction.
    request_id: bytes = b""
    # The partition to pass to look_up with request_id.
    id_partition: bytes = b""
    counts: RequestCounts = field(default_factory=RequestCounts)
    # The results of the gets and of the scans, by operation index.
    values: dict[int, Value] = field(default_factory=dict)
    rows: dict[int, list[Row]] = field(default_factory=dict)
    # Final answers of writing transactions: what put_stamped appended to its prefix, before the index.
    stamp: bytes = b""
    # An earlier send of the request id stored this outcome.
    is_duplicate: bool = False
    # `values` and `rows` of a stored commit are empty, because their retention has ended.
    has_expired_results: bool = False
    # transact with a request id: a run of the body that read or wrote something else stored this outcome.
    # Reading return_value then raises AttributeError.
    is_from_other_run: bool = False
    # Final answers: a token for read_snapshot. The greater of two tokens covers the other.
    token: bytes = field(default=b"", compare=False, repr=False)

    def require_commit(self) -> "Committed[T]":
        """Return this result. A failure raises NotCommittedError, and the others UnsettledError."""
        return self


class CommittedByOtherRun(Committed[T]):
    """The node does not store return values, and that of the present run would describe another state."""

    def __init__(self, stored: Committed[None]) -> None:
        for name in (member.name for member in fields(stored) if member.name != "return_value"):
            setattr(self, name, getattr(stored, name))
        self.is_from_other_run = True

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(f"the result has no {name}: another run of the body committed the request id")

    def __repr__(self) -> str:
        return f"Committed(request_id={self.request_id!r}, stamp={self.stamp!r}, is_from_other_run=True)"


@dataclass(slots=True, kw_only=True)
class SnapshotRead:
    """The results of read_snapshot, which may lack recent commits. The fields are those of Committed."""

    counts: RequestCounts = field(default_factory=RequestCounts)
    values: dict[int, Value] = field(default_factory=dict)
    rows: dict[int, list[Row]] = field(default_factory=dict)
    token: bytes = field(default=b"", compare=False, repr=False)
    # Only PinnedSnapshot requests a page.
    page: proto.Page | None = field(default=None, repr=False)

    def require_snapshot(self) -> "SnapshotRead":
        """Return this result. Any other raises SnapshotError."""
        return self


@dataclass(slots=True, kw_only=True)
class _OtherResult:
    request_id: bytes = b""
    counts: RequestCounts = field(default_factory=RequestCounts)

    def require_snapshot(self) -> NoReturn:
        assert isinstance(self, (Rejected, Aborted, Invalid, Unknown, IdConflict, Expired))
        raise SnapshotError(self)


@dataclass(slots=True, kw_only=True)
class _Failure(_OtherResult):
    """The request certainly had no effect."""

    def require_commit(self) -> NoReturn:
        assert isinstance(self, (Rejected, Aborted, Invalid))
        raise NotCommittedError(self)

    def __bool__(self) -> bool:
        return False


@dataclass(slots=True, kw_only=True)
class _Unsettled(_OtherResult):
    """The request id may have committed, so the result is neither true nor false."""

    def require_commit(self) -> NoReturn:
        assert isinstance(self, (Unknown, IdConflict, Expired))
        raise UnsettledError(self)

    def __bool__(self) -> NoReturn:
        self.require_commit()


@dataclass(slots=True, kw_only=True)
class Rejected(_Failure):
    """A check or a bound failed, and nothing was written. A resend of the request id is rejected again."""

    failed_operation: int
    reason: RejectReason
    # The partition to pass to look_up with request_id.
    id_partition: bytes = b""
    is_duplicate: bool = False
    # As in Committed. failed_operation is then 0.
    is_from_other_run: bool = False
    # As in Committed.
    token: bytes = field(default=b"", compare=False, repr=False)


@dataclass(slots=True, kw_only=True)
class Aborted(_Failure):
    """The transaction had no effect and never will. Never reported for a request id that the caller chose."""

    # Why the last send was aborted.
    reason: AbortReason
    message: str
    # After a refusal, the minimum delay in seconds that the node asked for before another send.
    retry_after: float = 0.0
    # The last cause that a node named.
    cause: Cause = Cause.UNSPECIFIED


@dataclass(slots=True, kw_only=True)
class Unknown(_Unsettled):
    """The transaction may have taken effect, or may still do so. Resend it with the same request id."""

    # The partition to pass to look_up with request_id.
    id_partition: bytes
    message: str
    # After a refusal, the minimum delay in seconds that the node asked for before another send.
    retry_after: float = 0.0
    # The last cause that a node named.
    cause: Cause = Cause.UNSPECIFIED
    # From transact with a request id: the exception other than Decline that the body raised.
    exception: Exception | None = None


@dataclass(slots=True, kw_only=True)
class Invalid(_Failure):
    """The request is malformed, exceeds a limit or is not authorized.

    A call with the caller's request id that is not authorized is Unknown instead.

    It wrote nothing, but an interactive transaction may have stored a rejection under its request id.
    """

    message: str


@dataclass(slots=True, kw_only=True)
class IdConflict(_Unsettled):
    """The request id is stored with different operations. This request had no effect."""

    # The result of the request that owns the id. It is None only if the node is too old to report it. Its
    # id_partition is where it was found, or empty if a look-up would not find it there.
    stored_result: Committed[None] | Rejected | None = None
    # As in Committed.
    token: bytes = field(default=b"", compare=False, repr=False)


@dataclass(slots=True, kw_only=True)
class Expired(_Unsettled):
    """The request is older than the cluster's retention of request ids, or has no request time.

    The last send had no effect, but an earlier one may have committed.
    """

    message: str


Failure = Rejected | Aborted | Invalid
OtherResult = Failure | Unknown | IdConflict | Expired
Result = Committed[T] | OtherResult
SnapshotResult = SnapshotRead | OtherResult


class SnapshotError(Exception):
    """Raised by require_snapshot, by pin_snapshot, and by a pass over a snapshot that is incomplete."""

    def __init__(self, result: OtherResult) -> None:
        super().__init__(result)
        self.result = result


class Decline(Exception):
    """A body of transact raises this, or a subclass, to refuse its request, as for insufficient funds.

    Only this exception rejects a request id.
    """


class NotCommittedError(Exception):
    """Raised by require_commit if the transaction certainly had no effect."""

    def __init__(self, result: OtherResult) -> None:
        super().__init__(result)
        self.result = result


class UnsettledError(Exception):
    """Raised by require_commit, and by a truth test, if the request id may have committed.

    It is no NotCommittedError, so that a handler of failures does not take it for one.
    """

    def __init__(self, result: Unknown | IdConflict | Expired) -> None:
        super().__init__(result)
        self.result = result
        if isinstance(result, Unknown) and result.exception is not None:
            self.__cause__ = result.exception

    def __str__(self) -> str:
        return f"the request id may have committed: {self.result!r}"
