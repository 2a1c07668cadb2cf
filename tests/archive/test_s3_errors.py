"""Backups and archivers while an S3 server misbehaves."""

import base64
import hashlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    connect_client,
    count_spooled_shards,
    is_restorable,
    read_snapshot,
    read_status,
    run_archiver,
    run_cluster,
    run_tideline,
    send_payments,
    stop_archiver,
    wait_until,
)
from s3_mock import run_s3_mock

from tideline import Transaction

URL = "s3://backups/payments"
SHARD_COUNT = 2


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("s3"), *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        cluster.run_command("put", "tokyo/a", "name", "Alice", "--timeout=120")
        yield cluster


@pytest.fixture
def server():
    with run_s3_mock() as server:
        yield server


def run_restore(directory, expected_status=0):
    return run_tideline("restore", "--from", URL, "--dir", directory / "new", expected_status=expected_status)


def test_a_truncated_list_without_a_token_is_an_error(cluster, server, tmp_path):
    server.max_page_size = 1
    for _ in range(2):
        cluster.run_command("backup", "--to", URL)
    server.sends_continuation_tokens = False
    assert "ListObjectsV2" in run_restore(tmp_path, expected_status=1)


@pytest.mark.parametrize("is_listed_as_offline", [True, False])
def test_a_backup_writes_unreadable_tables_again(cluster, server, tmp_path, is_listed_as_offline):
    cluster.run_command("backup", "--to", URL)
    tables = {key: server.objects[key] for key in server.objects if "/table/" in key}

    def refuse_old_tables(request):
        if request.command == "GET" and request.key in tables:
            return (403, "InvalidObjectState") if server.objects[request.key] == tables[request.key] else None

    if is_listed_as_offline:
        server.offline_keys = set(tables)
        assert "storage class" in run_tideline("archive", "status", URL, expected_status=1)
    else:
        server.find_error = refuse_old_tables
    cluster.run_command("backup", "--to", URL)
    run_restore(tmp_path)


@pytest.mark.parametrize("directory", ["base", "log"])
def test_a_prune_keeps_the_instants_whose_objects_are_offline(cluster, server, directory):
    cluster.run_command("backup", "--to", URL)
    first_keys = {key for key in server.objects if key.startswith(f"payments/{directory}/")}
    cluster.run_command("backup", "--to", URL)
    server.offline_keys = first_keys
    keys = set(server.objects)
    run_tideline("archive", "prune", URL, "--keep=1h", expected_status=int(directory == "base"))
    assert keys <= set(server.objects)


def add_log_copies(server, key, count):
    """Add objects with the epochs of `key`, and lower resolved clocks."""
    directory, name = key.rsplit("/", 1)
    fields = name.split("-")
    for _ in range(count):
        fields[2] = str(int(fields[2]) - 1).zfill(len(fields[2]))
        server.objects[f"{directory}/{'-'.join(fields)}"] = server.objects[key]


@pytest.fixture
def skipped_log_key(cluster, server, tmp_path):
    """The key of a log object that the summary covers, between the two bases of its shard."""

    def list_log_keys():
        with server.lock:
            keys = sorted(key for key in server.objects if key.startswith("payments/log/"))
        return [key for key in keys if key.split("/")[2] == keys[0].split("/")[2]]

    with run_archiver(cluster, URL, name=tmp_path.name) as archiver, connect_client(cluster) as client:
        wait_until(lambda: read_status(URL)["restorable"])
        first_index = len(list_log_keys())
        wait_until(lambda: read_snapshot(client) and len(list_log_keys()) >= first_index + 15)
        cluster.run_command("backup", "--to", URL)
        stop_archiver(archiver)
    copied_key, _, offline_key = list_log_keys()[first_index:][:3]
    # They fill the first page of the list, which the status always reads.
    add_log_copies(server, copied_key, server.max_page_size)
    run_tideline("archive", "prune", URL, "--keep=1h")
    assert "payments/summary" in server.objects
    return offline_key


def test_a_full_status_omits_the_instants_of_an_offline_log(server, skipped_log_key):
    online_intervals = read_status(URL, "--full")["restorable"]
    server.offline_keys = {skipped_log_key}
    intervals = read_status(URL, "--full")["restorable"]
    del server.objects["payments/summary"]
    assert online_intervals != intervals == read_status(URL)["restorable"]


