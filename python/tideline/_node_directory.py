"""The addresses at which a client can reach its cluster."""

import contextlib
import math
import random
import re
import socket
import threading
from collections.abc import Sequence
from typing import NamedTuple

from ._options import ClientOptions
from .v1 import tideline_pb2 as proto

_RESOLUTION_INTERVAL = 5
# Each address costs a connection whenever the current node is suspected.
_MAX_DISCOVERED_NODES_PER_SITE = 2


class ClusterIdError(Exception):
    """The node does not belong to the client's cluster."""


class NodeAddress(NamedTuple):
    # "host:port".
    target: str
    # The endpoint whose host has resolved to that of `target`, or empty. The certificate must name its host.
    authority: str = ""
    # Only the cluster has named it.
    is_discovered: bool = False


class FeedTargets(NamedTuple):
    """What the change feed needs to find an archiver."""

    cluster_id: str | None
    # That of the current endpoint is first.
    addresses: list[NodeAddress]


def _is_host_and_port(address: str) -> bool:
    match = re.fullmatch(r".+:([0-9]+)", address)
    return match is not None and int(match[1]) <= 0xFFFF


def _resolve_endpoints(endpoints: list[str], resolution: dict[str, list[str]]) -> None:
    """Store "address:port" for each address of each endpoint. One that does not resolve keeps its entry."""
    for endpoint in endpoints:
        host, _, port = endpoint.rpartition(":")
        with contextlib.suppress(OSError, ValueError):
            hosts = {entry[4][0] for entry in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)}
            # A name server may rotate them, which must not change the order of preference.
            resolution[endpoint] = sorted(f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}" for ip in hosts)


class NodeDirectory:
    def __init__(self, endpoints: str | Sequence[str], options: ClientOptions) -> None:
        self._endpoints = [endpoints] if isinstance(endpoints, str) else list(endpoints)
        if not self._endpoints:
            raise ValueError("endpoints is empty")
        for endpoint in self._endpoints:
            if not _is_host_and_port(endpoint):
                raise ValueError(f"endpoint {endpoint!r} is not HOST:PORT")
        self._discovers_nodes = options.discover_nodes
        # Different clients select different nodes of a site.
        self._node_offset = random.getrandbits(31)
        # That of the options, or of the first node that has answered, and the site of that node.
        self.cluster_id = options.cluster_id
        self._nearest_site = ""
        self._discovered_targets: list[str] = []
        # The resolver's thread replaces its values.
        self._resolution: dict[str, list[str]] = {endpoint: [] for endpoint in self._endpoints}
        self._resolver: threading.Thread | None = None
        self._next_resolution_time = -math.inf

    def accept_description(self, description: proto.ClusterDescription) -> None:
        """Adopt the nodes of `description`, or raise ClusterIdError."""
        cluster_id = description.cluster_id
        self.cluster_id = self.cluster_id or cluster_id
        if cluster_id != self.cluster_id:
            raise ClusterIdError(f"the node belongs to cluster {cluster_id}, not {self.cluster_id}")
        if not self._discovers_nodes:
            return
        targets_by_site: dict[str, list[str]] = {}
        for node in description.nodes:
            if node.name == description.node_name:
                self._nearest_site = self._nearest_site or node.site
            if _is_host_and_port(node.client_address):
                targets_by_site.setdefault(node.site, []).append(node.client_address)
        self._discovered_targets = []
        for site in sorted(targets_by_site, key=lambda site: (site != self._nearest_site, site)):
            targets = targets_by_site[site]
            for index in range(min(len(targets), _MAX_DISCOVERED_NODES_PER_SITE)):
                self._discovered_targets.append(targets[(self._node_offset + index) % len(targets)])

    def start_resolution(self, now: float) -> None:
        """Resolve the endpoints' host names in the background, unless that happened recently.

        gRPC resolves them too, but keeps to the first address that accepts a connection, as that of a paused
        node does.
        """
        if now < self._next_resolution_time or (self._resolver is not None and self._resolver.is_alive()):
            return
        self._next_resolution_time = now + _RESOLUTION_INTERVAL
        if names := [name for name in self._endpoints if not re.fullmatch(r"\[.*|[0-9.:]+", name)]:
            # getaddrinfo cannot be cancelled, and the exit of the program would wait for an executor.
            arguments = names, self._resolution
            self._resolver = threading.Thread(target=_resolve_endpoints, args=arguments, daemon=True)
            self._resolver.start()

    def list_addresses(self) -> list[NodeAddress]:
        """Return each endpoint, followed by its addresses if it has several, and the discovered nodes."""
        addresses = []
        for endpoint in self._endpoints:
            addresses.append(NodeAddress(endpoint))
            if len(targets := self._resolution[endpoint]) > 1:
                addresses += [NodeAddress(target, endpoint) for target in targets]
        for target in self._discovered_targets:
            if target not in self._endpoints:
                addresses.append(NodeAddress(target, is_discovered=True))
        return list(dict.fromkeys(addresses))
