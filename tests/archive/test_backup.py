"""`tideline backup` and `restore` with real local clusters."""

import os
import re
import shutil
import subprocess

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    SITES,
    check_restored_rows,
    connect_client,
    format_token_time,
    is_restorable,
    read_snapshot,
    read_status,
    run_cluster,
    run_restored_cluster,
    run_tideline,
    send_payments,
    wait_until,
)

from tideline import Invalid, Transaction


def list_tables(url):
    return {path.name: path.stat().st_ino for path in (url / "table").iterdir()}


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """Return an archive of two backups, and the snapshots between them after 100, 200 and 300 payments."""
    directory = tmp_path_factory.mktemp("history")
    url = directory / "archive"
    with run_cluster(directory, *CLUSTER_OPTIONS) as cluster, connect_client(cluster) as client:
        send_payments(client, range(100))
        client.execute(
            Transaction().put("tokyo/a", "deleted", "x").put("other", b"\0\xff", bytes(50_000))
        ).require_commit()
        cluster.run_command("backup", "--to", url)
        first_tables = list_tables(url)
        snapshots = [read_snapshot(client)]
        client.execute(Transaction().delete("tokyo/a", "deleted")).require_commit()
        for start in (100, 200):
            send_payments(client, range(start, start + 100))
            snapshots.append(read_snapshot(client))
        cluster.run_command("backup", "--to", url)
        assert first_tables.items() < list_tables(url).items()
    return url, snapshots


@pytest.mark.parametrize("shard_count, options", [(10, ()), (3, ()), (17, ("--nodes-per-site", "2"))])
def test_restores_an_instant_with_its_request_ids(history, tmp_path, shard_count, options):
    url, snapshots = history
    token, rows = snapshots[1]
    instant = token.hex() if options else format_token_time(token)
    with run_restored_cluster(tmp_path, url, "--at", instant, *options, shard_count=shard_count) as cluster:
        with connect_client(cluster) as client:
            assert read_snapshot(client)[1] == rows
            results = send_payments(client, range(300))
            assert [result.is_duplicate for result in results] == [True] * 200 + [False] * 100
            assert read_snapshot(client)[1] == snapshots[2][1]
            assert isinstance(client.read_snapshot(Transaction().get("a", "b"), token=token), Invalid)
        cluster.run_command("compare-replicas")


def test_a_restored_cluster_rebuilds_a_disk_and_is_backed_up_again(history, tmp_path):
    url, snapshots = history
    with run_restored_cluster(tmp_path, url) as cluster:
        cluster.run_command("cluster", "fault", "wipe-disk", "tokyo")
        cluster.run_command("cluster", "up")
        cluster.run_command("compare-replicas")
        assert "each cluster needs its own" in cluster.run_command("backup", "--to", url, expected_status=1)
        assert "never overwrites" in cluster.run_command("restore", "--from", url, expected_status=1)
        cluster.run_command("cluster", "fault", "kill", "oregon")
        cluster.run_command("backup", "--to", tmp_path / "second")
    with run_restored_cluster(tmp_path, tmp_path / "second") as cluster, connect_client(cluster) as client:
        assert read_snapshot(client)[1] == snapshots[2][1]


def test_nodes_that_are_restored_separately_must_agree_on_the_instant(history, tmp_path):
    url, snapshots = history
    config = tmp_path / "cluster/cluster.toml"
    run_tideline("restore", "--from", url, "--dir", config.parent, "--shards", "7")
    shutil.rmtree(config.parent / "data")

    def restore_nodes(sites, *options, expected_status=0):
        nodes = [f"--node={site}-1" for site in sites]
        arguments = ["restore", "--from", url, "--config", config, *nodes, *options]
        return run_tideline(*arguments, expected_status=expected_status)

    def set_cluster_id(cluster_id):
        config.write_text(re.sub(r"cluster_id = .*", f'cluster_id = "{cluster_id}"', config.read_text()))

    set_cluster_id(read_status(url)["cluster_id"])
    assert "needs a new one" in restore_nodes(SITES, expected_status=1)
    error = restore_nodes(SITES[:1], "--at=2100-01-01T00:00:00Z", expected_status=1)
    assert "the archive cannot restore 2100-01-01" in error and "cluster_id" not in error
    error = restore_nodes(SITES[:1], "--at", snapshots[1][0].hex(), expected_status=1)
    set_cluster_id(re.search(r'set cluster_id = "(.*)"', error)[1])
    assert "one instant" in restore_nodes(SITES[:1], "--at", snapshots[0][0].hex(), expected_status=1)
    for site in SITES:
        restore_nodes([site])
    assert "never overwrites" in restore_nodes(SITES, expected_status=1)
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=7) as cluster, connect_client(cluster) as client:
        assert read_snapshot(client)[1] == snapshots[1][1]
        cluster.run_command("compare-replicas")