@pytest.mark.parametrize("options", [(), ("--max-age=1h",)])
def test_status_calls_only_instants_restorable_whose_logs_it_has_listed(server, skipped_log_key, options):
    (online_interval,) = read_status(URL, "--full")["restorable"]
    server.offline_keys = {skipped_log_key}
    newest_interval = read_status(URL, "--full")["restorable"][-1]
    status = read_status(URL, *options)
    (unchecked_interval,), (interval,) = status["unchecked"], status["restorable"]
    assert online_interval["first"] == unchecked_interval["first"]
    assert unchecked_interval["last"] < interval["first"]
    assert newest_interval["first"] <= interval["first"] <= interval["last"] == newest_interval["last"]
    assert "gap" not in run_tideline("archive", "status", URL, *options)


def test_the_requests_of_a_status_do_not_grow_with_the_log(server, skipped_log_key):
    def count_requests():
        requests = []
        server.find_error = requests.append
        run_tideline("archive", "status", URL)
        return len(requests)

    request_count = count_requests()
    add_log_copies(server, skipped_log_key, 5 * server.max_page_size)
    assert count_requests() == request_count


def test_an_alert_lists_the_skipped_log_if_it_needs_an_older_base(server, skipped_log_key):
    base_prefix = f"payments/base/{skipped_log_key.split('/')[2]}/"
    last_base_key = max(key for key in server.objects if key.startswith(base_prefix))
    server.offline_keys = {skipped_log_key, last_base_key}
    intervals = read_status(URL, "--max-age=1h")["restorable"]
    del server.objects["payments/summary"]
    assert intervals[-1]["last"] == read_status(URL)["restorable"][-1]["last"]


def test_a_stop_fails_if_the_tables_of_the_only_base_are_offline(cluster, server):
    with run_archiver(cluster, URL, name="offline") as archiver:
        wait_until(lambda: read_status(URL)["restorable"])
        with server.lock:
            server.offline_keys = {key for key in server.objects if "/table/" in key}
        stop_archiver(archiver, expected_status=1)
        assert "storage class" in archiver.read_log()


def test_an_archiver_writes_nothing_to_a_deleted_archive(cluster, server, tmp_path):
    with run_archiver(cluster, URL, name="deleted") as archiver, connect_client(cluster) as client:
        wait_until(lambda: read_status(URL)["restorable"])
        with server.lock:
            server.objects.clear()
        wait_until(lambda: "the archive may have been deleted" in archiver.read_log())
        token = read_snapshot(client)[0]
        wait_until(lambda: count_spooled_shards(archiver.spool, token) == SHARD_COUNT)
        cluster.run_command("backup", "--to", URL)
        stop_archiver(archiver)
    run_restore(tmp_path)


def test_an_archiver_writes_nothing_to_a_new_archive_with_another_key(cluster, server, tmp_path):
    key_file = tmp_path / "archive.key"
    key_file.write_text("ab" * 32)
    with run_archiver(cluster, URL, name="replaced") as archiver:
        wait_until(lambda: read_status(URL)["restorable"])
        cluster.run_command("backup", "--to", "s3://backups/new", "--key-file", key_file)
        with server.lock:
            new_keys = [key for key in server.objects if key.startswith("new/")]
            server.objects = {key.replace("new/", "payments/"): server.objects[key] for key in new_keys}
        wait_until(lambda: "has been replaced" in archiver.read_log())
        with connect_client(cluster) as client:
            token = send_payments(client, range(1000, 1010))[-1].token
        wait_until(lambda: count_spooled_shards(archiver.spool, token) == SHARD_COUNT)
        assert not is_restorable(URL, token, "--key-file", key_file)


def write_backups(cluster, count):
    for _ in range(count):
        with connect_client(cluster) as client:
            client.execute(Transaction().add("tokyo/b", "count", 1)).require_commit()
        cluster.run_command("backup", "--to", URL)


@pytest.mark.parametrize("loses_kept_log", [False, True])
def test_verify_reports_no_object_that_a_concurrent_prune_deletes(cluster, server, loses_kept_log):
    write_backups(cluster, 3)
    is_verify_waiting, is_pruned = threading.Event(), threading.Event()

    def delay_verify(request):
        # A verify reads this object first after its lists.
        if request.key.endswith("/pruned") and not is_verify_waiting.is_set():
            is_verify_waiting.set()
            is_pruned.wait()

    server.find_error = delay_verify
    with ThreadPoolExecutor() as executor:
        output = executor.submit(run_tideline, "archive", "verify", URL, expected_status=int(loses_kept_log))
        try:
            assert is_verify_waiting.wait(120)
            assert "objects deleted: 0" not in run_tideline("archive", "prune", URL, "--keep=1ms")
            if loses_kept_log:
                del server.objects[max(key for key in server.objects if "/log/" in key)]
        finally:
            is_pruned.set()
        assert ("is missing" if loses_kept_log else "problems: 0") in output.result()


