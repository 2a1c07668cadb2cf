"""The connections of a client, and the choice of the endpoint that gets its requests.

The rules are those that src/client/endpoint_set.h states.
"""

import asyncio
import math
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from ._node_directory import FeedTargets, NodeAddress, NodeDirectory
from ._options import ClientOptions
from ._probe import ProbeLatency, encode_probes
from ._request import Request
from ._stream import ChannelFactory, Stream
from .v1 import tideline_pb2 as proto

# ClusterDescription.api_version of this release. A node refuses the fields of a later version.
_API_VERSION = 1
_RECONNECT_INTERVAL = 0.1
# A slow endpoint gets no requests for this many failover timeouts, unless no other works.
_AVOIDED_TIMEOUTS = 2
# A stream that delivers no message for this many failover timeouts is replaced, even with no alternative.
_MAX_SILENT_TIMEOUTS = 10
# The connections for probes of later endpoints stay open for this many failover timeouts.
_MAX_UNUSED_TIMEOUTS = 5


@dataclass(eq=False)
class Endpoint:
    address: NodeAddress
    stream: Stream | None = None
    # The node of the open stream accepts all fields of _API_VERSION.
    has_current_api: bool = False
    # The requests that await their final answer, by tag.
    sends: dict[int, Request] = field(default_factory=dict)
    # Since when a confirmation is due, and since when any message is. Infinity means that none is.
    unconfirmed_since: float = math.inf
    silent_since: float = math.inf
    confirmation_time: float = -math.inf
    connect_time: float = -math.inf
    # For how long after connect_time an update has seen the stream not yet open.
    setup_duration: float = 0.0
    next_connect_time: float = -math.inf
    next_probe_time: float = -math.inf
    probe_latency: ProbeLatency = field(default_factory=ProbeLatency)
    slow_since: float = math.inf
    avoided_until: float = -math.inf
    # Why a stream has ended since the last confirmation.
    error: str = ""
    second_connection: "Endpoint | None" = None
    # For a fallback, the first endpoint with its address.
    original: "Endpoint | None" = None

    def has_long_transfer(self) -> bool:
        return any(request.is_long_transfer for request in self.sends.values())

    def record_confirmation(self) -> None:
        self.unconfirmed_since = math.inf
        self.confirmation_time = time.monotonic()
        self.error = ""

    def is_open(self) -> bool:
        return self.stream is not None and self.stream.is_open

    def is_writable(self) -> bool:
        return self.stream is not None and self.stream.is_writable()

    def expect_answer(self) -> None:
        now = time.monotonic()
        self.unconfirmed_since = min(self.unconfirmed_since, now)
        self.silent_since = min(self.silent_since, now)

    def write_batch(self, batch: bytes) -> None:
        assert self.stream is not None
        self.expect_answer()
        self.stream.write_batch(batch)

    def describe_state(self) -> str:
        if self.error:
            return f"{self.address.target}: {self.error}"
        state = "is connected" if self.is_open() else "has not accepted the connection"
        return f"{self.address.target} {state}"


def _make_endpoint(address: NodeAddress, original: Endpoint | None = None) -> Endpoint:
    return Endpoint(address, second_connection=Endpoint(address), original=original)


class Listener(Protocol):
    def has_requests(self) -> bool:
        """Return whether any request is unfinished."""

    def send_queued_requests(self) -> None:
        """Called whenever the current endpoint may have become writable."""

    def handle_answers(self, endpoint: Endpoint, batch: proto.AnswerBatch) -> bool:
        """Return whether `batch` has a confirmed answer."""

    def handle_stream_end(self, endpoint: Endpoint, is_denied: bool) -> None:
        """End the sends of `endpoint`."""

    def end_short_sends(self, endpoint: Endpoint) -> None:
        """End the sends of `endpoint` that are not long transfers."""


