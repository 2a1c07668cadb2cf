"""Encrypted archives on a real S3 server."""

import secrets

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    connect_client,
    count_spooled_shards,
    is_restorable,
    read_snapshot,
    read_status,
    run_cluster,
    run_process,
    run_restored_cluster,
    run_tideline,
    send_payments,
    wait_until,
)
from local_cluster import BUILD_DIRECTORY
from s3_server import ACCESS_KEY, SECRET_KEY, S3Server


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        server.start_storage()
        server.start_server()
        server.create_bucket("backups")
        yield server


@pytest.fixture(autouse=True)
def set_environment(server, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)


def test_behaves_like_a_directory(monkeypatch):
    monkeypatch.setenv("TIDELINE_TEST_STORE_URL", "s3://backups/contract")
    with run_process(
        BUILD_DIRECTORY / "test_programs/archive_test", "--gtest_filter=ObjectStoreTest.*"
    ) as process:
        assert process.wait() == 0


def test_a_split_and_a_move_during_an_outage_leave_no_gap(server, tmp_path):
    url = "s3://backups/moves"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=5) as cluster, connect_client(cluster) as client:
        # The only archiver is that of frankfurt-1, so that node gets a copy of every shard.
        for shard, source in (("1", "tokyo-1"), ("3", "singapore-1")):
            cluster.run_command("move-replica", shard, source, "frankfurt-1", "--timeout=120s")
        options = ["--dir", cluster.directory, "--node=frankfurt-1", "--spool", tmp_path]
        with run_process(PROGRAM, "archiver", "--to", url, "--log-interval=500ms", *options):
            cluster.run_command("backup", "--to", url)
            token = send_payments(client, range(100))[0].token
            wait_until(lambda: is_restorable(url, token))
            server.kill_server()
            send_payments(client, range(100, 200))
            token = read_snapshot(client)[0]
            wait_until(lambda: count_spooled_shards(tmp_path, token) == 5)
            cluster.run_command("move-replica", "0", "frankfurt-1", "tokyo-1", "--timeout=120s")
            cluster.run_command("split-shard", "2", "--timeout=120s")
            send_payments(client, range(200, 300))
            token, rows = read_snapshot(client)
            wait_until(lambda: count_spooled_shards(tmp_path, token) == 6)
            cluster.run_command("cluster", "down", "--force")
            server.start_server()
            wait_until(lambda: is_restorable(url, token))
    with run_restored_cluster(tmp_path, url, shard_count=5) as cluster, connect_client(cluster) as client:
        assert read_snapshot(client)[1] == rows


def test_the_spool_outlasts_an_outage_and_a_crash_of_the_archiver(server, tmp_path):
    url = "s3://backups/prod eu/é+1"
    (tmp_path / "key").write_text(secrets.token_hex(32))
    key_option = f"--key-file={tmp_path / 'key'}"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS) as cluster, connect_client(cluster) as client:
        send_payments(client, range(100))
        cluster.run_command("backup", "--to", url, key_option)
        command = [
            PROGRAM,
            "archiver",
            "--dir",
            cluster.directory,
            "--to",
            url,
            key_option,
            "--spool",
            tmp_path,
        ]
        with run_process(*command, "--log-interval=500ms"):
            token = send_payments(client, range(100, 200))[0].token
            wait_until(lambda: is_restorable(url, token, key_option))
            server.kill_server()
            send_payments(client, range(200, 300))
            token, rows = read_snapshot(client)
            wait_until(lambda: count_spooled_shards(tmp_path, token) == 10)
        cluster.run_command("cluster", "down", "--force")
        server.start_server()
        wait_until(lambda: read_status(url, key_option)["restorable"])
        assert not is_restorable(url, token, key_option)
        with run_process(*command):
            wait_until(lambda: is_restorable(url, token, key_option))
    run_tideline("archive", "prune", url, key_option, "--keep=0s")
    run_tideline("archive", "verify", url, key_option)
    with run_restored_cluster(tmp_path, url, key_option) as cluster, connect_client(cluster) as client:
        assert read_snapshot(client)[1] == rows


def test_a_prune_leaves_no_version_in_a_bucket_with_versioning(server, tmp_path):
    url = "s3://versioned/archive"
    server.create_bucket("versioned")
    configuration = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    server.send_request("PUT", "versioned?versioning=", "--data", configuration)
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=1) as cluster:
        for value in "ab":
            cluster.run_command("put", "a", "name", value)
            cluster.run_command("backup", "--to", url)
    run_tideline("archive", "prune", url, "--keep=0s")
    versions = server.send_request("GET", "versioned?versions=")
    assert versions.count("<Key>archive/base/") == 1 and "<DeleteMarker>" not in versions
    run_tideline("archive", "verify", url)


def test_names_the_cause_of_a_refusal(monkeypatch):
    assert "holds no archive" in run_tideline("archive", "status", "s3://backups/none", expected_status=1)
    assert "NoSuchBucket" in run_tideline("archive", "status", "s3://missing", expected_status=1)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "SignatureDoesNotMatch" in run_tideline("archive", "status", "s3://backups", expected_status=1)
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "AWS_SECRET_ACCESS_KEY" in run_tideline("archive", "status", "s3://backups", expected_status=1)
