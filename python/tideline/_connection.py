"""The TCP connection of a channel.

grpcio shows it only through channelz. The package grpcio-channelz wraps the same functions of cygrpc.
"""

import base64
import contextlib
import ipaddress
import json
import os
import socket
import stat
from collections.abc import Callable, Iterator
from typing import Any

from grpc._cython import cygrpc


def _query_channelz(function: Callable[[int], str], entity_id: int | str) -> Any:
    """The keys of the result are in lower case and without underscores, because grpcio mixes two styles."""
    return json.loads(
        function(int(entity_id)),
        object_hook=lambda fields: {key.replace("_", "").lower(): value for key, value in fields.items()},
    )


def _iterate_sockets(target: str) -> Iterator[Any]:
    start_id = 0
    while channels := _query_channelz(cygrpc.channelz_get_top_channels, start_id).get("channel"):
        # Later releases of grpcio put a scheme before the target.
        for channel in (channel for channel in channels if channel["data"]["target"].endswith(target)):
            for reference in channel.get("subchannelref", []):
                subchannel = _query_channelz(cygrpc.channelz_get_subchannel, reference["subchannelid"])
                for entry in subchannel["subchannel"].get("socketref", []):
                    yield _query_channelz(cygrpc.channelz_get_socket, entry["socketid"])["socket"]
        start_id = int(channels[-1]["ref"]["channelid"]) + 1


def _list_sockets(target: str) -> list[Any]:
    try:
        return list(_iterate_sockets(target))
    except ValueError:
        # The connection has closed meanwhile.
        return []


def list_server_certificates(target: str) -> list[str]:
    """Return the PEM text for each connection of the channels to `target`."""
    return [
        base64.b64decode(details["security"]["tls"]["remotecertificate"]).decode()
        for details in _list_sockets(target)
    ]


def _normalize_address(host: str | bytes, port: int) -> tuple[object, int]:
    address = ipaddress.ip_address(host)
    return getattr(address, "ipv4_mapped", None) or address, port


def _parse_address(address: Any) -> tuple[object, int]:
    fields = address["tcpipaddress"]
    return _normalize_address(base64.b64decode(fields["ipaddress"]), fields["port"])


def list_address_pairs(target: str) -> set[object]:
    """Return the local and the remote address for each connection of the channels to `target`."""
    return {
        (_parse_address(details["local"]), _parse_address(details["remote"]))
        for details in _list_sockets(target)
    }


def shut_down_sockets(address_pairs: set[object]) -> None:
    """End the connections of this process that have one of `address_pairs`."""
    for descriptor in map(int, os.listdir("/dev/fd")):
        # The descriptor may have been closed, or belong to a socket without such addresses.
        with contextlib.suppress(OSError, ValueError):
            # Closing a duplicate of a file would release the process's locks on it.
            if not stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                continue
            # The duplicate cannot become another socket between the check and the shutdown. Unlike the
            # constructor of socket.socket, SOCK_NONBLOCK keeps its flags despite socket.setdefaulttimeout.
            kind = socket.SOCK_STREAM | getattr(socket, "SOCK_NONBLOCK", 0)
            with socket.fromfd(descriptor, socket.AF_INET6, kind) as duplicate:
                addresses = duplicate.getsockname(), duplicate.getpeername()
                if all(isinstance(address, tuple) for address in addresses):
                    if tuple(_normalize_address(*address[:2]) for address in addresses) in address_pairs:
                        duplicate.shutdown(socket.SHUT_RDWR)
