"""Drives a local five-site cluster through the commands of docs/operations/local-cluster.md."""

import http.client
import subprocess
import tomllib
from contextlib import closing
from pathlib import Path

import grpc

from client import PROGRESS_TIMEOUT_SECONDS, Client, load_credentials


class LocalCluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program, self.directory = program, directory
        self.nodes: dict[str, dict[str, str]] = {}
        self.tls_directory = directory / "tls"

    def start(self, flags: list[str]) -> None:
        self.run_command("cluster", "up", *flags)
        config = tomllib.loads((self.directory / "cluster.toml").read_text())
        self.nodes = {node["name"]: node for node in config["nodes"]}

    def load_credentials(self, certificate_name: str) -> grpc.ChannelCredentials:
        return load_credentials(self.tls_directory, self.tls_directory / certificate_name)

    def create_client(self) -> Client:
        addresses = {name: node["client_address"] for name, node in self.nodes.items()}
        credentials = self.load_credentials("client-client") if self.tls_directory.exists() else None
        return Client(addresses, credentials)

    def fetch_metrics(self, node: str) -> str:
        address = self.nodes[node]["metrics_address"]
        with closing(http.client.HTTPConnection(address, timeout=PROGRESS_TIMEOUT_SECONDS)) as connection:
            connection.request("GET", "/metrics")
            return connection.getresponse().read().decode()

    def run_program(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """The result's stdout includes the standard error. Raises if a signal ended the program."""
        process = subprocess.run([str(self.program), *arguments], text=True, stdout=subprocess.PIPE,
                                 stderr=subprocess.STDOUT, timeout=2 * PROGRESS_TIMEOUT_SECONDS)
        if process.returncode < 0:
            process.check_returncode()
        return process

    def run_command(self, *arguments: str, expected_status: int = 0) -> str:
        process = self.run_program(*arguments, "--dir", str(self.directory))
        if process.returncode != expected_status:
            raise RuntimeError(f"tideline {' '.join(arguments)}: exit status {process.returncode}, "
                               f"expected {expected_status}:\n{process.stdout}")
        return process.stdout

    def inject_fault(self, *arguments: str) -> None:
        self.run_command("cluster", "fault", *arguments)

    def wait_until_healthy(self) -> None:
        self.run_command("status", "--wait", f"{PROGRESS_TIMEOUT_SECONDS}s")
