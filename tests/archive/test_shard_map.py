"""An archive records how the nodes map partitions to shards, also if the cluster file says otherwise."""

import re
import shutil
import subprocess

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    SITES,
    check_restored_rows,
    run_cluster,
    run_process,
    run_tideline,
    take_snapshot,
    wait_until,
)

SHARD_COUNT = 5


def rename_prefix(config_text):
    assert config_text.count('"tokyo/"') == 1
    return config_text.replace('"tokyo/"', '"osaka/"')


def compute_crc64(content):
    checksum = 2**64 - 1
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0xC96C5795D7870F42 if checksum & 1 else 0)
    return checksum ^ 2**64 - 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("map"), *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        cluster.rows = take_snapshot(cluster, range(50))[1]
        yield cluster


@pytest.mark.parametrize("command", ["backup", "archiver"])
def test_an_archive_that_is_created_during_an_outage_gets_the_stored_map(cluster, tmp_path, command):
    url, config = tmp_path / "archive", cluster.directory / "outdated.toml"
    config.write_text(rename_prefix((cluster.directory / "cluster.toml").read_text()))
    cluster.run_command("cluster", "fault", "kill", "all")
    options = ["--timeout=1h"] if command == "backup" else ["--spool", tmp_path / "spool", "--no-feed"]
    arguments = [PROGRAM, command, "--config", config, "--to", url, *options]
    with run_process(*arguments, stderr=subprocess.PIPE, text=True) as writer:
        assert any("waiting for up to" in line or "event=archiving" in line for line in writer.stderr)
        cluster.run_command("cluster", "up")
        wait_until(lambda: writer.poll() or (url / "log").exists())
        assert not writer.poll()
    cluster.run_command("backup", "--to", url)
    assert b"tokyo/" in (url / "cluster").read_bytes()


def test_a_node_reads_only_its_own_shards_after_a_split(tmp_path):
    """The others may have data that its site is not permitted to store."""
    url, config = tmp_path / "archive", tmp_path / "cluster/cluster.toml"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        take_snapshot(cluster, range(50))
        cluster.run_command("split-shard", "0", "--timeout=120s")
        rows = take_snapshot(cluster, range(50, 100))[1]
        cluster.run_command("backup", "--to", url)
    run_tideline("restore", "--from", url, "--dir", config.parent)
    shutil.rmtree(config.parent / "data")
    error = run_tideline("restore", "--from", url, "--config", config, "--node=tokyo-1", expected_status=1)
    pattern = re.compile('cluster_id = ".*"')
    config.write_text(pattern.sub(pattern.search(error)[0], config.read_text()))
    for site in SITES:
        partial_url = shutil.copytree(url, tmp_path / site)
        if site == "virginia":
            # Its node has no copy of Tokyo's shard.
            for path in partial_url.glob("log/0003/*/*"):
                path.write_bytes(bytes(path.stat().st_size))
        run_tideline("restore", "--from", partial_url, "--config", config, f"--node={site}-1")
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        assert take_snapshot(cluster, [])[1] == rows
        cluster.run_command("compare-replicas")


def test_a_restore_refuses_to_keep_the_tables_of_a_wrong_map(cluster, tmp_path):
    url = tmp_path / "archive"
    cluster.run_command("backup", "--to", url)
    content = (url / "cluster").read_bytes()[:-8].replace(b"tokyo/", b"osaka/")
    (url / "cluster").write_bytes(content + compute_crc64(content).to_bytes(8, "little"))
    template = tmp_path / "template"
    run_tideline("restore", "--from", url, "--dir", template)
    shutil.rmtree(template / "data")
    config = template / "cluster.toml"
    config.write_text(rename_prefix(config.read_text()))
    nodes = [f"--node={site}-1" for site in SITES]
    error = run_tideline("restore", "--from", url, "--config", config, *nodes, expected_status=1)
    assert "restore with another shard count" in error
    check_restored_rows(tmp_path, url, cluster.rows, shard_count=SHARD_COUNT + 1)
