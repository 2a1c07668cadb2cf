"""The lifetime of a feed's iterator."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import grpc
import pytest

from tideline import Client, ClientOptions
from tideline.v1 import feed_pb2 as proto

NODE_TIME = 10**15


@pytest.fixture
def archiver():
    """Names itself to a call without a start_time. Then it sends one batch, and keeps the stream open."""
    archiver = SimpleNamespace(requests=[], stream_end=threading.Event())

    def serve_stream(request, context):
        if not request.start_time:
            yield proto.FeedBatch(server_addresses=[archiver.address], node_time=NODE_TIME)
            return
        archiver.requests.append(request)
        context.add_callback(archiver.stream_end.set)
        yield proto.FeedBatch(cursor=b"1")
        archiver.stream_end.wait()

    method = grpc.unary_stream_rpc_method_handler(
        serve_stream, proto.FeedRequest.FromString, proto.FeedBatch.SerializeToString
    )
    service = grpc.method_handlers_generic_handler("tideline.v1.Feed", {"ReadFeed": method})
    server = grpc.server(ThreadPoolExecutor(4), [service])
    archiver.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    yield archiver
    server.stop(None).wait()


def test_feed_starts_at_the_call_and_ends_with_its_client(archiver):
    with Client(archiver.address, ClientOptions(failover_timeout=120)) as client:
        feed = client.read_feed()
        time.sleep(0.1)
        next(feed)
    [request] = archiver.requests
    assert request.start_time <= NODE_TIME - 100_000
    assert archiver.stream_end.wait(120)
    with pytest.raises(RuntimeError, match="closed"):
        next(feed)


@pytest.mark.parametrize("last_statement", ["client.close()", "pass"])
def test_process_exits_with_an_unfinished_feed(archiver, last_statement):
    source = f"""
from tideline import Client, ClientOptions
client = Client("{archiver.address}", ClientOptions(timeout=120))
feed = client.read_feed()
next(feed)
{last_statement}
"""
    subprocess.run([sys.executable, "-B", "-c", source], check=True, timeout=120)