def test_two_restores_of_one_instant_get_different_ids(history, tmp_path):
    config = tmp_path / "cluster.toml"
    run_tideline("restore", "--from", history[0], "--dir", tmp_path / "template")
    config.write_text((tmp_path / "template/cluster.toml").read_text())
    arguments = ["restore", "--from", history[0], "--config", config, "--node=tokyo-1"]
    errors = [run_tideline(*arguments, expected_status=1) for _ in range(2)]
    assert len({re.search(r'set cluster_id = "(.*)"', error)[1] for error in errors}) == 2


def test_second_restore_with_one_id_refuses_the_tokens_and_cursors_of_the_first(history, tmp_path):
    with run_restored_cluster(tmp_path, history[0]) as cluster:
        token = cluster.run_command("put", "tokyo/a", "name", "A", "--print-token", "--timeout=120").strip()
        cluster.run_command("backup", "--to", tmp_path / "first")
        cluster.run_command("cluster", "down", "--force")
        ignored_files = shutil.ignore_patterns("data", "*.sock")
        shutil.copytree(cluster.directory, tmp_path / "files", ignore=ignored_files)
    config = (tmp_path / "files").rename(cluster.directory) / "cluster.toml"
    run_tideline("restore", "--from", history[0], "--config", config, *(f"--node={site}-1" for site in SITES))
    with run_cluster(tmp_path, "--archive", tmp_path / "second", *CLUSTER_OPTIONS) as cluster:
        for arguments in ("get tokyo/a name --local --token", "feed --until=now --from"):
            command = [PROGRAM, *arguments.split(), token, "--dir", cluster.directory, "--timeout=120"]
            process = subprocess.run(command, capture_output=True, text=True)
            assert process.returncode != 0 and "another cluster with the same cluster_id" in process.stderr
        error = cluster.run_command("backup", "--to", tmp_path / "first", expected_status=1)
        assert "another cluster with the same id" in error
    arguments = ["restore", "--from", tmp_path / "second", "--at", token, "--dir", tmp_path / "third"]
    assert "another cluster with the same cluster_id" in run_tideline(*arguments, expected_status=1)


@pytest.mark.parametrize("shard_count", [10, 7])
def test_refuses_the_id_of_any_earlier_cluster_with_the_data(history, tmp_path, shard_count):
    with run_restored_cluster(tmp_path, history[0], shard_count=shard_count) as cluster:
        cluster.run_command("backup", "--to", tmp_path / "second")
        config_text = (cluster.directory / "cluster.toml").read_text()
    first_id = read_status(history[0])["cluster_id"]
    config = tmp_path / "cluster.toml"
    config.write_text(re.sub(r"cluster_id = .*", f'cluster_id = "{first_id}"', config_text))
    nodes = [f"--node={site}-1" for site in SITES]
    arguments = ["restore", "--from", tmp_path / "second", "--config", config, *nodes]
    assert "is that of an earlier cluster" in run_tideline(*arguments, expected_status=1)


def test_restores_from_an_older_base_if_a_table_is_damaged(history, tmp_path):
    url = shutil.copytree(history[0], tmp_path / "archive")
    newest_table = max((url / "table").iterdir(), key=lambda path: path.stat().st_mtime_ns)
    newest_table.write_bytes(newest_table.read_bytes()[::-1])
    with run_restored_cluster(tmp_path, url) as cluster, connect_client(cluster) as client:
        assert read_snapshot(client)[1] == history[1][2][1]
    newest_table.unlink()
    assert newest_table.name in run_tideline("archive", "status", url, "--max-age=1h", expected_status=1)
    report = run_tideline("archive", "verify", url, expected_status=1)
    (url / re.search(r'"(base/.*)" needs a damaged or missing table', report)[1]).unlink()
    run_tideline("archive", "verify", url)


def test_status_checks_the_age(history):
    run_tideline("archive", "status", history[0], "--max-age=1h")
    assert "older than 1ms" in run_tideline(
        "archive", "status", history[0], "--max-age=1ms", expected_status=1
    )


def test_verifies_deeply_and_prunes(history, tmp_path):
    url = shutil.copytree(history[0], tmp_path / "archive")
    assert "bases compared with a replay: 10\n" in run_tideline("archive", "verify", "--deep", url)
    assert "deleted: 0\n" in run_tideline("archive", "prune", url, "--keep", "1h")
    run_tideline("archive", "prune", url, "--keep", "0s")
    run_tideline("archive", "verify", url)
    assert len(read_status(url)["backups"]) == 1
    assert not is_restorable(url, history[1][1][0])
    with run_restored_cluster(tmp_path, url) as cluster, connect_client(cluster) as client:
        assert read_snapshot(client)[1] == history[1][2][1]


def test_verifies_an_archive_whose_prune_has_deleted_logs_before_their_bases(history, tmp_path):
    url = shutil.copytree(history[0], tmp_path / "archive")
    run_tideline("archive", "prune", url, "--keep=1ms")
    assert len(list(url.glob("base/*/*"))) < len(list(history[0].glob("base/*/*")))
    shutil.copytree(history[0] / "base", url / "base", dirs_exist_ok=True)
    run_tideline("archive", "verify", url)
    # A base that still has its log makes instants restorable.
    shutil.copytree(history[0] / "log", url / "log", dirs_exist_ok=True)
    min(url.glob("base/0003/*")).write_bytes(b"damaged")
    assert "base/0003/" in run_tideline("archive", "verify", url, expected_status=1)


