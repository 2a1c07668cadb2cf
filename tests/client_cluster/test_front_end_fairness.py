"""A stream with many buffered messages must not keep a front-end thread from its other connections.

The node is another process, because gRPC clients in its own process would poll its sockets.
"""

import select
import socket
import struct

import grpc
from local_cluster import run_cluster

from tideline.v1 import tideline_pb2 as proto

DATA_FRAME, HEADERS_FRAME, SETTINGS_FRAME = 0, 1, 4
END_HEADERS_FLAG = 4
MAX_FRAME_BYTES = 16_384
# With 5 bytes each, they fit the initial windows of the connection and of the stream.
BUFFERED_MESSAGE_COUNT = 600_000
# Without the interruptions, the node answers about once for each read of the busy connection's socket.
MIN_ROUND_TRIP_COUNT = 25
# A test process that gets no CPU time also completes few round trips.
MAX_RUN_COUNT = 3


def encode_frame(frame_type, payload, flags=0, stream_id=1):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def encode_call():
    """Return the HTTP/2 bytes of one stream of empty batches, which a gRPC client could not send as fast."""
    headers = {
        b":method": b"POST",
        b":scheme": b"http",
        b":path": b"/tideline.v1.Tideline/ExecuteStream",
        b":authority": b"localhost",
        b"content-type": b"application/grpc",
        b"te": b"trailers",
    }
    block = b"".join(bytes([0, len(name), *name, len(value), *value]) for name, value in headers.items())
    last_batch = proto.ExecuteBatch(transactions=[proto.Transaction()]).SerializeToString()
    body = bytes(5 * BUFFERED_MESSAGE_COUNT) + struct.pack(">BI", 0, len(last_batch)) + last_batch
    return encode_frame(HEADERS_FRAME, block, END_HEADERS_FLAG) + b"".join(
        encode_frame(DATA_FRAME, body[offset:][:MAX_FRAME_BYTES])
        for offset in range(0, len(body), MAX_FRAME_BYTES)
    )


def count_round_trips(endpoint):
    """Return how many calls of another connection end before the node has answered the last batch."""
    host, port = endpoint.rsplit(":", 1)
    with grpc.insecure_channel(endpoint, [("grpc.enable_http_proxy", 0)]) as channel:
        execute = channel.unary_unary("/tideline.v1.Tideline/Execute", None, proto.Answer.FromString)
        error_message = execute(b"", timeout=60).error_message.encode()
        assert error_message
        with socket.create_connection((host, int(port)), timeout=60) as connection:
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS_FRAME, b"", 0, 0))
            received = connection.recv(65_536)
            connection.sendall(encode_frame(SETTINGS_FRAME, b"", 1, 0) + encode_call())
            round_trip_count = 0
            while error_message not in received:
                assert execute(b"", timeout=60).outcome == proto.INVALID
                round_trip_count += 1
                if select.select([connection], [], [], 0)[0]:
                    data = connection.recv(65_536)
                    assert data, "the node has closed the connection"
                    received += data
            return round_trip_count


def test_other_connection_is_served_between_buffered_messages(tmp_path):
    with run_cluster(tmp_path, "--frontends", "1") as cluster:
        counts = (count_round_trips(cluster.endpoints[0]) for _ in range(MAX_RUN_COUNT))
        assert any(count >= MIN_ROUND_TRIP_COUNT for count in counts)
