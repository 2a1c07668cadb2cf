"""The change feed, from scripted servers and from a real cluster."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from driver import TIMEOUT_SECONDS, Driver, make_resolver_environment
from local_cluster import run_cluster
from operations import DEPOSIT, make_operation
from test_tls import make_tls_options

from tideline.v1 import feed_pb2 as proto

# In a script, this leaves the stream open without further batches.
SILENCE = object()


class ScriptedFeed:
    """Gives the elements of `script` to successive calls, and repeats the last.

    An element is a list of batches, which may end with a status code or SILENCE. A function in it is called.
    """

    def __init__(self, *script):
        self.script = script
        self.requests = []
        self.cancellation = threading.Event()
        method = grpc.unary_stream_rpc_method_handler(
            self._serve_stream, proto.FeedRequest.FromString, proto.FeedBatch.SerializeToString
        )
        self.service = grpc.method_handlers_generic_handler("tideline.v1.Feed", {"ReadFeed": method})
        self.server = grpc.server(ThreadPoolExecutor(4), [self.service], options=[("grpc.so_reuseport", 0)])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def _serve_stream(self, request, context):
        self.requests.append(request)
        context.add_callback(self.cancellation.set)
        has_ended = threading.Event()
        if not context.add_callback(has_ended.set):
            return
        for reply in self.script[min(len(self.requests), len(self.script)) - 1]:
            if reply is SILENCE:
                has_ended.wait()
            elif isinstance(reply, grpc.StatusCode):
                context.abort(reply, "scripted failure")
            elif callable(reply):
                reply()
            else:
                yield reply


@pytest.fixture
def start_feed(client):
    feeds = []

    def start_feed(*script):
        feeds.append(ScriptedFeed(*script))
        return feeds[-1]

    yield start_feed
    client.close()
    for feed in feeds:
        feed.server.stop(None).wait()


def make_batch(name, *changes):
    return proto.FeedBatch(transactions=[dict(stamp=name, request_id=name, changes=changes)], cursor=name)


def make_redirect(*feeds):
    return [proto.FeedBatch(server_addresses=[feed.address for feed in feeds])]


def test_options_and_changes_pass_unchanged(client, start_feed):
    effects = [
        (dict(bytes_value=b""), "bytes:"),
        (dict(bytes_value=b"\xff" * (33 << 20)), "bytes:" + "ff" * (33 << 20)),
        (dict(integer_value=0), "integer:0"),
        (dict(integer_value=-(2**63)), f"integer:{-(2**63)}"),
        (dict(amount=0), "amount:0"),
        (dict(amount=2**63 - 1), f"amount:{2**63 - 1}"),
        (dict(is_deleted=True), "absent"),
    ]
    batch = make_batch(b"\xfe", *(dict(partition=b"\xff", **effect) for effect, _ in effects))
    batch.transactions.add(stamp=b"2", is_primary=True).changes.add(item=b"i", amount=-1, is_foreign=True)
    archiver = start_feed([batch, proto.FeedBatch(cursor=b"end")])
    client.connect(start_feed(make_redirect(archiver)), cluster_id="payments")
    options = dict(cursor=b"\x80", from_oldest=True, end_cursor=b"end", until_present=True, unordered=True)
    options |= dict(consumer_index=2, consumer_count=3)
    result = client.read_feed(partition=b"\xff", **options)
    assert (result.outcome, result.token) == ("ok", b"end")
    is_equal = result.transactions == [
        (b"\xfe", b"\xfe", False, [(b"\xff", b"", text, False) for _, text in effects]),
        (b"2", b"", True, [(b"", b"i", "amount:-1", True)]),
    ]
    assert is_equal, str(result.transactions)[-1000:]
    assert archiver.requests == [
        proto.FeedRequest(partition_prefix=b"\xff", cluster_id="payments", **options)
    ]


@pytest.mark.parametrize(
    "failure", [grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.RESOURCE_EXHAUSTED, SILENCE]
)
def test_continues_at_the_last_cursor_on_another_archiver(client, start_feed, failure):
    first = start_feed([make_batch(b"1"), failure])
    second = start_feed([make_batch(b"2")])
    node = start_feed([grpc.StatusCode.UNAVAILABLE], make_redirect(first, second))
    client.connect(start_feed([grpc.StatusCode.UNAVAILABLE]), node, failover_timeout_ms=4000)
    result = client.read_feed()
    # A library may drop a batch that the failure has overtaken, and then asks for it again.
    expected_stamps = {b"": [b"2"], b"1": [b"1", b"2"]}[second.requests[0].cursor]
    assert (result.outcome, [transaction[0] for transaction in result.transactions]) == (
        "ok",
        expected_stamps,
    )
    assert failure is not SILENCE or len(expected_stamps) == 2


@pytest.mark.parametrize(
    "code, expected_outcome",
    [
        (grpc.StatusCode.OUT_OF_RANGE, "out_of_range"),
        (grpc.StatusCode.INVALID_ARGUMENT, "refused"),
        (grpc.StatusCode.PERMISSION_DENIED, "refused"),
        (grpc.StatusCode.UNAUTHENTICATED, "refused"),
    ],
)
def test_permanent_errors_are_not_retried(client, start_feed, code, expected_outcome):
    archiver = start_feed([code])
    client.connect(start_feed(make_redirect(archiver, archiver)))
    result = client.read_feed()
    assert (result.outcome, len(archiver.requests)) == (expected_outcome, 1)
    assert "scripted failure" in result.message


def test_times_out_with_the_last_failure(client, start_feed):
    client.connect(start_feed(make_redirect(start_feed([grpc.StatusCode.UNAVAILABLE]))), timeout_ms=300)
    result = client.read_feed()
    assert result.outcome == "unavailable" and "scripted failure" in result.message


def test_a_consumer_that_stops_ends_its_stream(client, start_feed):
    archiver = start_feed([make_batch(b"1"), make_batch(b"2"), SILENCE])
    client.connect(archiver)
    result = client.read_feed(max_count=1)
    assert (result.outcome, result.token) == ("ok", b"1")
    assert archiver.cancellation.wait(120)


def test_gives_up_at_its_timeout_if_a_node_no_longer_names_the_archivers(client, start_feed):
    first, second = start_feed([SILENCE]), start_feed([SILENCE])
    node = start_feed(make_redirect(first, second), [grpc.StatusCode.UNAVAILABLE])
    client.connect(node, timeout_ms=8000, failover_timeout_ms=4100)
    assert (client.read_feed().outcome, second.requests) == ("unavailable", [])


def test_gives_up_after_its_timeout_at_the_end_of_one_more_list(client, start_feed):
    archiver = start_feed([SILENCE])
    nodes = [start_feed(make_redirect(archiver)) for _ in range(3)]
    client.connect(*nodes, timeout_ms=1000, failover_timeout_ms=100)
    result = client.read_feed()
    assert result.outcome == "unavailable" and "silent" in result.message
    assert len(archiver.requests) <= 2


def test_silent_servers_do_not_hide_a_working_archiver(client, start_feed):
    archivers = start_feed([SILENCE]), start_feed([make_batch(b"1")])
    nodes = start_feed([SILENCE]), start_feed(make_redirect(*archivers))
    client.connect(*nodes, timeout_ms=1000, failover_timeout_ms=2000)
    result = client.read_feed()
    assert (result.outcome, result.token) == ("ok", b"1")


@pytest.mark.parametrize("node_clock_offset", [-3600, -0.5, 3600])
def test_dates_its_call_by_the_first_node_time(client, start_feed, node_clock_offset):
    """With an offset of -0.5 s, the consumer's clock is ahead by less than the node's delay."""
    archiver = start_feed([grpc.StatusCode.UNAVAILABLE], [make_batch(b"1")])
    redirect = proto.FeedBatch(server_addresses=[archiver.address])
    times = {}

    def read_node_clock():
        return int((time.time() + node_clock_offset) * 1e6)

    def answer_late():
        times["request"] = read_node_clock()
        time.sleep(1)
        redirect.node_time = read_node_clock()

    later_redirect = proto.FeedBatch(server_addresses=[archiver.address], node_time=2**52)
    client.connect(start_feed([answer_late, redirect], [later_redirect]), failover_timeout_ms=120_000)
    call_time = time.monotonic()
    assert client.read_feed().outcome == "ok"
    min_start_time = redirect.node_time - (time.monotonic() - call_time) * 1e6
    [start_time] = {request.start_time for request in archiver.requests}
    assert min_start_time <= start_time <= times["request"]


def test_subtracts_only_the_clock_steps_since_its_call(client, start_feed):
    archiver = start_feed([make_batch(b"1")])
    hour_us, node_time = 3600 * 10**6, 2**50
    steps = [{"age": hour_us, "size": 4 * hour_us}, {"age": 200_000, "size": 2 * hour_us}, {"size": hour_us}]
    redirect = proto.FeedBatch(server_addresses=[archiver.address], node_time=node_time, clock_steps=steps)
    client.connect(start_feed([lambda: time.sleep(0.3), redirect]), failover_timeout_ms=120_000)
    assert client.read_feed().outcome == "ok"
    [request] = archiver.requests
    assert (node_time - request.start_time) // hour_us == 3


def test_gives_up_if_every_stream_fails_at_the_same_cursor(client, start_feed):
    # The pause keeps the failure from overtaking the batch.
    script = [proto.FeedBatch(cursor=b"0"), lambda: time.sleep(0.1), grpc.StatusCode.UNAVAILABLE]
    client.connect(start_feed(script), timeout_ms=2000)
    result = client.read_feed(cursor=b"0")
    assert result.outcome == "unavailable" and "scripted failure" in result.message


def test_waits_longer_for_a_batch_that_is_slow_to_arrive(client, start_feed):
    archiver = start_feed([proto.FeedBatch(cursor=b"0"), lambda: time.sleep(5), make_batch(b"1")])
    client.connect(archiver, failover_timeout_ms=100)
    result = client.read_feed(cursor=b"0")
    assert (result.outcome, result.token) == ("ok", b"1")


def test_a_very_long_failover_timeout_does_not_overflow(client, start_feed):
    archiver = start_feed([lambda: time.sleep(0.2), make_batch(b"1")])
    client.connect(archiver, failover_timeout_ms=30 * 86_400_000)
    assert client.read_feed().outcome == "ok"


def test_names_the_cluster_id_that_the_client_has_learned(client, start_feed, start_node):
    archiver = start_feed([make_batch(b"1")])
    client.connect(start_node(services=[start_feed(make_redirect(archiver)).service]))
    client.commit(DEPOSIT)
    assert client.read_feed().outcome == "ok"
    assert archiver.requests[0].cluster_id == "payments"


def test_asks_discovered_nodes(client, start_feed, start_node):
    discovered = start_node(services=[start_feed([make_batch(b"1")]).service])
    node = start_node(services=[start_feed([grpc.StatusCode.UNAVAILABLE]).service])
    node.description.nodes.add(client_address=discovered.address)
    client.connect(node)
    assert client.read_feed().outcome == "ok"


def test_asks_every_address_of_a_name(installation, driver_command, start_feed, start_node, tmp_path):
    """The name has an underscore, as those of Docker Compose do."""
    node = start_node(host="127.0.0.2", services=[start_feed([grpc.StatusCode.UNAVAILABLE]).service])
    start_node(host="127.0.0.3", port=node.port, services=[start_feed([make_batch(b"1")]).service])
    environment = make_resolver_environment(tmp_path, "127.0.0.2 all_nodes\n127.0.0.3 all_nodes\n")
    with Driver(driver_command, installation.environment | environment) as client:
        client.connect(f"all_nodes:{node.port}")
        assert client.read_feed().outcome == "ok"
        client.commit(DEPOSIT)


def test_starts_at_the_call_although_an_archiver_answers_later(client, start_feed, tmp_path):
    def commit_deposit(request_id):
        # The clocks that stamp commits may differ a little from the client's.
        time.sleep(0.5)
        flags = ["--id", request_id, "--timeout", str(TIMEOUT_SECONDS)]
        cluster.run_command("add", "ann", "balance", "1", *flags)
        time.sleep(0.5)

    with run_cluster(tmp_path, "--round-trip-scale", "0.2", "--archive", tmp_path / "archive") as cluster:
        redirect = proto.FeedBatch(server_addresses=cluster.endpoints)
        client.connect(start_feed([lambda: commit_deposit("after"), redirect]))
        commit_deposit("before")
        result = client.read_feed(until_present=True)
        assert [request_id for _, request_id, _, _ in result.transactions] == [b"after"]
        client.close()


def test_reads_a_real_cluster_with_tls(client, tmp_path):
    options = ["--tls", "--round-trip-scale", "0.2", "--archive", tmp_path / "archive"]
    with run_cluster(tmp_path, *options) as cluster:
        client.connect(*cluster.endpoints, tls=make_tls_options(cluster))
        token = client.commit(make_operation("put", "tokyo/a", "balance", 5)).token
        transfer = [
            make_operation("add", "tokyo/a", "balance", -2),
            make_operation("add", "oregon/b", "balance", 2),
        ]
        stamp = client.commit(*transfer, request_id="rent").stamp
        result = client.read_feed(cursor=token, until_present=True)
        changes = [(b"oregon/b", b"balance", "amount:2", False), (b"tokyo/a", b"balance", "amount:-2", False)]
        assert result.transactions == [(stamp, b"rent", True, changes)]
        later_result = client.read_feed(cursor=result.token, until_present=True)
        assert (later_result.outcome, later_result.transactions) == ("ok", [])
        assert client.read_feed(cursor=b"malformed").outcome == "refused"
        client.close()