def overwrite_logs(cluster):
    """Write until no node has an epoch from before the call. A slow node and its peers keep theirs longer."""
    segments = list(cluster.directory.glob("data/*/data/log/*.log"))
    assert segments
    with connect_client(cluster) as client:

        def write_documents():
            for site in SITES:
                client.execute(Transaction().put(f"{site}/a", "file", os.urandom(50_000))).require_commit()
            has_catch_up_files = any(cluster.directory.glob("data/*/data/log/*.epochs"))
            return not has_catch_up_files and not any(path.exists() for path in segments)

        send_payments(client, range(200))
        wait_until(write_documents, timeout=600)


def test_reports_a_gap_after_the_nodes_have_truncated_their_logs(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, "--log-retention", "1MiB", *CLUSTER_OPTIONS) as cluster:
        cluster.run_command("backup", "--to", url)
        # A restart makes the nodes forget that the backup has read their logs.
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        overwrite_logs(cluster)
        cluster.run_command("backup", "--to", url)
        rows = sorted(cluster.run_command("export").splitlines()[:-1])
    assert len(read_status(url)["restorable"]) == 2
    gap_start = re.search(r"^gap +(\S+)", run_tideline("archive", "status", url), re.MULTILINE)[1]
    error = run_tideline(
        "restore", "--from", url, "--at", gap_start, "--dir", tmp_path / "new", expected_status=1
    )
    assert "lacks the epochs" in error
    run_tideline("archive", "verify", "--deep", url)
    with run_restored_cluster(tmp_path, url) as cluster:
        assert sorted(cluster.run_command("export").splitlines()[:-1]) == rows


def test_does_not_start_at_an_isolated_replica_that_is_behind_the_logs_of_the_others(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, "--log-retention", "1MiB", *CLUSTER_OPTIONS, shard_count=1) as cluster:
        cluster.run_command("cluster", "fault", "isolate", "oregon")
        with connect_client(cluster) as client:
            for number in range(100):
                client.execute(Transaction().put("a", str(number), os.urandom(60_000))).require_commit()
            rows = read_snapshot(client)[1]
        cluster.run_command("backup", "--to", url, "--timeout=20s")
    with run_restored_cluster(tmp_path, url, shard_count=1) as cluster, connect_client(cluster) as client:
        assert read_snapshot(client)[1] == rows


def test_replaces_a_base_from_an_isolated_replica_whose_following_epochs_are_gone(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, "--log-retention", "1MiB", *CLUSTER_OPTIONS, shard_count=1) as cluster:
        # Its base is from Oregon, whose replica the next backup therefore prefers.
        cluster.run_command("backup", "--to", url)
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        cluster.run_command("cluster", "fault", "isolate", "oregon")
        with connect_client(cluster) as client:
            for _ in range(100):
                client.execute(Transaction().put("a", "file", os.urandom(60_000))).require_commit()
            rows = read_snapshot(client)[1]
        cluster.run_command("backup", "--to", url)
    assert len(read_status(url)["restorable"]) == 2
    check_restored_rows(tmp_path, url, rows, shard_count=1)


def test_writes_a_base_only_after_its_tables_and_replaces_incomplete_ones(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=1) as cluster:
        cluster.run_command("put", "a", "name", "Alice")
        url.mkdir()
        (url / "table").symlink_to("missing")
        cluster.run_command("backup", "--to", url, expected_status=1)
        assert not (url / "base").exists()
        (url / "table").unlink()
        cluster.run_command("backup", "--to", url)
        first_table, second_table = (url / "table").iterdir()
        first_table.unlink()
        second_table.write_bytes(second_table.read_bytes()[:-1])
        cluster.run_command("backup", "--to", url)
        run_tideline("archive", "verify", url)
        cluster.run_command("cluster", "down", "--force")
        assert "no replica serves" in cluster.run_command(
            "backup", "--to", url, "--timeout=1s", expected_status=1
        )


def test_refuses_a_cluster_that_was_created_again_with_the_same_id(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS) as cluster:
        cluster.run_command("backup", "--to", url)
        objects = sorted(url.rglob("*"))
        cluster.run_command("cluster", "down", "--force")
        shutil.rmtree(cluster.directory / "data")
        run_tideline(
            "init", "--config", cluster.directory / "cluster.toml", *(f"--node={site}-1" for site in SITES)
        )
        cluster.run_command("cluster", "up")
        assert "needs a new archive" in cluster.run_command("backup", "--to", url, expected_status=1)
    assert sorted(url.rglob("*")) == objects


def test_backs_up_and_restores_with_tls(tmp_path):
    with run_cluster(tmp_path, "--tls", *CLUSTER_OPTIONS) as cluster:
        cluster.run_command("put", "tokyo/a", "name", "Alice")
        cluster.run_command("backup", "--to", tmp_path / "archive")
    with run_restored_cluster(tmp_path, tmp_path / "archive", "--tls") as cluster:
        assert "Alice" in cluster.run_command("get", "tokyo/a", "name")