class EndpointSet:
    """All methods but the constructor and list_feed_targets run on the event loop."""

    def __init__(self, addresses: str | Sequence[str], options: ClientOptions, listener: Listener) -> None:
        self._directory = NodeDirectory(addresses, options)
        self._addresses: list[NodeAddress] = []
        # In order of preference. The fallbacks are the second half.
        self._endpoints: list[Endpoint] = []
        self._second_connections: list[Endpoint] = []
        self._assign_addresses()
        self.current = self._endpoints[0]
        self._failover_timeout = options.failover_timeout
        self._probe_interval = options.failover_timeout / 3
        self._channel_factory = ChannelFactory(options.tls)
        # Different clients probe different partitions.
        self._first_round_id = random.getrandbits(31)
        self._listener = listener
        self._probe_all_until = -math.inf
        self._last_probe_all_time = -math.inf
        self._last_request_time = -math.inf
        # An idle client opens no connection. grpcio wakes every event loop of the process for each attempt,
        # so many clients of a stopped cluster would starve it.
        self._is_idle = True
        self._update_timer: asyncio.TimerHandle | None = None
        self._streams_by_task: dict[asyncio.Task[None], Stream] = {}

    def start_updates(self) -> None:
        """Call it for each new request."""
        self._last_request_time = time.monotonic()
        if self._is_idle:
            self._update_endpoints()

    def list_feed_targets(self) -> FeedTargets:
        return FeedTargets(self._directory.cluster_id, [self.current.address, *self._addresses])

    def check_endpoints(self) -> None:
        """Make a later list_feed_targets name all nodes, and a working one first."""
        now = time.monotonic()
        self._directory.start_resolution(now)
        # Without an id, a node of another cluster could answer first.
        if self._directory.cluster_id:
            self._probe_all_until = now + self._failover_timeout
        self.start_updates()

    def record_request_latency(self, send_time: float, now: float) -> None:
        if now - send_time >= self._probe_interval:
            self._probe_all_until = now + self._failover_timeout

    def find_alternative(self) -> Endpoint | None:
        """Return a random other endpoint that is writable, if there is one, and probe them all."""
        now = time.monotonic()
        self._probe_all_until = now + self._failover_timeout
        others = [
            e
            for e in self._endpoints
            if e is not self.current and self._is_confirming(e, now) and e.is_writable()
        ]
        return random.choice(others) if others else None

    async def close_streams(self) -> None:
        if self._update_timer is not None:
            self._update_timer.cancel()
        for endpoint in self._endpoints + self._second_connections:
            if endpoint.stream is not None:
                endpoint.stream.cancel_call()
                endpoint.stream = None
        await asyncio.gather(*self._streams_by_task, return_exceptions=True)

    def _assign_addresses(self) -> None:
        if (addresses := self._directory.list_addresses()) == self._addresses:
            return
        self._addresses = addresses
        # An address that is in use stays until a later change.
        used_addresses = [
            endpoint.address
            for endpoint, second in zip(self._endpoints, self._second_connections)
            if endpoint is self.current or endpoint.stream or second.stream
        ]
        known_fallbacks = {endpoint.address: endpoint for endpoint in self._endpoints if endpoint.original}
        fallbacks = [
            known_fallbacks.get(address) or _make_endpoint(address, original=_make_endpoint(address))
            for address in dict.fromkeys(addresses + used_addresses)
        ]
        self._endpoints = [fallback.original for fallback in fallbacks if fallback.original] + fallbacks
        self._second_connections = [e.second_connection for e in self._endpoints if e.second_connection]

    def _schedule_update(self, delay: float) -> None:
        if self._update_timer is not None:
            self._update_timer.cancel()
        self._update_timer = asyncio.get_running_loop().call_later(delay, self._update_endpoints)

    def _update_endpoints(self) -> None:
        self._schedule_update(min(self._probe_interval / 4, _RECONNECT_INTERVAL))
        now = time.monotonic()
        has_recent_request = now - self._last_request_time < self._failover_timeout
        self._is_idle = not (has_recent_request or self._listener.has_requests())
        self._assign_addresses()
        slow_endpoint = self._mark_slow_endpoints(now)
        self._choose_current(now)
        is_current_suspect = (
            bool(self.current.error) or now - self.current.unconfirmed_since >= self._probe_interval
        )
        should_probe_all = is_current_suspect or slow_endpoint is not None or now < self._probe_all_until
        if should_probe_all and not self._is_idle:
            self._last_probe_all_time = now
            self._directory.start_resolution(now)
        unused_duration = now - self._last_probe_all_time
        needs_later_endpoints = unused_duration < _MAX_UNUSED_TIMEOUTS * self._failover_timeout
        current_index = self._endpoints.index(self.current)
        uses_discovered = self._needs_discovered_nodes(now)
        for index, endpoint in enumerate(self._endpoints):
            is_needed = needs_later_endpoints and (uses_discovered or not endpoint.address.is_discovered)
            is_unused = index > current_index and not endpoint.sends and not is_needed
            if is_unused or self._is_unused_fallback(endpoint):
                for connection in (endpoint, self._second_connections[index]):
                    if connection.stream is not None:
                        self._handle_stream_end(connection, connection.error, False)
                continue
            if endpoint.stream is not None and not endpoint.is_open():
                endpoint.setup_duration = now - endpoint.connect_time
            self._end_stream_if_stalled(endpoint, now)
            if index <= current_index or should_probe_all:
                self._connect_if_due(endpoint, now)
            is_overdue = now - endpoint.unconfirmed_since >= self._probe_interval
            if index < current_index or should_probe_all or is_overdue:
                self._probe_if_due(endpoint, now)
            is_silent = endpoint.is_open() and now - endpoint.silent_since >= self._probe_interval
            self._update_second_connection(index, is_overdue, is_silent or endpoint is slow_endpoint, now)
        self._listener.send_queued_requests()

    def _needs_discovered_nodes(self, now: float) -> bool:
        def is_unreachable(endpoint: Endpoint, second: Endpoint) -> bool:
            if not endpoint.is_open():
                return self._is_failed(endpoint, now)
            is_connecting = second.stream is not None and not second.is_open()
            return is_connecting and now - second.connect_time >= self._failover_timeout

        return self.current.address.is_discovered or all(
            is_unreachable(endpoint, second)
            for endpoint, second in zip(self._endpoints, self._second_connections)
            if endpoint.original is None and not endpoint.address.is_discovered
        )

    def _is_unused_fallback(self, endpoint: Endpoint) -> bool:
        if endpoint.original is None or endpoint is self.current or endpoint.sends:
            return False
        return not endpoint.original.has_long_transfer()

    def _update_second_connection(self, index: int, is_overdue: bool, is_required: bool, now: float) -> None:
        second = self._second_connections[index]
        if second.stream is not None and not is_required and not self._endpoints[index].has_long_transfer():
            self._handle_stream_end(second, "the stream ended", False)
        elif is_required or (is_overdue and self._endpoints[index].has_long_transfer()):
            self._end_stream_if_stalled(second, now)
            self._connect_if_due(second, now)
            self._probe_if_due(second, now)
            # A node that is too slow to accept this connection must not count as fast.
            if second.stream is not None and not second.is_open():
                second.probe_latency.expect_confirmation(now)

    def _is_stalled(self, endpoint: Endpoint, now: float) -> bool:
        second = endpoint.second_connection
        # Otherwise silence may be due to the client's own backlog.
        awaits_second = second is not None and second.stream is not None and not second.is_open()
        silence = now - endpoint.silent_since if awaits_second else 0.0
        return max(now - endpoint.unconfirmed_since, 2 * silence) >= self._failover_timeout

    def _is_failed(self, endpoint: Endpoint, now: float) -> bool:
        return bool(endpoint.error) or self._is_stalled(endpoint, now)

    def _is_confirming(self, endpoint: Endpoint, now: float) -> bool:
        is_recent = now - endpoint.confirmation_time < self._failover_timeout
        return endpoint.is_open() and is_recent and not self._is_stalled(endpoint, now)

    def _is_transferring(self, endpoint: Endpoint, now: float) -> bool:
        second = endpoint.second_connection
        if second is None or second.stream is None:
            return False
        # Its handshakes take about as long as those of the first connection did, and do not count as a stall.
        is_starting = now - second.connect_time < self._probe_interval + 3 * endpoint.setup_duration
        return (is_starting or self._is_confirming(second, now)) and endpoint.has_long_transfer()

    def _mark_slow_endpoints(self, now: float) -> Endpoint | None:
        """Return the current endpoint if the probes on its first connection are slow."""
        delays = [
            endpoint.probe_latency.get_delay(now)
            for endpoint in self._endpoints
            if now - endpoint.probe_latency.confirmation_time < self._failover_timeout
        ]
        max_delay = 2 * min(delays, default=math.inf) + self._failover_timeout / 5

        def is_slow(endpoint: Endpoint) -> bool:
            return endpoint.probe_latency.get_delay(now) > max_delay

        for endpoint, second in zip(self._endpoints, self._second_connections):
            if is_slow(endpoint) and (endpoint is not self.current or is_slow(second)):
                endpoint.slow_since = min(endpoint.slow_since, now)
                endpoint.avoided_until = now + _AVOIDED_TIMEOUTS * self._failover_timeout
            else:
                endpoint.slow_since = math.inf
        return self.current if is_slow(self.current) else None

    def _choose_current(self, now: float) -> None:
        has_failed = self._is_failed(self.current, now)
        eligible = self._endpoints
        if not has_failed and now - self.current.slow_since < self._failover_timeout:
            eligible = eligible[: eligible.index(self.current)]
        confirming = [endpoint for endpoint in eligible if self._is_confirming(endpoint, now)]
        candidates = [endpoint for endpoint in confirming if now >= endpoint.avoided_until]
        if has_failed:
            candidates += confirming
        if has_failed and not self.current.is_open():
            # Without a connection there is nothing to lose, so an untested endpoint is tried at once.
            untested = [e for e in eligible if e.original is None and not self._is_failed(e, now)]
            uses_discovered = self._needs_discovered_nodes(now)
            candidates += [e for e in untested if uses_discovered or not e.address.is_discovered]
            candidates += [endpoint for endpoint in eligible if endpoint.is_open()]
        if candidates:
            self.current = candidates[0]

    def _end_stream_if_stalled(self, endpoint: Endpoint, now: float) -> None:
        blocks_requests = endpoint is not self.current and endpoint.sends and self._is_stalled(endpoint, now)
        is_silent = now - endpoint.silent_since >= _MAX_SILENT_TIMEOUTS * self._failover_timeout
        if self._is_transferring(endpoint, now):
            if blocks_requests:
                self._listener.end_short_sends(endpoint)
        elif blocks_requests or is_silent:
            self._handle_stream_end(endpoint, "the node confirmed nothing within failover_timeout", False)

    def _connect_if_due(self, endpoint: Endpoint, now: float) -> None:
        if endpoint.stream is not None or now < endpoint.next_connect_time or self._is_idle:
            return
        endpoint.stream = Stream(
            *self._channel_factory.open_channel(endpoint.address),
            partial(self._handle_description, endpoint),
            self._listener.send_queued_requests,
            partial(self._handle_answers, endpoint),
            partial(self._handle_stream_end, endpoint),
        )
        self._streams_by_task[endpoint.stream.task] = endpoint.stream
        endpoint.stream.task.add_done_callback(self._streams_by_task.pop)
        endpoint.connect_time = endpoint.next_probe_time = now
        endpoint.setup_duration = 0.0
        endpoint.expect_answer()

    def _handle_description(self, endpoint: Endpoint, description: proto.ClusterDescription) -> None:
        endpoint.has_current_api = description.api_version >= _API_VERSION
        self._directory.accept_description(description)

    def _probe_if_due(self, endpoint: Endpoint, now: float) -> None:
        if now < endpoint.next_probe_time or not endpoint.is_writable():
            return
        endpoint.next_probe_time = now + self._probe_interval
        endpoint.probe_latency.expect_confirmation(now)
        endpoint.write_batch(encode_probes(self._first_round_id + int(now / self._probe_interval), now))

    def _handle_answers(self, endpoint: Endpoint, batch: proto.AnswerBatch) -> None:
        endpoint.silent_since = math.inf
        if self._listener.handle_answers(endpoint, batch):
            endpoint.record_confirmation()
        if endpoint.sends:
            endpoint.expect_answer()

    def _handle_stream_end(self, endpoint: Endpoint, cause: str, is_denied: bool) -> None:
        assert endpoint.stream is not None
        endpoint.stream.cancel_call()
        endpoint.stream = None
        endpoint.error = cause
        endpoint.unconfirmed_since = endpoint.silent_since = math.inf
        endpoint.confirmation_time = -math.inf
        endpoint.probe_latency = ProbeLatency()
        endpoint.next_connect_time = time.monotonic() + _RECONNECT_INTERVAL
        self._listener.handle_stream_end(endpoint, is_denied)
        self._schedule_update(0)
