"""The Python client of Tideline. docs/applications/cpp-and-python.md has examples."""

from ._async_client import AsyncClient
from ._blocking_client import Client
from ._expression import Expression, ReadHandle, get_cluster_time, maximum, minimum, multiply_divide, select
from ._interactive import AsyncInteractiveTransaction, InteractiveTransaction
from ._options import ClientOptions, IdScope, TlsOptions
from ._request import generate_request_id
from ._result import (
    Aborted,
    AbortReason,
    Cause,
    Committed,
    Decline,
    Expired,
    Failure,
    IdConflict,
    Invalid,
    NotCommittedError,
    Rejected,
    RejectReason,
    RequestCounts,
    Result,
    Row,
    SnapshotError,
    SnapshotRead,
    SnapshotResult,
    Unknown,
    UnsettledError,
    Value,
)
from ._snapshot import AsyncPinnedSnapshot, ItemSum, PinnedSnapshot, SnapshotRow
from ._transaction import ScanRange, Transaction

__all__ = [
    "AbortReason",
    "Aborted",
    "AsyncClient",
    "AsyncInteractiveTransaction",
    "AsyncPinnedSnapshot",
    "Cause",
    "Client",
    "ClientOptions",
    "Committed",
    "Decline",
    "Expired",
    "Expression",
    "Failure",
    "IdConflict",
    "IdScope",
    "InteractiveTransaction",
    "Invalid",
    "ItemSum",
    "NotCommittedError",
    "PinnedSnapshot",
    "ReadHandle",
    "RejectReason",
    "Rejected",
    "RequestCounts",
    "Result",
    "Row",
    "ScanRange",
    "SnapshotError",
    "SnapshotRead",
    "SnapshotResult",
    "SnapshotRow",
    "TlsOptions",
    "Transaction",
    "Unknown",
    "UnsettledError",
    "Value",
    "generate_request_id",
    "get_cluster_time",
    "maximum",
    "minimum",
    "multiply_divide",
    "select",
]
