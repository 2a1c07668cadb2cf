"""Commands do not use a node of another cluster."""

import re
import subprocess

from local_cluster import BUILD_DIRECTORY, run_cluster

from tideline import Transaction


def run_program(*arguments):
    return subprocess.run([BUILD_DIRECTORY / "tideline", *arguments], capture_output=True, text=True)


def test_write_is_not_sent_to_cluster_with_other_id(cluster, client, tmp_path):
    [config_file] = cluster.directory.glob("*.toml")
    other_file = tmp_path / "other.toml"
    other_file.write_text(re.sub(r'cluster_id = ".*"', 'cluster_id = "other"', config_file.read_text()))
    process = run_program("add", "tokyo/bob", "balance", "1", "--config", other_file, "--timeout", "3")
    assert process.returncode != 0
    assert client.execute(Transaction().get("tokyo/bob", "balance")).require_commit().values == {0: None}


def test_status_of_endpoints_does_not_merge_clusters(cluster, tmp_path):
    with run_cluster(tmp_path) as other_cluster:
        endpoints = ",".join([*cluster.endpoints, other_cluster.endpoints[0]])
        process = run_program("status", "--endpoint", endpoints)
    assert process.returncode != 0 and "answers there" in process.stdout + process.stderr
