"""Checks what docs/operations/security.md promises of certificates and metrics."""

import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from client import PROGRESS_TIMEOUT_SECONDS, iterate_attempts, load_credentials, open_channel
from commands import read_files
from limits import compare_values, get_call_status
from local_cluster import LocalCluster
from recovery import OBSERVATION_SECONDS, list_nodes_in_state, wait_for_status
from stubs import api, services

METRIC_NAMES = """is_serving shard_has_leader peer_is_connected shard_stalled_seconds replication_lag_seconds
    replica_is_recovering elections_total rollbacks_total refusals_total provisional_latency_seconds
    final_latency_seconds disk_available_bytes""".split()


def expires_within(certificate: Path, day_count: int) -> bool:
    command = ["openssl", "x509", "-noout", "-in", str(certificate), "-checkend", str(day_count * 86_400)]
    return "will expire" in subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout


def set_validity(certificate: Path, day_count: int) -> None:
    """Signs `certificate` again with the authority beside it. A `day_count` of -1 makes it expired."""
    command = ["openssl", "x509", "-copy_extensions", "copy"]
    request = subprocess.check_output(
        [*command, "-x509toreq", "-in", str(certificate), "-key", str(certificate.with_suffix(".key"))])
    subprocess.run([*command, "-req", "-CA", "ca.crt", "-CAkey", "ca.key", "-days", str(day_count), "-out",
                    certificate.name], input=request, cwd=certificate.parent, capture_output=True, check=True)


def check_validity_periods(cluster: LocalCluster) -> Iterator[str]:
    cluster.run_program("certificates", "--tls-dir", str(cluster.tls_directory), "--client", "checkout",
                        "--days", "90").check_returncode()
    for name, day_count in {"client-checkout": 90, "client-client": 825, "ca": 3650}.items():
        results = [expires_within(cluster.tls_directory / f"{name}.crt", day_count + offset)
                   for offset in (-1, 1)]
        yield from compare_values(f"{name} expires after {day_count} days", results, [False, True])


def check_server_name(cluster: LocalCluster) -> Iterator[str]:
    """A node's certificate names the host of its client_address, and no other."""
    address = next(iter(cluster.nodes.values()))["client_address"]
    for host, expected_status in {address.rpartition(":")[0]: "OK", "other.invalid": "UNAVAILABLE"}.items():
        with open_channel(address, cluster.load_credentials("client-client"), host) as channel:
            status = get_call_status(lambda: services.TidelineStub(channel).Describe(
                api.DescribeRequest(), timeout=PROGRESS_TIMEOUT_SECONDS))
        yield from compare_values(f"a connection to the host {host}", status, expected_status)


def check_certificate_renewal(cluster: LocalCluster) -> Iterator[str]:
    """No peer accepts a node whose certificate has expired, until it is renewed as documented."""
    node, *other_nodes = cluster.nodes
    certificate = cluster.tls_directory / f"node-{node}.crt"
    cluster.inject_fault("kill", node)
    set_validity(certificate, -1)
    cluster.inject_fault("start", node)
    time.sleep(OBSERVATION_SECONDS)
    status = wait_for_status(cluster, "the other nodes serve",
                             lambda status: set(other_nodes) <= set(list_nodes_in_state(status, "serving")))
    yield from compare_values("serving nodes", list_nodes_in_state(status, "serving"), other_nodes)
    for _ in iterate_attempts(f"no link to {node}"):
        output = cluster.run_command("status", expected_status=1)
        if output.count(f"has no link to {node}") == len(other_nodes):
            break
    for suffix in (".crt", ".key"):
        certificate.with_suffix(suffix).unlink()
    config_file = cluster.directory / "cluster.toml"
    cluster.run_program("certificates", "--config", str(config_file)).check_returncode()
    for action in ("kill", "start"):
        cluster.inject_fault(action, node)
    cluster.wait_until_healthy()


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
    for name, day_count in {"signed-again": 1, "expired": -1}.items():
        cluster.run_program("certificates", "--tls-dir", str(cluster.tls_directory), "--admin", name)
        set_validity(cluster.tls_directory / f"admin-{name}.crt", day_count)
    node = next(iter(cluster.nodes.values()))
    # The credentials, and the expected statuses of the services Tideline and Admin.
    cases = {
        "admin certificate": (cluster.load_credentials("admin-admin"), "OK", "OK"),
        "client certificate": (cluster.load_credentials("client-client"), "OK", "PERMISSION_DENIED"),
        "node certificate": (cluster.load_credentials(f"node-{node['name']}"), "PERMISSION_DENIED",
                             "PERMISSION_DENIED"),
        "certificate that was signed again": (cluster.load_credentials("admin-signed-again"), "OK", "OK"),
        "expired certificate": (cluster.load_credentials("admin-expired"), "UNAVAILABLE", "UNAVAILABLE"),
        "no certificate": (load_credentials(cluster.tls_directory, None), "UNAVAILABLE", "UNAVAILABLE"),
        "certificate of another CA": (foreign_credentials, "UNAVAILABLE", "UNAVAILABLE"),
        "plaintext": (None, "UNAVAILABLE", "UNAVAILABLE"),
    }
    address = node["client_address"]
    for name, (credentials, data_status, admin_status) in cases.items():
        with open_channel(address, credentials) as channel:
            admin = services.AdminStub(channel)
            calls = [(services.TidelineStub(channel).Execute, api.Transaction(), data_status),
                     (admin.GetStatus, api.GetStatusRequest(), admin_status),
                     (admin.RequestDigest, api.RequestDigestRequest(), admin_status),
                     (admin.RequestFlush, api.RequestFlushRequest(), admin_status),
                     (admin.MoveLeader, api.MoveLeaderRequest(node_name=node["name"]), admin_status)]
            for method, request, expected_status in calls:
                status = get_call_status(lambda: method(request, timeout=PROGRESS_TIMEOUT_SECONDS))
                yield from compare_values(f"{type(request).__name__} with {name}", status, expected_status)


def check_metrics(cluster: LocalCluster, partitions: list[bytes]) -> Iterator[str]:
    for name in cluster.nodes:
        text = cluster.fetch_metrics(name).encode()
        missing_names = [metric for metric in METRIC_NAMES
                         if f"# HELP tideline_{metric} ".encode() not in text]
        yield from compare_values(f"metrics that {name} lacks", missing_names, [])
        yield from compare_values(f"partitions in the metrics of {name}",
                                  [partition for partition in partitions if partition in text], [])


CERTIFICATE_CHECKS = [check_certificates, check_validity_periods, check_server_name]
