"""Mutual TLS with the certificates of a real cluster."""

import subprocess

import pytest
from local_cluster import BUILD_DIRECTORY, run_cluster
from operations import DEPOSIT


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--tls", "--round-trip-scale", "0.2") as cluster:
        yield cluster


def make_tls_options(cluster, ca_file="ca.crt", server_name=""):
    names = (ca_file, "client-client.crt", "client-client.key")
    return [*(str(cluster.directory / "tls" / name) for name in names), server_name]


def test_client_certificate_is_accepted(client, cluster):
    client.connect(*cluster.endpoints, tls=make_tls_options(cluster))
    client.commit(DEPOSIT)


def test_node_with_another_name_gets_no_send(client, cluster):
    client.connect(
        *cluster.endpoints, tls=make_tls_options(cluster, server_name="other.test"), timeout_ms=1000
    )
    assert client.execute(DEPOSIT).outcome == "aborted"


def test_node_of_another_authority_gets_no_send(client, cluster, tmp_path):
    command = [BUILD_DIRECTORY / "tideline", "certificates", "--tls-dir", tmp_path, "--client", "other"]
    subprocess.run(command, check=True)
    client.connect(*cluster.endpoints, tls=make_tls_options(cluster, tmp_path / "ca.crt"), timeout_ms=1000)
    assert client.execute(DEPOSIT).outcome == "aborted"


def test_empty_authority_file_is_an_error(client, cluster, tmp_path):
    (tmp_path / "empty.crt").touch()
    result = client.try_connect(*cluster.endpoints, tls=make_tls_options(cluster, tmp_path / "empty.crt"))
    assert result.outcome == "error" and "empty.crt" in result.message
