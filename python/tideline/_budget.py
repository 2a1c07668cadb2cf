"""Bounds a client's unfinished requests, and its resends during an overload."""

import threading
from collections import OrderedDict
from concurrent.futures import Future

from ._options import ClientOptions
from ._request import Request

_CONFIRMATIONS_PER_TOKEN = 200
# So few requests are no backlog.
_MAX_EXEMPT_REQUEST_COUNT = 256


class ResendBudget:
    """A token bucket. The resend of a refused request takes a token, and confirmations return tokens."""

    def __init__(self, max_token_count: int) -> None:
        self._max_credit = self._credit = max_token_count * _CONFIRMATIONS_PER_TOKEN

    def record_confirmation(self) -> None:
        if self._credit < self._max_credit:
            self._credit += 1

    def permit_resend(self, unfinished_count: int) -> bool:
        if unfinished_count <= _MAX_EXEMPT_REQUEST_COUNT:
            return True
        if self._credit < _CONFIRMATIONS_PER_TOKEN:
            return False
        self._credit -= _CONFIRMATIONS_PER_TOKEN
        return True


class PendingBudget:
    """Thread-safe. A request may start while both bounds have room. Waiters are admitted in order."""

    def __init__(self, options: ClientOptions) -> None:
        self._lock = threading.RLock()
        self._options = options
        # The size of each request that holds capacity, and their sum.
        self._byte_counts: dict[Request, int] = {}
        self._used_bytes = 0
        self._waiters: OrderedDict[Request, Future[None]] = OrderedDict()

    def acquire_capacity(self, request: Request, may_wait: bool = True) -> Future[None] | None:
        """Take capacity and return None, or return a future that completes once it is taken."""
        with self._lock:
            if may_wait and not self._has_capacity():
                waiter = self._waiters[request] = Future()
                return waiter
            byte_count = self._byte_counts[request] = len(request.encoded_operations)
            self._used_bytes += byte_count
            return None

    def stop_waiting(self, request: Request) -> None:
        """Give a waiting `request` its capacity, even beyond the bounds."""
        with self._lock:
            if (waiter := self._waiters.pop(request, None)) is not None:
                self.acquire_capacity(request, may_wait=False)
                waiter.set_result(None)

    def release_capacity(self, request: Request) -> None:
        """`request` may hold capacity, wait for it, or do neither."""
        with self._lock:
            self._waiters.pop(request, None)
            if request in self._byte_counts:
                self._used_bytes -= self._byte_counts[request]
                del self._byte_counts[request]
            while self._waiters and self._has_capacity():
                self.stop_waiting(next(iter(self._waiters)))

    def _has_capacity(self) -> bool:
        return (
            len(self._byte_counts) < self._options.max_pending_requests
            and self._used_bytes < self._options.max_pending_bytes
        )
