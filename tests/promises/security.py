"""Checks the TLS roles of docs/operations.md, and that the metrics expose no keys."""

import http.client
import subprocess
from collections.abc import Iterator

import grpc

from client import CHANNEL_OPTIONS, PROGRESS_TIMEOUT_SECONDS, load_credentials
from limits import compare_values, get_call_status
from local_cluster import LocalCluster
from stubs import api, services


def check_certificates(cluster: LocalCluster) -> Iterator[str]:
    foreign_directory = cluster.directory / "foreign-tls"
    subprocess.run([str(cluster.program), "certificates", "--config", str(cluster.directory / "cluster.toml"),
                    "--tls-dir", str(foreign_directory)], check=True, stdout=subprocess.DEVNULL)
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
        with (grpc.secure_channel(address, credentials, CHANNEL_OPTIONS) if credentials
              else grpc.insecure_channel(address, CHANNEL_OPTIONS)) as channel:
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
        yield from compare_values(f"{name} exports tideline_is_serving", b"tideline_is_serving" in text, True)
        yield from compare_values(f"partitions in the metrics of {name}",
                                  [partition for partition in partitions if partition in text], [])
