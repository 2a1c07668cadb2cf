"""Bounds a client's unfinished requests, and its resends during an overload."""

import threading
from collections import deque
from concurrent.futures import Future

from ._options import ClientOptions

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
        self._free_requests = options.max_pending_requests
        self._free_bytes = options.max_pending_bytes
        self._waiters: deque[tuple[int, Future[None]]] = deque()

    def acquire_capacity(self, byte_count: int, may_wait: bool = True) -> Future[None] | None:
        """Take capacity and return None, or return a future that completes once it is taken."""
        with self._lock:
            if may_wait and not self._has_capacity():
                waiter: Future[None] = Future()
                self._waiters.append((byte_count, waiter))
                return waiter
            self._free_requests -= 1
            self._free_bytes -= byte_count
            return None

    def stop_waiting(self, byte_count: int, waiter: Future[None]) -> None:
        """Ensure that the caller holds the capacity that `waiter` stands for, even beyond the bounds."""
        with self._lock:
            if waiter.cancel():
                self.acquire_capacity(byte_count, may_wait=False)

    def release_capacity(self, byte_count: int) -> None:
        with self._lock:
            self._free_requests += 1
            self._free_bytes += byte_count
            while self._waiters and self._has_capacity():
                waiter_bytes, waiter = self._waiters.popleft()
                if waiter.set_running_or_notify_cancel():
                    self.acquire_capacity(waiter_bytes, may_wait=False)
                    waiter.set_result(None)

    def _has_capacity(self) -> bool:
        return self._free_requests > 0 and self._free_bytes > 0
