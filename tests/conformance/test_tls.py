"""Mutual TLS with the certificates of a real cluster."""

import os
import shutil
import subprocess
import time

import grpc
import pytest
from local_cluster import BUILD_DIRECTORY, run_cluster
from operations import DEPOSIT

from tideline.v1 import feed_pb2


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


class Authority:
    """A copy of the certificates of `cluster`, whose nodes have the host 127.0.0.1."""

    def __init__(self, cluster, directory):
        self.directory = directory
        shutil.copytree(cluster.directory / "tls", directory / "tls")

    def get_path(self, name):
        return self.directory / "tls" / name

    def make_server_credentials(self, site, authority_path=None):
        pair = [self.get_path(f"node-{site}-1.{suffix}").read_bytes() for suffix in ("key", "crt")]
        authority = (authority_path or self.get_path("ca.crt")).read_bytes()
        return grpc.ssl_server_credentials([pair], authority, require_client_auth=True)

    def revoke_node(self, site):
        command = ["openssl", "x509", "-noout", "-serial", "-in", self.get_path(f"node-{site}-1.crt")]
        with self.get_path("ca.crt").open("ab") as authority_file:
            authority_file.write(b"revoked_" + subprocess.check_output(command))


@pytest.fixture
def authority(cluster, tmp_path):
    return Authority(cluster, tmp_path)


def make_feed_service(cursor):
    method = grpc.unary_stream_rpc_method_handler(
        lambda request, context: iter([feed_pb2.FeedBatch(cursor=cursor).SerializeToString()])
    )
    return grpc.method_handlers_generic_handler("tideline.v1.Feed", {"ReadFeed": method})


def start_nodes(start_node, authority, *sites):
    return [
        start_node(tls=authority.make_server_credentials(site), services=[make_feed_service(site.encode())])
        for site in sites
    ]


def test_revoked_node_gets_no_send_and_serves_no_feed(client, start_node, authority):
    nodes = start_nodes(start_node, authority, "tokyo", "oregon")
    authority.revoke_node("tokyo")
    client.connect(*nodes, tls=make_tls_options(authority))
    assert client.read_feed().token == b"oregon"
    client.commit(DEPOSIT)
    assert (nodes[0].sends, nodes[0].probe_count) == ([], 0)


def test_running_client_reads_a_revocation_when_it_reconnects(client, start_node, authority):
    nodes = start_nodes(start_node, authority, "tokyo", "oregon")
    client.connect(*nodes, tls=make_tls_options(authority), failover_timeout_ms=120_000)
    client.commit(DEPOSIT)
    authority.revoke_node("tokyo")
    nodes[0].stop_server()
    nodes[0].start_server()
    nodes[1].stop_server()
    call = client.submit(DEPOSIT)
    # A client that trusts the first node reconnects to it in this time.
    time.sleep(1)
    nodes[1].start_server()
    assert call.wait_for_result().outcome == "committed"
    assert [len(node.sends) for node in nodes] == [1, 1]


@pytest.mark.parametrize("defect", ["absent_key", "mismatched_key", "missing_newline"])
def test_running_client_reads_a_revocation_while_its_files_are_unusable(
    client, start_node, authority, defect
):
    [node] = start_nodes(start_node, authority, "tokyo")
    client.connect(node, tls=make_tls_options(authority), failover_timeout_ms=120_000)
    client.commit(DEPOSIT)
    authority_path, key_path = authority.get_path("ca.crt"), authority.get_path("client-client.key")
    original_contents = {path: path.read_bytes() for path in (authority_path, key_path)}
    if defect == "absent_key":
        key_path.unlink()
    elif defect == "mismatched_key":
        shutil.copy(authority.get_path("node-oregon-1.key"), key_path)
    else:
        authority_path.write_bytes(original_contents[authority_path].rstrip())
    authority.revoke_node("tokyo")
    node.stop_server()
    node.start_server()
    call = client.submit(DEPOSIT)
    # A client that ignores the line reconnects in this time.
    time.sleep(1)
    assert len(node.sends) == 1
    for path, content in original_contents.items():
        path.with_suffix(".new").write_bytes(content)
        path.with_suffix(".new").replace(path)
    assert call.wait_for_result().outcome == "committed"


def test_malformed_revocation_is_an_error(client, authority):
    with authority.get_path("ca.crt").open("a") as authority_file:
        authority_file.write('revoked_serials = ["5D1A"]\n')
    result = client.try_connect("127.0.0.1:1", tls=make_tls_options(authority))
    assert result.outcome == "error" and "expected revoked_serial=HEX" in result.message


def test_running_client_opens_no_connection_until_a_malformed_revocation_is_corrected(
    client, start_node, authority
):
    [node] = start_nodes(start_node, authority, "tokyo")
    client.connect(node, tls=make_tls_options(authority), failover_timeout_ms=120_000)
    client.commit(DEPOSIT)
    authority_path = authority.get_path("ca.crt")
    valid_text = authority_path.read_text()
    authority_path.write_text(valid_text + "revoked_serial=5D:1A\n")
    node.stop_server()
    node.start_server()
    call = client.submit(DEPOSIT)
    # A client that ignores the line reconnects in this time.
    time.sleep(1)
    assert len(node.sends) == 1
    authority_path.with_suffix(".new").write_text(valid_text)
    authority_path.with_suffix(".new").replace(authority_path)
    assert call.wait_for_result().outcome == "committed"


@pytest.mark.libraries("java")
def test_request_times_out_while_a_connection_is_being_prepared(client, start_node, authority):
    [node] = start_nodes(start_node, authority, "tokyo")
    node.stop_server()
    client.connect(node, tls=make_tls_options(authority), timeout_ms=2000)
    # Reading a FIFO blocks, which stands for the JVM's slow first use of TLS.
    fifo_path = authority.get_path("fifo")
    os.mkfifo(fifo_path)
    descriptor = os.open(fifo_path, os.O_RDWR)
    fifo_path.replace(authority.get_path("ca.crt"))
    try:
        assert client.submit(DEPOSIT).wait_for_result().outcome == "aborted"
    finally:
        authority.get_path("ca.crt").unlink()
        os.close(descriptor)


def test_running_client_reads_its_renewed_certificate(client, start_node, authority, tmp_path):
    def restart_node(authority_path=None):
        node.stop_server()
        node.tls = authority.make_server_credentials("tokyo", authority_path)
        node.start_server()

    new_directory = tmp_path / "new"
    command = [BUILD_DIRECTORY / "tideline", "certificates", "--tls-dir", new_directory, "--client", "client"]
    subprocess.run(command, check=True)
    [node] = start_nodes(start_node, authority, "tokyo")
    client.connect(node, tls=make_tls_options(authority))
    client.commit(DEPOSIT)
    # Until the key follows, the client keeps the old pair.
    shutil.copy(new_directory / "client-client.crt", authority.directory / "tls")
    restart_node()
    client.commit(DEPOSIT)
    shutil.copy(new_directory / "client-client.key", authority.directory / "tls")
    restart_node(new_directory / "ca.crt")
    client.commit(DEPOSIT)
