"""The Python client of Tideline. docs/clients.md has examples."""

from ._async_client import AsyncClient
from ._blocking_client import Client
from ._interactive import AsyncInteractiveTransaction, InteractiveTransaction
from ._options import ClientOptions, TlsOptions
from ._request import generate_request_id
from ._result import (
    Aborted,
    AbortReason,
    Cause,
    Committed,
    Failure,
    IdConflict,
    Invalid,
    NotCommittedError,
    Rejected,
    RejectReason,
    RequestCounts,
    Result,
    Row,
    Unknown,
    UnsettledError,
    Value,
)
from ._transaction import ScanRange, Transaction

__all__ = [
    "AbortReason",
    "Aborted",
    "AsyncClient",
    "AsyncInteractiveTransaction",
    "Cause",
    "Client",
    "ClientOptions",
    "Committed",
    "Failure",
    "IdConflict",
    "InteractiveTransaction",
    "Invalid",
    "NotCommittedError",
    "RejectReason",
    "Rejected",
    "RequestCounts",
    "Result",
    "Row",
    "ScanRange",
    "TlsOptions",
    "Transaction",
    "Unknown",
    "UnsettledError",
    "Value",
    "generate_request_id",
]
