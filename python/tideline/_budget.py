"""Bounds the number and the size of a client's unfinished requests."""

import threading
from collections import deque
from concurrent.futures import Future

from ._options import ClientOptions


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
