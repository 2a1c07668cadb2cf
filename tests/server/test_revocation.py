"""What a caller can still do after it has lost its access, and how a failed reload shows."""

import itertools
import re
import subprocess
import threading
import tomllib
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import grpc
import pytest
from archive_support import PROGRAM, SITES, wait_until
from grpc import StatusCode
from secure_cluster import (
    CALL_TIMEOUT,
    FULL_GRANT,
    LIST_SERVICES_REQUEST,
    REFLECTION_METHOD,
    get_first_status,
    run_secure_cluster,
    start_call,
)

from tideline.v1 import feed_pb2
from tideline.v1 import tideline_pb2 as proto

GRANTS = {"admin": FULL_GRANT, "client": FULL_GRANT}
FEED_METHOD = "/tideline.v1.Feed/ReadFeed"
MAX_REFLECTION_CALL_COUNT = 16
# More than half of the streams that an archiver serves.
STALLED_STREAM_COUNT = 160


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with run_secure_cluster(directory, "--archive", directory / "archive") as cluster:
        yield cluster


def generate_adds(name, stop_event):
    for tag in itertools.count(1):
        if stop_event.wait(0.002):
            return
        batch = proto.ExecuteBatch()
        send = batch.transactions.add(request_id=f"{name}-{tag}".encode(), tag=tag, resend_timeout_ms=120_000)
        send.operations.add(kind=proto.Operation.ADD, amount=1, partition=b"frankfurt/a", item=b"count")
        yield batch.SerializeToString()


def collect_outcomes_after_rollback(call, commit_event, reload_event):
    """Return the final outcomes of the sends whose provisional commit is rolled back after `reload_event`."""
    answers = defaultdict(list)
    try:
        for batch in map(proto.AnswerBatch.FromString, call):
            for answer in batch.answers:
                answers[answer.tag].append((answer.outcome, answer.provisional, reload_event.is_set()))
                if answer.outcome == proto.COMMITTED:
                    commit_event.set()
    except grpc.RpcError as error:
        assert "revoked" in error.details()
    rollback = [(proto.COMMITTED, True, False), (proto.ABORTED, True, True)]
    return {send[-1][0] for send in answers.values() if send[:2] == rollback}


def test_node_repeats_no_send_of_a_caller_that_has_lost_its_permission(tmp_path):
    names = ("revoked", "restricted")
    stop_event, reload_event = threading.Event(), threading.Event()
    with ThreadPoolExecutor() as executor, run_secure_cluster(tmp_path) as cluster, ExitStack() as stack:
        stack.callback(stop_event.set)
        cluster.create_certificates(*names)
        futures = []
        for name in names:
            channel = stack.enter_context(cluster.open_channel(cluster.endpoints[2], f"client-{name}"))
            adds = generate_adds(name, stop_event)
            call = start_call(channel, "/tideline.v1.Tideline/ExecuteStream", adds, wait_for_ready=True)
            commit_event = threading.Event()
            futures.append(executor.submit(collect_outcomes_after_rollback, call, commit_event, reload_event))
            assert commit_event.wait(CALL_TIMEOUT)
        cluster.run_command("cluster", "fault", "isolate", "frankfurt")
        stop_event.set()
        # This commits once another site leads the shard, which rolls back the isolated leader's last sends.
        cluster.run_command("add", "frankfurt/a", "count", "0", "--timeout=120")
        cluster.reload_rules(GRANTS | {"revoked": FULL_GRANT, "restricted": ([""], [])}, ["client-revoked"])
        reload_event.set()
        cluster.run_command("cluster", "fault", "heal")
        assert [future.result() for future in futures] == [{proto.ABORTED}, {proto.ABORTED}]


def start_reflection(channel, end_event):
    def generate_requests():
        yield LIST_SERVICES_REQUEST
        end_event.wait()

    return start_call(channel, REFLECTION_METHOD, generate_requests(), wait_for_ready=True)


def test_revocation_ends_health_watches_and_idle_reflection_calls(cluster):
    cluster.create_certificates("idle")
    cluster.reload_rules(GRANTS | {"idle": FULL_GRANT})
    end_event = threading.Event()
    with ExitStack() as stack:
        stack.callback(end_event.set)
        node, archiver = (
            stack.enter_context(cluster.open_channel(address, "client-idle"))
            for address in (cluster.endpoints[0], cluster.find_feed_address())
        )
        calls = [start_call(node, "/grpc.health.v1.Health/Watch", [b""], wait_for_ready=True)]
        calls += [start_reflection(channel, end_event) for channel in (node, archiver)]
        assert list(map(get_first_status, calls)) == [StatusCode.OK] * 3
        cluster.reload_rules(GRANTS | {"idle": FULL_GRANT}, ["client-idle"])
        statuses = [call.code() for call in calls]
        assert statuses == [StatusCode.UNAUTHENTICATED, StatusCode.CANCELLED, StatusCode.CANCELLED]


