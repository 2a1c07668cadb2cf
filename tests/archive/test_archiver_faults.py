"""An archiver either makes confirmed transactions restorable, or says that it has not."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    SITES,
    check_restored_rows,
    connect_client,
    count_spooled_shards,
    find_free_ports,
    is_restorable,
    read_snapshot,
    read_status,
    run_archiver,
    run_cluster,
    run_process,
    run_tideline,
    send_payments,
    stop_archiver,
    take_snapshot,
    wait_until,
)

from tideline import FeedOptions

SHARD_COUNT = 5


@pytest.fixture
def url(tmp_path):
    return tmp_path / "archive"


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        yield cluster


def test_uploads_the_spool_of_a_child_although_no_node_answers(cluster, url, tmp_path):
    cluster.run_command("split-shard", "0", "--timeout=120s")
    with run_archiver(cluster, url) as archiver:
        wait_until(lambda: len(list(url.glob("base/*/*"))) == SHARD_COUNT + 1)
        url.rename(tmp_path / "volume")
        token, rows = take_snapshot(cluster, range(50))
        wait_until(lambda: count_spooled_shards(archiver.spool, token) == SHARD_COUNT + 1)
    cluster.run_command("cluster", "down", "--force")
    (tmp_path / "volume").rename(url)
    with run_archiver(cluster, url):
        wait_until(lambda: is_restorable(url, token))
    check_restored_rows(tmp_path / "restored", url, rows, shard_count=SHARD_COUNT)


def test_writes_nothing_to_the_mount_point_of_an_absent_archive(cluster, url, tmp_path):
    def set_mount(name):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / "link").symlink_to(name)
        (tmp_path / "link").replace(url)

    set_mount("volume")
    with run_archiver(cluster, url) as archiver:
        wait_until(lambda: read_status(url)["restorable"])
        # A write that is in progress at the unmount may end in the mount point, and stays in the spool too.
        set_mount("first-mount-point")
        token = take_snapshot(cluster, range(10))[0]
        wait_until(lambda: count_spooled_shards(archiver.spool, token) == SHARD_COUNT)
    set_mount("mount-point")
    with run_archiver(cluster, url) as archiver:
        token = take_snapshot(cluster, range(10, 20))[0]
        wait_until(lambda: count_spooled_shards(archiver.spool, token) == SHARD_COUNT)
        assert not any(url.iterdir()) and "mount its volume" in archiver.read_log()
        set_mount("volume")
        wait_until(lambda: is_restorable(url, token))
    assert len(read_status(url)["restorable"]) == 1


def test_repairs_a_gap_from_the_nodes(cluster, url, tmp_path):
    with run_archiver(cluster, url) as archiver:
        wait_until(lambda: read_status(url)["restorable"])
        stop_archiver(archiver)
    shutil.copytree(url, tmp_path / "earlier-copy")
    with run_archiver(cluster, url) as archiver:
        token, rows = take_snapshot(cluster, range(50))
        wait_until(lambda: is_restorable(url, token))
        url.rename(tmp_path / "lost")
        later_token = take_snapshot(cluster, [])[0]
        (tmp_path / "earlier-copy").rename(url)
        wait_until(lambda: is_restorable(url, later_token))
    assert len(read_status(url)["restorable"]) == 1
    check_restored_rows(tmp_path / "restored", url, rows, "--at", token.hex(), shard_count=SHARD_COUNT)


def test_a_stop_archives_the_child_of_a_split_that_it_has_not_seen(cluster, url, tmp_path):
    # In each round, a poll of the topology may come between the split and the stop.
    for shard in range(4):
        with run_archiver(cluster, url) as archiver, connect_client(cluster) as client:
            wait_until(lambda: read_status(url)["restorable"])
            cluster.run_command("split-shard", str(shard), "--timeout=120s")
            token = max(result.token for result in send_payments(client, range(20 * shard, 20 * shard + 20)))
            stop_archiver(archiver)
        assert is_restorable(url, token)
    check_restored_rows(tmp_path / "restored", url, take_snapshot(cluster, [])[1], shard_count=SHARD_COUNT)


def test_a_stop_fails_if_a_child_has_neither_its_own_base_nor_an_inherited_one(cluster, url):
    cluster.run_command("split-shard", "0", "--timeout=120s")
    # No base of the child can be written below this name, and that of the parent follows the split.
    (url / "base").mkdir(parents=True)
    (url / "base" / f"{SHARD_COUNT:04}").symlink_to("missing")
    with run_archiver(cluster, url) as archiver:
        wait_until(lambda: archiver.read_log().count("base archived") >= SHARD_COUNT)
        stop_archiver(archiver, expected_status=1)
        assert f"shard {SHARD_COUNT} has no base" in archiver.read_log()


def test_a_stop_fails_if_the_cluster_does_not_answer(cluster, url):
    with run_archiver(cluster, url) as archiver:
        wait_until(lambda: read_status(url)["restorable"])
        cluster.run_command("cluster", "down", "--force")
        stop_archiver(archiver, expected_status=1)
        assert "may lack confirmed transactions" in archiver.read_log()


def test_a_move_and_a_split_interrupt_no_consumer(cluster, url):
    with run_archiver(cluster, url) as archiver, connect_client(cluster) as client:
        wait_until(lambda: read_status(url)["restorable"])
        feed = client.read_feed(FeedOptions(cursor=read_snapshot(client)[0]))
        next(feed)
        cluster.run_command("move-replica", "1", "tokyo-1", "frankfurt-1", "--timeout=120s")
        cluster.run_command("split-shard", "--partition", "oregon/payee", "--timeout=120s")
        token = send_payments(client, range(30))[-1].token
        request_ids = []
        while len(request_ids) < 30:
            request_ids += [transaction.request_id for transaction in next(feed).transactions]
        feed.close()
        assert len(set(request_ids)) == 30
        wait_until(lambda: is_restorable(url, token))
        assert archiver.read_log().count("serving the feed") == 1


def test_spools_no_shard_at_a_forbidden_site(cluster, url):
    def list_spooled_files():
        return [*archiver.spool.glob("*/log/0001/*/*"), *archiver.spool.glob("*/position/0001")]

    config = cluster.directory / "cluster.toml"
    with run_archiver(cluster, url, "--no-feed", name="other-archiver"):
        with run_archiver(cluster, url, "--node=tokyo-1") as archiver:
            cluster.run_command("move-replica", "1", "tokyo-1", "frankfurt-1", "--timeout=120s")
            assert list_spooled_files()
            sites = 'name = "oregon"\npermitted_sites = ["virginia", "oregon", "frankfurt", "singapore"]\n'
            config.write_text(config.read_text().replace('name = "oregon"\n', sites))
            cluster.run_command("permit-sites", "--timeout=120s")
            wait_until(lambda: not list_spooled_files())
            token = take_snapshot(cluster, range(10))[0]
            wait_until(lambda: is_restorable(url, token))
            assert not list_spooled_files()
            stop_archiver(archiver)
    assert len(read_status(url)["restorable"]) == 1


def test_refuses_the_spool_of_an_earlier_cluster_that_had_no_archive(url, tmp_path):
    unreachable_url = "s3://bucket/archive"
    environment = os.environ | {
        "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{find_free_ports(1)[0]}",
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=1) as cluster:
        with run_archiver(cluster, unreachable_url, "--no-feed", env=environment) as archiver:
            wait_until(lambda: count_spooled_shards(archiver.spool, bytes(8)) == 1)
        cluster.run_command("cluster", "down", "--force")
        shutil.rmtree(cluster.directory / "data")
        nodes = [f"--node={site}-1" for site in SITES]
        run_tideline("init", "--config", cluster.directory / "cluster.toml", *nodes)
        cluster.run_command("cluster", "up")
        command = [PROGRAM, "archiver", "--dir", cluster.directory, "--to", url, "--spool", archiver.spool]
        process = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert process.returncode == 1 and "belongs to an earlier cluster" in process.stderr
        assert not list(url.glob("log/*/*/*"))


def test_a_failed_reload_without_a_feed_shows_in_the_status(cluster, url):
    config = cluster.directory / "cluster.toml"
    text = config.read_text()
    with run_archiver(cluster, url, "--no-feed") as archiver:
        config.write_text(text + "[[clients]")
        archiver.send_signal(signal.SIGHUP)
        wait_until(lambda: "access reload failed" in archiver.read_log())
        config.write_text(text)
        command = [PROGRAM, "status", "--dir", cluster.directory]
        problem = f":{archiver.spool} keeps its previous grants"
        wait_until(lambda: problem in subprocess.run(command, capture_output=True, text=True).stdout)
        assert "no archiver serves" in cluster.run_command("feed", "--timeout=1", expected_status=1)
        archiver.send_signal(signal.SIGHUP)
        cluster.run_command("status", "--wait=2m")


def test_timeouts_and_reconnects_survive_a_step_back_of_the_clock(cluster, url, tmp_path):
    shim_path = tmp_path / "clock_step_shim.so"
    source_path = Path(__file__).with_name("clock_step_shim.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    with run_archiver(cluster, url, env=os.environ | {"LD_PRELOAD": str(shim_path)}) as archiver:
        wait_until(lambda: read_status(url)["restorable"])
        cluster.run_command("cluster", "fault", "kill", "all")
        wait_until(lambda: "no replica serves the log" in archiver.read_log())
        cluster.run_command("cluster", "up")
        token = take_snapshot(cluster, range(10))[0]
        wait_until(lambda: is_restorable(url, token))
        cluster.run_command("cluster", "fault", "pause", "oregon-1")
        later_token = cluster.run_command("put", "virginia/a", "name", "x", "--print-token", "--timeout=120")
        wait_until(lambda: is_restorable(url, bytes.fromhex(later_token)))


def test_a_backup_that_starts_during_an_outage_follows_the_stored_topology(cluster, url, tmp_path):
    cluster.run_command("split-shard", "0", "--timeout=120s")
    rows = take_snapshot(cluster, range(50))[1]
    cluster.run_command("cluster", "fault", "kill", "all")
    command = [PROGRAM, "backup", "--dir", cluster.directory, "--to", url, "--timeout=1h"]
    with run_process(*command, stderr=subprocess.PIPE, text=True) as backup:
        assert any("waiting for up to" in line for line in backup.stderr)
        cluster.run_command("cluster", "up")
        assert backup.wait(120) == 0
        assert "starting again" not in backup.stderr.read()
    check_restored_rows(tmp_path / "restored", url, rows, shard_count=SHARD_COUNT)


def test_works_in_a_cluster_that_requires_a_site_prefix(cluster, url):
    config = cluster.directory / "cluster.toml"
    cluster.run_command("cluster", "down")
    config.write_text("require_site_prefix = true\n" + config.read_text())
    cluster.run_command("cluster", "up")
    cluster.run_command("backup", "--to", url)
    with run_archiver(cluster, url) as archiver:
        cluster.run_command("feed", "--from=now", "--until=now", "--timeout=120")
        token = take_snapshot(cluster, range(10))[0]
        stop_archiver(archiver)
    assert is_restorable(url, token)


def test_a_reload_replaces_the_addresses_of_the_nodes(cluster, url, tmp_path):
    text, config = (cluster.directory / "cluster.toml").read_text(), cluster.directory / "archiver.toml"
    outdated_text = text
    for endpoint, port in zip(cluster.endpoints, find_free_ports(len(cluster.endpoints))):
        outdated_text = outdated_text.replace(endpoint, f"127.0.0.1:{port}")
    config.write_text(outdated_text)
    command = [PROGRAM, "archiver", "--config", config, "--to", url, "--spool", tmp_path, "--no-feed"]
    with run_process(*command, "--log-interval=300ms", stderr=subprocess.PIPE, text=True) as archiver:
        assert any("event=archiving" in line for line in archiver.stderr)
        config.write_text(text)
        archiver.send_signal(signal.SIGHUP)
        wait_until(lambda: read_status(url)["restorable"])


def test_a_returning_archiver_uploads_no_pruned_epoch(cluster, url, tmp_path):
    def list_logs(directory):
        return {path.relative_to(directory) for path in directory.glob("log/*/*/*")}

    with run_archiver(cluster, url) as archiver:
        wait_until(lambda: read_status(url)["restorable"])
        url.rename(tmp_path / "volume")
        token = take_snapshot(cluster, range(10))[0]
        wait_until(lambda: count_spooled_shards(archiver.spool, token) == SHARD_COUNT)
    (tmp_path / "volume").rename(url)
    for number in range(10, 13):
        take_snapshot(cluster, [number])
        cluster.run_command("backup", "--to", url)
    run_tideline("archive", "prune", url, "--keep=1ms")
    spooled_logs = list_logs(archiver.spool / "tideline-spool")
    with run_archiver(cluster, url, "--keep=1000h") as archiver:
        stop_archiver(archiver)
    assert not spooled_logs & list_logs(url)


def test_a_reload_replaces_the_certificates_of_an_archiver(url, tmp_path):
    with run_cluster(tmp_path, "--tls", *CLUSTER_OPTIONS, shard_count=1) as cluster:
        with run_archiver(cluster, url, "--no-feed") as archiver:
            wait_until(lambda: read_status(url)["restorable"])
            cluster.run_command("cluster", "down")
            new_directory = tmp_path / "new-tls"
            config = cluster.directory / "cluster.toml"
            run_tideline("certificates", "--config", config, "--tls-dir", new_directory)
            shutil.copytree(new_directory, cluster.directory / "tls", dirs_exist_ok=True)
            cluster.run_command("cluster", "up")
            archiver.send_signal(signal.SIGHUP)
            token = cluster.run_command("put", "a", "name", "Alice", "--print-token", "--timeout=120")
            wait_until(lambda: is_restorable(url, bytes.fromhex(token)))


def find_objects_with_value(url, value):
    try:
        return [path for path in url.rglob("*") if path.is_file() and value.encode() in path.read_bytes()]
    except FileNotFoundError:
        return find_objects_with_value(url, value)


def test_a_purge_waits_for_the_archiver_of_each_archive(url, tmp_path):
    def count_nodes_with_archives(archive_count):
        paths = cluster.directory.rglob("archived-shards")
        return sum(len(path.read_text().splitlines()) == archive_count for path in paths)

    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=1) as cluster:
        with run_archiver(cluster, tmp_path / "second-archive", "--no-feed", name="second-archiver"):
            with run_archiver(cluster, url):
                wait_until(lambda: count_nodes_with_archives(2) == 3)
            cluster.run_command("put", "tokyo/alice", "name", "Alice", "--timeout=120")
            with run_process(PROGRAM, "purge", "--dir", cluster.directory):
                node_logs = list(cluster.directory.rglob("*-1.log"))
                wait_until(lambda: sum("a purge waits" in path.read_text() for path in node_logs) == 3)


def test_an_erasure_waits_for_the_archiver_and_then_leaves_the_archive(url, tmp_path):
    value = os.urandom(24).hex()
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=1) as cluster:
        cluster.run_command("retention", "set", "--results=1s", "--confirm")
        cluster.run_command("put", "tokyo/alice", "card", value, "--timeout=120")
        with run_archiver(cluster, url):
            wait_until(lambda: read_status(url)["restorable"])
            wait_until(lambda: len(list(cluster.directory.rglob("archived-shards"))) == 3)
        assert find_objects_with_value(url, value)
        with run_process(PROGRAM, "erase", "tokyo/alice", "--wait", "--dir", cluster.directory) as erasure:
            node_logs = list(cluster.directory.rglob("*-1.log"))
            wait_until(lambda: sum("a purge waits" in path.read_text() for path in node_logs) == 3)
            with run_archiver(cluster, url) as archiver:
                assert erasure.wait(300) == 0
                stop_archiver(archiver)
        assert len(read_status(url)["restorable"]) == 1
        with run_archiver(cluster, url, "--keep=1s"):
            wait_until(lambda: not find_objects_with_value(url, value))
            wait_until(lambda: len(list(url.glob("base/*/*"))) == 1)
        run_tideline("archive", "verify", url)
