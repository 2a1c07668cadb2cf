"""Checks the TLS roles of docs/operations.md, and that the metrics are as documented and expose no keys."""

import http.client
from collections.abc import Iterator

from client import PROGRESS_TIMEOUT_SECONDS, load_credentials, open_channel
from commands import read_files
from limits import compare_values, get_call_status
from local_cluster import LocalCluster
from stubs import api, services

METRIC_NAMES = """is_serving shard_has_leader peer_is_connected shard_stalled_seconds replication_lag_seconds
    replica_is_recovering elections_total rollbacks_total refusals_total provisional_latency_seconds
    final_latency_seconds disk_available_bytes""".split()


def check_certificates(cluster: LocalCluster) -> Iterator[str]:
    foreign_directory = cluster.directory / "foreign-tls"
    config_file = cluster.directory / "cluster.toml"
    command = ["certificates", "--config", str(config_file), "--tls-dir", str(foreign_directory)]
    file_sets = []
    for _ in range(2):
        cluster.run_program(*command).check_returncode()
        file_sets.append(read_files(foreign_directory))
    yield from compare_values("`certificates` overwrites no file", file_sets[0] == file_sets[1], True)
    foreign_credentials = load_credentials(cluster.tls_directory, foreign_directory / "admin-admin")
    # The credentials, and the expected statuses of the services Tideline and Admin.
    cases = {
        "admin certificate": (cluster.load_credentials("admin-admin"), "OK", "OK"),
        "client certificate": (cluster.load_credentials("client-client"), "OK", "PERMISSION_DENIED"),
        "no certificate": (load_credentials(cluster.tls_directory, None), "UNAVAILABLE", "UNAVAILABLE"),
        "certificate of another CA": (foreign_credentials, "UNAVAILABLE", "UNAVAILABLE"),
        "plaintext": (None, "UNAVAILABLE", "UNAVAILABLE"),
    }
    node = next(iter(cluster.nodes.values()))
    address = node["client_address"]
    for name, (credentials, data_status, admin_status) in cases.items():
        with open_channel(address, credentials) as channel:
            admin = services.AdminStub(channel)
            calls = [(services.TidelineStub(channel).Execute, api.Transaction(), data_status),
                     (admin.GetStatus, api.GetStatusRequest(), admin_status),
                     (admin.RequestDigest, api.RequestDigestRequest(), admin_status),
                     (admin.MoveLeader, api.MoveLeaderRequest(node_name=node["name"]), admin_status)]
            for method, request, expected_status in calls:
                status = get_call_status(lambda: method(request, timeout=PROGRESS_TIMEOUT_SECONDS))
                yield from compare_values(f"{type(request).__name__} with {name}", status, expected_status)


def check_metrics(cluster: LocalCluster, partitions: list[bytes]) -> Iterator[str]:
    for name, node in cluster.nodes.items():
        connection = http.client.HTTPConnection(node["metrics_address"], timeout=PROGRESS_TIMEOUT_SECONDS)
        connection.request("GET", "/metrics")
        text = connection.getresponse().read()
        connection.close()
        missing_names = [metric for metric in METRIC_NAMES
                         if f"# HELP tideline_{metric} ".encode() not in text]
        yield from compare_values(f"metrics that {name} lacks", missing_names, [])
        yield from compare_values(f"partitions in the metrics of {name}",
                                  [partition for partition in partitions if partition in text], [])
