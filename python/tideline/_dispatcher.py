"""The life of requests on an event loop: sends, answers, resends, timeouts and callbacks.

It holds the retry rule of docs/applications/retries.md, for both the blocking and the asyncio client.
"""

import asyncio
import contextlib
import itertools
import math
import time
import weakref
from collections import OrderedDict
from collections.abc import Sequence
from functools import partial

from ._budget import PendingBudget, ResendPacer
from ._endpoints import Endpoint, EndpointSet
from ._feed import FeedOptions, FeedReader
from ._node_directory import FeedTargets
from ._options import ClientOptions, convert_seconds
from ._probe import MIN_PROBE_TAG
from ._process import check_grpc_usable, record_client_close
from ._request import DENIAL_MESSAGE_PREFIX, Request, RequestKind, draw_backoff, run_callback
from ._result import AbortReason, Cause, Invalid, Result, SnapshotRead
from .v1 import tideline_pb2 as proto

# A batch is larger only if it has a single request.
_MAX_BATCH_BYTES = 1 << 20
# The limit of a node.
_MAX_BATCH_REQUEST_COUNT = 65_536
_MIN_EXPIRY_INTERVAL = 0.02
_QUEUE_SCAN_DELAY = 0.05
_EXHAUSTED_BUDGET_MESSAGE = "the cluster is overloaded, and resend_budget is used up"
_LATE_RESEND_MESSAGE = "the cluster is overloaded, and a resend could not be confirmed before the timeout"
_EXECUTED_OUTCOMES = (proto.COMMITTED, proto.REJECTED)
_PINNED_KINDS = (RequestKind.PINNED_READ, RequestKind.PIN_RENEWAL)


