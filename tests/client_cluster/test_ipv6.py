"""Endpoints with an IPv6 address in long form, on a cluster with TLS."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY

from tideline import Client, ClientOptions, TlsOptions, Transaction

PROGRAM = str(BUILD_DIRECTORY / "tideline")
SITES = ("a", "b", "c")


def find_free_ports(port_count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        try:
            sockets = [
                stack.enter_context(socket.create_server(("::1", 0), family=socket.AF_INET6))
                for _ in range(port_count)
            ]
        except OSError as error:
            pytest.skip(f"cannot bind ::1: {error}")
        return [bound_socket.getsockname()[1] for bound_socket in sockets]


@pytest.fixture(scope="module")
def endpoint_and_tls_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[str, Path]]:
    directory = tmp_path_factory.mktemp("ipv6")
    ports = find_free_ports(2 * len(SITES))
    text = 'cluster_id = "ipv6"\nshard_count = 3\ntls_directory = "tls"\n'
    text += '[resources]\nworker_threads = 1\nfrontend_threads = 1\nmemory_budget = "256MiB"\n'
    for site, port, peer_port in zip(SITES, ports[::2], ports[1::2]):
        text += f'[[sites]]\nname = "{site}"\n[[nodes]]\nname = "{site}"\nsite = "{site}"\n'
        text += f'data_directory = "{site}"\nclient_address = "[::1]:{port}"\n'
        text += f'peer_address = "[::1]:{peer_port}"\n'
    (directory / "cluster.toml").write_text(text)
    config = ["--config", str(directory / "cluster.toml")]
    subprocess.run([PROGRAM, "certificates", *config], check=True)
    subprocess.run([PROGRAM, "init", *config, *(f"--node={site}" for site in SITES)], check=True)
    with contextlib.ExitStack() as stack:
        for site in SITES:
            process = stack.enter_context(subprocess.Popen([PROGRAM, "server", *config, "--node", site]))
            stack.callback(process.terminate)
        subprocess.run([PROGRAM, "status", *config, "--wait", "120s"], check=True)
        yield f"[0:0:0:0:0:0:0:0001]:{ports[0]}", directory / "tls"


@pytest.mark.parametrize("command", [["status", "--wait", "30s"], ["put", "p", "i", "1", "--timeout", "30"]])
def test_command_connects(endpoint_and_tls_directory: tuple[str, Path], command: list[str]) -> None:
    endpoint, tls_directory = endpoint_and_tls_directory
    subprocess.run([PROGRAM, *command, "--endpoint", endpoint, "--tls-dir", str(tls_directory)], check=True)


def test_python_library_connects(endpoint_and_tls_directory: tuple[str, Path]) -> None:
    endpoint, directory = endpoint_and_tls_directory
    tls = TlsOptions(directory / "ca.crt", directory / "client-client.crt", directory / "client-client.key")
    with Client([endpoint], ClientOptions(tls=tls, timeout=30)) as client:
        client.execute(Transaction().add("p", "j", 1)).require_commit()