def test_archiver_limits_reflection_calls(cluster):
    cluster.reload_rules(GRANTS)
    end_event = threading.Event()
    with ExitStack() as stack:
        stack.callback(end_event.set)
        channel = stack.enter_context(cluster.open_channel(cluster.find_feed_address(), "client-client"))
        calls, statuses = [], []
        for _ in range(2 * MAX_REFLECTION_CALL_COUNT):
            calls.append(start_reflection(channel, end_event))
            statuses.append(get_first_status(calls[-1]))
        assert 0 < statuses.count(StatusCode.OK) <= MAX_REFLECTION_CALL_COUNT


def open_feed_streams(channel, count):
    """Start `count` streams, and return those that have had a first batch."""
    read_feed = channel.unary_stream(FEED_METHOD, feed_pb2.FeedRequest.SerializeToString)
    # A stream with a cursor starts far faster.
    first_call = read_feed(feed_pb2.FeedRequest(), wait_for_ready=True)
    try:
        cursor = feed_pb2.FeedBatch.FromString(next(first_call)).cursor
    except grpc.RpcError:
        return []
    first_call.cancel()
    calls = [read_feed(feed_pb2.FeedRequest(cursor=cursor)) for _ in range(count)]
    return [call for call in calls if get_first_status(call) == StatusCode.OK]


def test_revocation_ends_feed_streams_whose_consumer_does_not_read(cluster, tmp_path):
    cluster.create_certificates("stalled")
    cluster.reload_rules(GRANTS | {"stalled": FULL_GRANT})
    address = cluster.find_feed_address()
    # Without the probe, the flow-control window stays below the size of the row.
    with cluster.open_channel(address, "client-stalled", [("grpc.http2.bdp_probe", 0)]) as stalled_channel:
        stalled_calls = []

        def open_stalled_streams():
            missing_count = STALLED_STREAM_COUNT - len(stalled_calls)
            stalled_calls.extend(open_feed_streams(stalled_channel, missing_count))
            return len(stalled_calls) == STALLED_STREAM_COUNT

        wait_until(open_stalled_streams)
        rows = tmp_path / "rows.csv"
        rows.write_text(f"partition,item,bytes\na,large,{'x' * 2**18}\n")
        cluster.run_command("import", rows)
        # Once this consumer has the row, the archiver is writing it to the others.
        cluster.run_command("feed", "--from=oldest", "--until=now", "--timeout=120")
        cluster.reload_rules(GRANTS, ["client-stalled"])

        def can_open_as_many_streams():
            with cluster.open_channel(address, "client-client") as channel:
                return len(open_feed_streams(channel, STALLED_STREAM_COUNT)) == STALLED_STREAM_COUNT

        wait_until(can_open_as_many_streams)


def test_reload_ends_only_the_feed_streams_whose_read_grant_has_changed(cluster):
    def read_until_row(call, partition):
        for batch in map(feed_pb2.FeedBatch.FromString, call):
            if any(change.partition == partition for entry in batch.transactions for change in entry.changes):
                return

    cluster.create_certificates("unchanged", "narrowed")
    cluster.reload_rules(GRANTS | {"unchanged": FULL_GRANT, "narrowed": FULL_GRANT})
    request = feed_pb2.FeedRequest(partition_prefix=b"tokyo/").SerializeToString()
    with ExitStack() as stack:
        calls = []
        for name in ("unchanged", "narrowed"):
            channel = stack.enter_context(cluster.open_channel(cluster.find_feed_address(), f"client-{name}"))

            def start_stream():
                call = start_call(channel, FEED_METHOD, [request], wait_for_ready=True)
                return get_first_status(call) == StatusCode.OK and not calls.append(call)

            wait_until(start_stream)
        cluster.reload_rules(GRANTS | {"unchanged": ([""], []), "narrowed": (["tokyo/"], [])})
        cluster.run_command("put", "tokyo/after-reload", "name", "x", "--timeout=120")
        read_until_row(calls[0], b"tokyo/after-reload")
        with pytest.raises(grpc.RpcError, match="has reloaded"):
            read_until_row(calls[1], b"tokyo/after-reload")


def test_archiver_closes_a_connection_without_a_stream(cluster):
    cluster.reload_rules(GRANTS)
    states = []
    with cluster.open_channel(cluster.find_feed_address(), "client-client") as channel:
        channel.subscribe(states.append, try_to_connect=True)
        wait_until(lambda: grpc.ChannelConnectivity.READY in states[:-1], timeout=60)
        channel.unsubscribe(states.append)