class Dispatcher:
    """It runs on the event loop, except __init__, make_feed_reader and get_deadline."""

    def __init__(self, addresses: str | Sequence[str], options: ClientOptions) -> None:
        self.budget = PendingBudget(options)
        self._options = options
        self._resend_pacer = ResendPacer(options.resend_budget)
        self._endpoints = EndpointSet(addresses, options, self)
        # It has weak references, because a WeakSet cannot be copied while another thread adds to it.
        self._feed_readers: set[weakref.ref[FeedReader]] = set()
        self._active_requests: set[Request] = set()
        self._queued_requests: OrderedDict[Request, None] = OrderedDict()
        self._is_send_scheduled = self._is_queue_scan_scheduled = False
        self._last_tag = 0
        # Among all final answers. Later writes are stamped above it.
        self._highest_token = b""
        self._is_closed = False
        # There is no timer per request: all requests are scanned when the earliest deadline may have passed.
        self._expiry_time = math.inf
        self._expiry_timer: asyncio.TimerHandle | None = None

    def _check_open(self) -> None:
        check_grpc_usable()
        if self._is_closed:
            raise RuntimeError("the client is closed")

    def make_feed_reader(self, options: FeedOptions) -> FeedReader:
        def check_endpoints() -> None:
            if not self._is_closed:
                self._endpoints.check_endpoints()

        def list_targets(loop: asyncio.AbstractEventLoop) -> FeedTargets:
            # The client may have closed its loop meanwhile.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(check_endpoints)
            return self._endpoints.list_feed_targets()

        reader = FeedReader(list_targets, self._options, options, self._check_open)
        self._feed_readers.add(weakref.ref(reader, self._feed_readers.discard))
        return reader

    def get_deadline(self, timeout: float | None) -> float:
        """Every request starts here. Raise RuntimeError if the client can take no more."""
        self._check_open()
        seconds = self._options.timeout if timeout is None else convert_seconds("timeout", timeout)
        return time.monotonic() + seconds

    def admit_request(self, request: Request) -> None:
        """Start `request`, whose size the caller has taken from the budget."""
        self._active_requests.add(request)
        if self._is_closed:
            return self._end_unsettled(request, "the client was closed")
        if (error := request.find_size_error()) is not None:
            return self._end_invalid(request, error)
        self._endpoints.start_updates()
        if request.submission.deadline < self._expiry_time:
            self._schedule_expiry(request.submission.deadline)
        if request.submission.delay > 0:
            asyncio.get_running_loop().call_later(request.submission.delay, self._end_backoff, request)
        else:
            self._queue_request(request)

    async def close_dispatcher(self) -> None:
        self._is_closed = True
        self._schedule_expiry(math.inf)
        for reference in self._feed_readers.copy():
            if (reader := reference()) is not None:
                reader.close_stream()
        for request in list(self._active_requests):
            self._end_unsettled(request, "the client was closed")
        await self._endpoints.close_streams()
        # The callback that has resumed this task still refers to gRPC objects, which a fork must not inherit.
        await asyncio.sleep(0)
        record_client_close()

    def has_requests(self) -> bool:
        return bool(self._active_requests)

    def send_queued_requests(self) -> None:
        self._is_send_scheduled = False
        endpoint = self._endpoints.current
        if not self._queued_requests or not endpoint.is_writable():
            return
        parts: list[bytes] = []
        byte_count = send_count = 0
        now = time.monotonic()
        while self._queued_requests and send_count < _MAX_BATCH_REQUEST_COUNT:
            request = next(iter(self._queued_requests))
            byte_count += len(request.encoded_operations)
            if byte_count > _MAX_BATCH_BYTES and parts:
                break
            del self._queued_requests[request]
            if request.submission.deadline > now:
                parts += self._start_send(request, endpoint, now)
                send_count += 1
        if parts:
            endpoint.write_batch(b"".join(parts))

    def handle_answers(self, endpoint: Endpoint, batch: proto.AnswerBatch) -> bool:
        has_confirmation = False
        last_request = None
        for answer in batch.answers:
            request = endpoint.sends.get(answer.tag)
            outcome = answer.outcome
            if answer.provisional:
                if request is not None:
                    self._handle_provisional_answer(request, answer)
                continue
            # A node that is cut off from the other sites can still serve local reads, and reject them.
            if outcome == proto.REJECTED:
                has_confirmation |= request is not None and not request.submission.read_options
            else:
                has_confirmation |= outcome in (proto.COMMITTED, proto.NOT_FOUND)
            if request is not None:
                last_request = request
                self._handle_final_answer(request, answer)
            elif outcome == proto.NOT_FOUND and answer.tag >= MIN_PROBE_TAG:
                endpoint.probe_latency.record_confirmation(answer.tag, time.monotonic())
        if has_confirmation and last_request is not None:
            self._endpoints.record_request_latency(last_request.first_send_time, time.monotonic())
        self._queue_paced_requests()
        return has_confirmation

    def handle_stream_end(self, endpoint: Endpoint, is_denied: bool) -> None:
        if is_denied and endpoint is self._endpoints.current:
            for request in list(self._queued_requests):
                if request.counts.abort_count == request.counts.send_count:
                    self._end_denied_request(request, endpoint.error)
        for request in list(endpoint.sends.values()):
            if is_denied and request.counts.abort_count + 1 == request.counts.send_count:
                self._end_denied_request(request, endpoint.error)
            else:
                self._resend_or_end(request, 0)

    def end_short_sends(self, endpoint: Endpoint) -> None:
        for request in list(endpoint.sends.values()):
            if not request.is_long_transfer:
                self._resend_or_end(request, 0)

    def _schedule_expiry(self, expiry_time: float) -> None:
        if self._expiry_timer is not None:
            self._expiry_timer.cancel()
        self._expiry_time = expiry_time
        if expiry_time < math.inf:
            delay = expiry_time - time.monotonic()
            self._expiry_timer = asyncio.get_running_loop().call_later(delay, self._expire_requests)

    def _expire_requests(self) -> None:
        now = time.monotonic()
        for request in [request for request in self._active_requests if request.submission.deadline <= now]:
            self._end_unsettled(request, "the timeout passed")
        self._queue_paced_requests()
        deadline = min((request.submission.deadline for request in self._active_requests), default=math.inf)
        self._schedule_expiry(max(deadline, now + _MIN_EXPIRY_INTERVAL))

    def _queue_request(self, request: Request) -> None:
        self._queued_requests[request] = None
        if request.counts.send_count == 0:
            request.first_send_time = time.monotonic()
        if request.submission.kind is RequestKind.PIN_RENEWAL:
            self._queued_requests.move_to_end(request, last=False)
        # The requests of one iteration of the event loop share a batch.
        if not self._is_send_scheduled:
            self._is_send_scheduled = True
            asyncio.get_running_loop().call_soon(self.send_queued_requests)

    def _schedule_queue_scan(self, refused: Request) -> None:
        """A scan can visit the whole queue, so the refusals of one interval share it."""
        if not self._is_queue_scan_scheduled:
            self._is_queue_scan_scheduled = True
            refusal = refused.abort_reason, refused.cause, refused.retry_after
            asyncio.get_running_loop().call_later(_QUEUE_SCAN_DELAY, self._end_late_queued_requests, refusal)

    def _end_late_queued_requests(self, refusal: tuple[AbortReason, Cause, float]) -> None:
        """A node that reads more slowly than requests arrive cannot refuse the surplus, which waits here."""
        self._is_queue_scan_scheduled = False
        candidates = (
            request
            for request in self._queued_requests
            if request.counts.abort_count == request.counts.send_count
            and request.submission.kind is not RequestKind.PIN_RENEWAL
        )
        is_late = partial(self._resend_pacer.check_queue_lateness, now=time.monotonic())
        for request in list(itertools.takewhile(is_late, candidates)):
            request.abort_reason, request.cause, request.retry_after = refusal
            self._end_unsettled(request, "the cluster is overloaded, and the node reads requests too slowly")

    def _queue_paced_requests(self) -> None:
        while True:
            if (request := self._resend_pacer.find_late_request(time.monotonic())) is not None:
                self._end_unsettled(request, _LATE_RESEND_MESSAGE)
            elif (request := self._resend_pacer.take_request(len(self._active_requests))) is not None:
                self._queue_request(request)
            else:
                return

    def _end_backoff(self, request: Request) -> None:
        if request not in self._active_requests:
            return
        if self._resend_pacer.mark_due(request):
            return self._queue_paced_requests()
        now = time.monotonic()
        # Every second resend of a long-failing request goes to another node, which may reach its shards.
        is_stuck = (
            request.abort_reason not in (AbortReason.CONFLICT, AbortReason.OVERLOADED)
            and request.counts.send_count % 2 == 1
            and now - request.first_send_time >= 2 * self._options.failover_timeout
        )
        alternative = self._endpoints.find_alternative() if is_stuck else None
        if alternative is None:
            return self._queue_request(request)
        alternative.write_batch(b"".join(self._start_send(request, alternative, now)))

    def _start_send(self, request: Request, endpoint: Endpoint, now: float) -> tuple[bytes, ...]:
        # New sends must not keep a dead connection in use.
        is_silent = now - endpoint.silent_since >= self._options.failover_timeout
        request.is_long_transfer = not is_silent and request.may_take_long()
        if request.counts.send_count == 0:
            request.first_send_time = now
        request.counts.send_count += 1
        self._last_tag += 1
        request.tag = self._last_tag
        request.sends = endpoint.sends
        endpoint.sends[request.tag] = request
        if not endpoint.has_current_api:
            return request.encode_send()
        return request.encode_send(request.encode_current_api_fields(self._highest_token, now))

    def _handle_provisional_answer(self, request: Request, answer: proto.Answer) -> None:
        if answer.outcome == proto.ABORTED:
            # The node resends it.
            request.record_abort(answer)
            request.counts.send_count += 1
            request.withdraw_provisional_answer()
        elif request.submission.kind is RequestKind.PROVISIONAL_READ and answer.outcome == proto.COMMITTED:
            self._end_request(request, request.decode_answer(answer))
        elif answer.outcome in _EXECUTED_OUTCOMES:
            request.provisional_outcome = answer.outcome
            run_callback(request.submission.on_provisional, request.decode_answer(answer))

    def _handle_final_answer(self, request: Request, answer: proto.Answer) -> None:
        if (token := answer.token) > self._highest_token:
            self._highest_token = token
        outcome = answer.outcome
        if outcome in _EXECUTED_OUTCOMES:
            self._resend_pacer.record_confirmation()
            if outcome == request.provisional_outcome:
                request.provisional_outcome = None
            self._end_request(request, request.decode_answer(answer))
        elif outcome == proto.SNAPSHOT:
            self._resend_pacer.record_confirmation()
            self._end_request(request, request.decode_snapshot(answer))
        elif outcome == proto.NOT_FOUND:
            self._end_request(request, request.make_unknown("no outcome is stored under the request id"))
        elif outcome == proto.ID_CONFLICT:
            self._end_request(request, request.decode_conflict(answer))
        elif outcome == proto.EXPIRED:
            self._end_request(request, request.decode_expiry(answer))
        elif outcome == proto.DENIED:
            if request.has_writes and request.counts.abort_count + 1 < request.counts.send_count:
                message = DENIAL_MESSAGE_PREFIX + answer.error_message
                return self._end_request(request, request.make_unknown(message))
            self._end_denied_request(request, answer.error_message)
        elif outcome == proto.INVALID:
            # A node of another release may have accepted an earlier send.
            if request.has_writes and request.counts.abort_count + 1 < request.counts.send_count:
                message = f"a resend is invalid: {answer.error_message}"
                return self._end_request(request, request.make_unknown(message))
            self._end_invalid(request, answer.error_message)
        elif outcome == proto.ABORTED:
            self._handle_abort(request, answer)
        else:
            request.cause = Cause(answer.cause)
            self._resend_or_end(request, 0)

    def _handle_abort(self, request: Request, answer: proto.Answer) -> None:
        counts = request.counts
        request.record_abort(answer)
        request.age = answer.age or request.age
        request.retry_after = answer.retry_after_ms / 1000
        if request.cause is Cause.SNAPSHOT_EXPIRED and request.submission.kind in _PINNED_KINDS:
            return self._end_unsettled(request, "the pinned snapshot has expired")
        if request.abort_reason is AbortReason.OVERLOADED:
            counts.refusal_count += 1
            now = time.monotonic()
            self._resend_pacer.record_refusal(len(self._queued_requests), len(self._active_requests), now)
            self._schedule_queue_scan(request)
            # A request that may have taken effect is always resent, because only that settles it.
            needs_budget = request.submission.allow_resend and counts.abort_count == counts.send_count
            # A pin would expire behind a backlog.
            if request.submission.kind is not RequestKind.PIN_RENEWAL:
                if needs_budget and self._resend_pacer.exceeds_budget(len(self._active_requests), now):
                    return self._end_unsettled(request, _EXHAUSTED_BUDGET_MESSAGE)
                self._resend_pacer.add_request(request)
        self._resend_or_end(request, request.retry_after)

    def _resend_or_end(self, request: Request, retry_after: float) -> None:
        """`retry_after` is the node's delay, or 0 if it gave none."""
        if not request.submission.allow_resend:
            return self._end_unsettled(request, "resends are disabled")
        request.end_send()
        delay = retry_after or draw_backoff(request.counts.send_count)
        if time.monotonic() + delay >= request.submission.deadline:
            return self._end_unsettled(request, "the timeout allows no further send")
        asyncio.get_running_loop().call_later(delay, self._end_backoff, request)

    def _end_denied_request(self, request: Request, message: str) -> None:
        if request.is_sole_sender:
            return self._end_invalid(request, DENIAL_MESSAGE_PREFIX + message)
        # Another call with the caller's request id may have committed.
        self._end_request(request, request.make_unknown(DENIAL_MESSAGE_PREFIX + message))

    def _end_invalid(self, request: Request, message: str) -> None:
        self._end_request(
            request, Invalid(request_id=request.request_id, counts=request.counts, message=message)
        )

    def _end_unsettled(self, request: Request, cause: str) -> None:
        details = [f"sends: {request.counts.send_count}", self._endpoints.current.describe_state()]
        if request.cause is not Cause.UNSPECIFIED:
            details.insert(1, f"cause: {request.cause.name.lower()}")
        if request.counts.abort_count > 0:
            details.insert(1, f"last abort: {request.abort_reason.name}")
        self._end_request(request, request.make_unsettled_result(f"{cause} ({'; '.join(details)})"))

    def _end_request(self, request: Request, result: Result[None] | SnapshotRead) -> None:
        request.end_send()
        self._active_requests.remove(request)
        self._queued_requests.pop(request, None)
        self._resend_pacer.remove_request(request)
        self.budget.release_capacity(request)
        request.on_final(result)
