"""The settings of a client. Durations are in seconds."""

import math
import operator
from dataclasses import dataclass
from enum import Enum
from os import PathLike

# A year. Longer waits overflow the timeouts of locks.
_MAX_SECONDS = 365 * 86_400


def convert_seconds(name: str, seconds: float) -> float:
    """Return the argument `name`, a number of any type, as a finite float."""
    if math.isnan(seconds):
        raise ValueError(f"{name} is NaN; it must be a number of seconds")
    return min(max(float(seconds), 0.0), _MAX_SECONDS)


class IdScope(Enum):
    """The requests among which a request id is unique."""

    # All requests of the cluster.
    GLOBAL = "global"
    # Those with the same id_partition, which must be set.
    PARTITION = "partition"


@dataclass(frozen=True)
class TlsOptions:
    """Paths of PEM files, which are read again for each connection. The last two authenticate the client."""

    # A line revoked_serial=HEX in it refuses the server with that certificate.
    ca_file: str | PathLike[str]
    certificate_file: str | PathLike[str]
    key_file: str | PathLike[str]
    # The name that server certificates must have. None means the host of each endpoint.
    server_name: str | None = None


@dataclass(frozen=True, kw_only=True)
class ClientOptions:
    tls: TlsOptions | None = None
    # The default time for all sends of a request together.
    timeout: float = 10.0
    # Requests move to another endpoint if the current one confirms nothing, or is far slower, for this long.
    # A node that does not respond at all gets half of it.
    failover_timeout: float = 1.0
    # A new request waits while the unfinished ones reach either bound.
    max_pending_requests: int = 50_000
    max_pending_bytes: int = 48 << 20
    # How many requests that an overloaded cluster refused may wait for spare capacity. Beyond this budget a
    # refused request ends at once, with retry_after set, unless the client has at most 256 unfinished
    # requests. Once a backlog has grown 3 to 12 s, the budget is 0 until the refusals stop. A bulk loader,
    # which always prefers to wait, sets sys.maxsize.
    resend_budget: int = 30_000
    # The cluster_id of the cluster file. Nothing is sent to a node with another one. None means that of the
    # first node that answers.
    cluster_id: str | None = None
    # If no endpoint accepts a connection, requests go to other nodes that the cluster has named, at any site.
    discover_nodes: bool = True

    def __post_init__(self) -> None:
        # The arithmetic of other numeric types may overflow, or fail on the client's thread.
        for name in ("max_pending_requests", "max_pending_bytes", "resend_budget"):
            count = getattr(self, name)
            object.__setattr__(self, name, count if isinstance(count, float) else operator.index(count))
        for name in ("timeout", "failover_timeout", "max_pending_requests", "max_pending_bytes"):
            if not getattr(self, name) > 0:
                raise ValueError(f"{name} is {getattr(self, name)}; it must be positive")
        for name in ("timeout", "failover_timeout"):
            object.__setattr__(self, name, convert_seconds(name, getattr(self, name)))
        if not self.resend_budget >= 0:
            raise ValueError(f"resend_budget is {self.resend_budget}; it must not be negative")
        if self.cluster_id is not None and not (isinstance(self.cluster_id, str) and self.cluster_id):
            raise ValueError(f"cluster_id is {self.cluster_id!r}; it must be None or a str that is not empty")