def fetch_failed_reload_count(cluster):
    address = tomllib.loads(cluster.config_text)["nodes"][0]["metrics_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=CALL_TIMEOUT) as response:
        return float(re.findall(r"\ntideline_failed_access_reloads (\S+)", response.read().decode())[0])


@pytest.mark.parametrize("process_name", ["virginia-1", "archiver-virginia"])
def test_failed_reload_shows_in_the_log_the_metrics_and_the_status(cluster, process_name):
    cluster.reload_rules(GRANTS)
    valid_text = cluster.config_file.read_text()
    cluster.config_file.write_text(valid_text + "[[clients]")
    cluster.reload_process(process_name, "access reload failed")
    cluster.config_file.write_text(valid_text)
    log_lines = cluster.read_log(process_name).splitlines()
    assert all(" level=error " in line for line in log_lines if "access reload failed" in line)
    wait_until(lambda: fetch_failed_reload_count(cluster) == 1)
    subject = "node virginia-1" if process_name == "virginia-1" else f"at {cluster.find_feed_address()}"
    wait_until(lambda: f"{subject} keeps its previous" in cluster.run_command("status", expected_status=1))
    cluster.reload_process(process_name)
    cluster.run_command("status", "--wait=2m")
    wait_until(lambda: fetch_failed_reload_count(cluster) == 0)


def test_archiver_admits_nobody_after_the_last_grant_is_deleted(cluster):
    cluster.reload_rules(GRANTS)
    cluster.reload_rules({})
    with cluster.open_channel(cluster.find_feed_address(), "client-client") as channel:
        call = start_call(channel, FEED_METHOD, [b""], wait_for_ready=True)
        assert get_first_status(call) == StatusCode.PERMISSION_DENIED


def test_import_reports_a_row_outside_the_grant_before_the_first_write(cluster, tmp_path):
    cluster.create_certificates("loader")
    cluster.reload_rules(GRANTS | {"loader": ([""], ["tokyo/shop-", "oregon/"])})
    rows = tmp_path / "rows.csv"
    valid_text = "partition,item,integer\ntokyo/shop-1,loaded,1\noregon/a,loaded,2\ntokyo/shop-2,loaded,3\n"
    rows.write_text(valid_text + "tokyo/shop,loaded,4\n")
    assert "line 5: " in cluster.run_command("import", rows, "--identity=loader", expected_status=1)
    assert "loaded" not in cluster.run_command("export", "--timeout=120")
    rows.write_text(valid_text)
    assert "imported 3 rows" in cluster.run_command("import", rows, "--identity=loader")


@pytest.mark.parametrize("writer", ["archiver", "backup"])
def test_restore_keeps_the_grants_and_revocations(cluster, tmp_path, writer):
    cluster.create_certificates(f"leaked-{writer}")
    cluster.reload_rules(GRANTS, [f"client-leaked-{writer}"])
    serial = cluster.read_serial_number(f"client-leaked-{writer}").lstrip("0")
    url = cluster.directory.parent / "archive" if writer == "archiver" else tmp_path / "backup"
    if writer == "backup":
        cluster.run_command("backup", "--to", url, "--timeout=2m")
    config_file = tmp_path / "new.toml"
    config_text = cluster.config_text
    grant = '[[clients]]\nname = "admin"\n'

    def run_restore(text):
        config_file.write_text(text)
        command = [PROGRAM, "restore", "--from", url, "--config", config_file, "--node", "virginia-1"]
        command += ["--data-dir", tmp_path / "data"]
        return subprocess.run(command, capture_output=True, text=True).stderr

    wait_until(lambda: f'"{serial}"' in run_restore(config_text + grant))
    # The archivers have also recorded the revocations of earlier tests.
    serials = re.search("add (.*) to revoked_serials", run_restore(config_text + grant))[1]
    revocation = f"revoked_serials = [{serials}]\n"
    assert 'had grants for "admin", "client"' in run_restore(revocation + config_text)
    # This is the next step of a restore.
    assert "set cluster_id" in run_restore(revocation + config_text + grant)


def test_command_refuses_a_revoked_node(cluster):
    cluster.reload_rules(GRANTS)
    revocation = f'revoked_serials = ["{cluster.read_serial_number("node-tokyo-1")}"]'
    cluster.config_file.write_text(f"{revocation}\n{cluster.config_text}")
    process = subprocess.run([PROGRAM, "status", "--dir", cluster.directory], capture_output=True, text=True)
    assert "revoked" in process.stdout
    serials = [cluster.read_serial_number(f"node-{site}-1") for site in SITES]
    cluster.config_file.write_text(f"revoked_serials = {serials}\n{cluster.config_text}")
    for command in (["put", "tokyo/a", "b", "c"], ["feed", "--until=now"], ["retention", "show"]):
        options = [] if "show" in command else ["--timeout=3"]
        arguments = [PROGRAM, *command, "--dir", cluster.directory, *options]
        process = subprocess.run(arguments, capture_output=True)
        assert process.returncode != 0 and b"is revoked" in process.stdout + process.stderr, command


def test_archiver_refuses_revoked_nodes_after_a_reload(cluster):
    cluster.reload_rules(GRANTS)
    # The archiver serves with the certificate of its node, which it would refuse to revoke.
    serials = [cluster.read_serial_number(f"node-{site}-1") for site in SITES if site != "virginia"]
    text = cluster.config_file.read_text()
    cluster.config_file.write_text(text.replace("revoked_serials = []", f"revoked_serials = {serials}"))
    cluster.reload_process("archiver-virginia")
    cluster.config_file.write_text(text)
    request = feed_pb2.FeedRequest(from_oldest=True, until_present=True).SerializeToString()
    with cluster.open_channel(cluster.find_feed_address(), "client-client") as channel:
        with pytest.raises(grpc.RpcError) as error:
            list(start_call(channel, FEED_METHOD, [request], wait_for_ready=True))
    assert "is revoked" in error.value.details()
    cluster.reload_rules(GRANTS)