def test_verify_accepts_a_log_that_was_repaired_from_a_base_within_a_gap(cluster, server):
    write_backups(cluster, 2)
    kept_keys = {key for key in server.objects if "/base/" in key}
    write_backups(cluster, 1)
    old_keys = set(server.objects)
    write_backups(cluster, 1)
    for key in list(server.objects):
        is_old_log = "/log/" in key and key in old_keys
        if is_old_log or "/backup/" in key or ("/base/" in key and key not in kept_keys):
            del server.objects[key]
    assert "which the archive lacked" in cluster.run_command("backup", "--to", URL)
    run_tideline("archive", "verify", URL)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue 234")
def test_a_prune_that_deletes_nothing_costs_the_same_for_more_bases(cluster, server):
    request_counts = []
    for _ in range(2):
        write_backups(cluster, 2)
        requests = []
        server.find_error = requests.append
        assert "objects deleted: 0" in run_tideline("archive", "prune", URL, "--keep=168h")
        request_counts.append(len(requests))
    if request_counts[1] > request_counts[0]:
        pytest.fail(f"the prunes made {request_counts} requests")


def test_backup_and_restore_outlast_throttling(cluster, server, tmp_path):
    def throttle_first_table(attempt_count):
        attempts, keys = itertools.count(), []

        def find_error(request):
            if "/table/" in request.key:
                keys.append(request.key)
                if request.key == keys[0] and next(attempts) < attempt_count:
                    return 503, "SlowDown"

        server.find_error = find_error

    throttle_first_table(6)
    cluster.run_command("backup", "--to", URL)
    throttle_first_table(6)
    run_restore(tmp_path)


def test_uploads_have_a_checksum_and_use_the_standard_variables(cluster, server, monkeypatch):
    def check_request(request):
        checksum = base64.b64encode(hashlib.md5(request.body).digest()).decode()
        if request.command == "PUT" and request.headers["Content-MD5"] != checksum:
            return 400, "InvalidRequest"
        return None if "/eu-west-1/s3/" in request.headers["Authorization"] else (400, "WrongRegion")

    server.find_error = check_request
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", server.endpoint)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"{server.endpoint}/other-service")
    monkeypatch.setenv("AWS_DEFAULT_REGION", "eu-west-1")
    cluster.run_command("backup", "--to", URL)
    assert "payments/cluster" in server.objects


@pytest.mark.parametrize("error", [(503, "ServiceUnavailable"), (400, "ExpiredToken")])
def test_an_archiver_that_starts_during_an_outage_leaves_no_gap(cluster, server, error):
    name = error[1]
    with run_archiver(cluster, URL, name=name) as archiver:
        wait_until(lambda: read_status(URL)["restorable"])
        stop_archiver(archiver)
    server.find_error = lambda request: error
    with connect_client(cluster) as client:
        send_payments(client, range(10))
        with run_archiver(cluster, URL, name=name) as archiver:
            token = read_snapshot(client)[0]
            wait_until(lambda: count_spooled_shards(archiver.spool, token) == SHARD_COUNT)
            assert name in archiver.read_log()
    server.find_error = lambda request: None
    with run_archiver(cluster, URL, name=name) as archiver:
        wait_until(lambda: is_restorable(URL, token))
        # The spool had all epochs, so none came from a repair.
        assert "which the archive lacked" not in archiver.read_log()
    assert len(read_status(URL)["restorable"]) == 1


def test_an_archiver_stops_with_an_error_while_the_server_hangs(cluster, server):
    is_released = threading.Event()
    with run_archiver(cluster, URL) as archiver:
        wait_until(lambda: read_status(URL)["restorable"])
        server.find_error = lambda request: is_released.wait() and None
        try:
            stop_archiver(archiver, expected_status=1)
        finally:
            is_released.set()
        assert "the archive has not taken the log" in archiver.read_log()


def test_status_reports_a_prune_that_keeps_failing(cluster, server):
    def list_problems():
        return read_status(URL).get("problems", [])

    server.find_error = lambda request: (403, "AccessDenied") if request.command == "DELETE" else None
    with run_archiver(cluster, URL, "--base-interval=1s", "--keep=1s", name="pruner"):
        wait_until(lambda: any("task prune" in problem for problem in list_problems()))
        error = run_tideline("archive", "status", URL, "--max-age=1h", expected_status=1)
        assert "task prune has been failing" in error and "AccessDenied" in error
        server.find_error = lambda request: None
        wait_until(lambda: read_status(URL).get("problems") == [])
