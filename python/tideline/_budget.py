"""Bounds a client's unfinished requests, and its resends during an overload."""

import threading
from collections import OrderedDict
from concurrent.futures import Future

from ._options import ClientOptions
from ._request import Request

# So few requests are no backlog.
_MAX_EXEMPT_REQUEST_COUNT = 256
_MAX_CREDIT = 1024
# Resends pause while more than a fifth of the sends are refused.
_REFUSAL_COST = 4
# An interval in which the backlog grows counts 1, or _LARGE_GROWTH_WEIGHT if the backlog is large. An
# overload begins once the count exceeds _MAX_GROWTH_COUNT, which takes 3 to 12 s, and a request has waited
# for _LONG_WAIT. It ends after _OVERLOAD_HOLD_TIME without a refusal.
_GROWTH_INTERVAL = 0.25
_LARGE_GROWTH_WEIGHT = 4
_MAX_GROWTH_COUNT = 48
_LONG_WAIT = 2.0
_OVERLOAD_HOLD_TIME = 0.5
# A pause of the refusals may not have been its end, so for this long after an overload, growth
# for 0.5 s renews it.
_RENEWAL_TIME = 3.0
# A shorter wait for the stream is normal between two writes.
_MAX_OVERLOAD_QUEUE_DELAY = 0.05
# With such a budget, the caller prefers to wait in an overload too.
_MIN_UNLIMITED_BUDGET = 1_000_000


class ResendPacer:
    """Holds refused requests, and releases one per confirmation, so that they use only spare capacity."""

    def __init__(self, resend_budget: int) -> None:
        self._resend_budget = resend_budget
        self._credit = _MAX_CREDIT
        # Confirmations since the last refusal. Each permits one more request in flight without credit.
        self._window_growth = 0
        # Since the backlog began: the most unfinished requests, the confirmations, and the count of growth.
        self._peak_count = self._confirmation_count = self._growth_count = 0
        self._has_long_wait = False
        self._next_growth_time = self._hold_end = self._renewal_end = 0.0
        self._requests: set[Request] = set()
        # Those whose delay has passed.
        self._due_requests: OrderedDict[Request, None] = OrderedDict()

    def record_confirmation(self) -> None:
        self._confirmation_count += 1
        self._window_growth += 1
        if self._credit < _MAX_CREDIT:
            self._credit += 1

    def record_refusal(self, queued_count: int, unfinished_count: int, now: float) -> None:
        waiting_count = len(self._requests) + queued_count
        self._credit = max(self._credit - _REFUSAL_COST, -_MAX_CREDIT)
        self._window_growth = 0
        has_backlog = waiting_count > _MAX_EXEMPT_REQUEST_COUNT
        if self._is_overloaded(now):
            self._renewal_end = now + _RENEWAL_TIME
        elif not has_backlog or now >= self._hold_end:
            self._peak_count = self._confirmation_count = 0
            self._has_long_wait = now < self._renewal_end
            self._growth_count = _MAX_GROWTH_COUNT - 2 * _LARGE_GROWTH_WEIGHT if self._has_long_wait else 0
        self._hold_end = now + _OVERLOAD_HOLD_TIME
        # Without any confirmation, it is an outage, whose backlog waits.
        if not has_backlog or self._confirmation_count == 0 or self._resend_budget >= _MIN_UNLIMITED_BUDGET:
            return
        # A caller that bounds its unfinished requests sets no new peak, which hides growth near the budget.
        if unfinished_count <= self._peak_count and waiting_count < self._resend_budget / 2:
            return
        self._peak_count = unfinished_count
        if now >= self._next_growth_time:
            self._next_growth_time = now + _GROWTH_INTERVAL
            # The backlog of one slow shard or node is small beside the confirmations, and waits longer.
            is_large = 2 * waiting_count >= min(self._confirmation_count, self._resend_budget)
            self._growth_count += _LARGE_GROWTH_WEIGHT if is_large else 1

    def check_queue_lateness(self, request: Request, now: float) -> bool:
        """Return whether `request`, which has had no effect and waits for the stream, must end."""
        wait = now - request.first_send_time
        self._has_long_wait |= now < self._hold_end and wait >= _LONG_WAIT
        return self._is_overloaded(now) and wait >= _MAX_OVERLOAD_QUEUE_DELAY

    def exceeds_budget(self, unfinished_count: int, now: float) -> bool:
        is_used_up = len(self._requests) >= self._resend_budget or self._is_overloaded(now)
        return is_used_up and unfinished_count > _MAX_EXEMPT_REQUEST_COUNT

    def _is_overloaded(self, now: float) -> bool:
        return self._growth_count > _MAX_GROWTH_COUNT and self._has_long_wait and now < self._hold_end

    def add_request(self, request: Request) -> None:
        self._requests.add(request)

    def mark_due(self, request: Request) -> bool:
        """Return False if `request` does not wait here."""
        if request in self._requests:
            self._due_requests[request] = None
        return request in self._requests

    def remove_request(self, request: Request) -> None:
        self._requests.discard(request)
        self._due_requests.pop(request, None)

    def find_late_request(self, now: float) -> Request | None:
        """Return the next request if it has had no effect, and a resend would be refused or time out."""
        request = next(iter(self._due_requests), None)
        if request is None or request.counts.abort_count < request.counts.send_count:
            return None
        self._has_long_wait |= now - request.first_send_time >= _LONG_WAIT
        deadline = request.submission.deadline
        is_late = deadline - now < min(1.0, (deadline - request.first_send_time) / 4)
        return request if is_late or self._is_overloaded(now) else None

    def take_request(self, unfinished_count: int) -> Request | None:
        """Return a request that may be resent now."""
        in_flight_count = unfinished_count - len(self._requests)
        window = _MAX_EXEMPT_REQUEST_COUNT + self._window_growth
        if not self._due_requests or (self._credit <= 0 and in_flight_count >= window):
            return None
        if self._credit > 0:
            self._credit -= 1
        request = next(iter(self._due_requests))
        self.remove_request(request)
        return request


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
