"""Grants for exports, sums, the feed and backups, reloaded by SIGHUP in real processes."""

import os
import signal

from archive_support import CLUSTER_OPTIONS, run_cluster, run_tideline, wait_until

GRANTS = """
[[clients]]
name = "admin"
read = [""]

[[clients]]
name = "oncall"

[[clients]]
name = "reporting"
read = ["tokyo/"]
"""
PAYMENT = """
operations {kind: PUT partition: "tokyo/shop" item: "balance" integer_value: 1234}
operations {kind: PUT partition: "oregon/alice" item: "balance" integer_value: 987654321}
"""


def reload_processes(cluster, config_text, expected_event):
    """Replace the cluster file, and wait until every node and archiver has logged `expected_event`."""
    (cluster.directory / "cluster.toml").write_text(config_text)
    for pid_file in cluster.directory.rglob("*.pid"):
        if not (pid_file.stem.endswith("-1") or pid_file.stem.startswith("archiver-")):
            continue
        log_file = next(cluster.directory.rglob(f"{pid_file.stem}.log"))
        event_count = log_file.read_text().count(expected_event)
        os.kill(int(pid_file.read_text()), signal.SIGHUP)
        wait_until(lambda: log_file.read_text().count(expected_event) > event_count)


def test_grants_cover_every_way_to_read(tmp_path):
    with run_cluster(tmp_path, "--tls", "--archive", tmp_path / "archive", *CLUSTER_OPTIONS) as cluster:
        tls_directory = cluster.directory / "tls"
        run_tideline("certificates", "--tls-dir", tls_directory, "--client=reporting", "--admin=oncall")
        (tmp_path / "payment.txt").write_text(PAYMENT)
        cluster.run_command("execute", tmp_path / "payment.txt")
        feed = ["feed", "--from=oldest", "--until=now", "--timeout=120"]
        assert "987654321" in cluster.run_command(*feed, "--prefix=tokyo/", "--identity=reporting")
        config_text = (cluster.directory / "cluster.toml").read_text()
        reload_processes(cluster, config_text + GRANTS, "access reloaded")
        reload_processes(cluster, config_text + "[[clients]", "access reload failed")

        (cluster.directory / "cluster.toml").write_text(config_text)
        for command in (feed, ["export", "--timeout=120"], ["sum", "balance", "--timeout=120"]):
            output = cluster.run_command(*command, "--identity=reporting", "--prefix=tokyo/")
            assert "1234" in output and "987654321" not in output and "alice" not in output
            error = cluster.run_command(*command, "--identity=reporting", expected_status=1)
            assert '"reporting" has no grant to read all partitions' in error
        for command in (["get", "oregon/alice", "balance"], ["put", "tokyo/shop", "name", "Shop"]):
            error = cluster.run_command(*command, "--identity=reporting", "--timeout=120", expected_status=1)
            assert 'tideline: denied: operation 0: "reporting" has no grant' in error
        assert 'none with the name "client"' in cluster.run_command("sum", "balance", expected_status=1)

        wait_until(lambda: "its reload has failed" in cluster.run_command("status", expected_status=1))
        reload_processes(cluster, config_text + GRANTS, "access reloaded")
        cluster.run_command("status", "--identity=oncall", "--wait=2m")
        backup = ["backup", "--to", tmp_path / "copy", "--identity=oncall", "--timeout=5s"]
        assert "no grant to read all" in cluster.run_command(*backup, expected_status=1)
        assert "no grant to write all" in cluster.run_command("purge", expected_status=1)
        log = "".join(log_file.read_text() for log_file in cluster.directory.rglob("*-1.log"))
        assert 'event="access denied" caller=client-reporting' in log
        assert 'event="admin call" method=Admin/GetStatus caller=admin-oncall' in log
