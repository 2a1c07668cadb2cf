"""A local cluster with TLS and archivers, whose grants and revocations a test can reload."""

import json
import os
import re
import signal
import subprocess
from contextlib import contextmanager

import grpc
from archive_support import CLUSTER_OPTIONS, run_cluster, run_tideline, wait_until

CALL_TIMEOUT = 120
REFLECTION_METHOD = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
# The encoding of ServerReflectionRequest{list_services: ""}.
LIST_SERVICES_REQUEST = b"\x3a\x00"
FULL_GRANT = ([""], [""])


class SecureCluster:
    def __init__(self, cluster):
        self.run_command = cluster.run_command
        self.endpoints = cluster.endpoints
        self.directory = cluster.directory
        self.tls_directory = cluster.directory / "tls"
        self.config_file = cluster.directory / "cluster.toml"
        self.config_text = self.config_file.read_text()

    def create_certificates(self, *names):
        """Create a client and an admin certificate with each name."""
        run_tideline("certificates", "--tls-dir", self.tls_directory, "--client", *names, "--admin", *names)

    def read_log(self, process_name):
        return next(self.directory.rglob(f"{process_name}.log")).read_text()

    def list_processes(self):
        names = [pid_file.stem for pid_file in self.directory.rglob("*.pid")]
        return [name for name in names if name.endswith("-1") or name.startswith("archiver-")]

    def find_feed_address(self, process_name="archiver-virginia"):
        pattern = re.compile(r'event="serving the feed" address=(\S+)')
        wait_until(lambda: pattern.search(self.read_log(process_name)))
        return pattern.findall(self.read_log(process_name))[-1]

    def reload_process(self, process_name, expected_event="access reloaded"):
        event_count = self.read_log(process_name).count(expected_event)
        os.kill(int(next(self.directory.rglob(f"{process_name}.pid")).read_text()), signal.SIGHUP)
        wait_until(lambda: self.read_log(process_name).count(expected_event) > event_count)

    def reload_rules(self, grants, revoked_certificates=()):
        """`grants` maps a name to its read and write prefixes. A certificate is named as ROLE-NAME."""
        serials = [self.read_serial_number(certificate) for certificate in revoked_certificates]
        tables = [
            f'[[clients]]\nname = "{name}"\nread = {json.dumps(read)}\nwrite = {json.dumps(write)}\n'
            for name, (read, write) in grants.items()
        ]
        self.config_file.write_text(
            f"revoked_serials = {json.dumps(serials)}\n{self.config_text}\n{''.join(tables)}"
        )
        for process_name in self.list_processes():
            self.reload_process(process_name)

    def read_serial_number(self, certificate):
        command = ["openssl", "x509", "-noout", "-serial", "-in", self.tls_directory / f"{certificate}.crt"]
        return subprocess.check_output(command, text=True).strip().removeprefix("serial=")

    def open_channel(self, address, certificate, options=()):
        file_names = ["ca.crt", *([f"{certificate}.key", f"{certificate}.crt"] if certificate else [])]
        contents = [(self.tls_directory / name).read_bytes() for name in file_names]
        options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1), *options]
        return grpc.secure_channel(address, grpc.ssl_channel_credentials(*contents), options)


@contextmanager
def run_secure_cluster(directory, *options):
    with run_cluster(directory, "--tls", *CLUSTER_OPTIONS, *options) as cluster:
        yield SecureCluster(cluster)


def start_call(channel, method, requests, **options):
    """Start a call of any kind of method, with serialized messages."""
    return channel.stream_stream(method)(iter(requests), timeout=CALL_TIMEOUT, **options)


def get_first_status(call):
    """Return OK at the first response, and otherwise the status of the call."""
    try:
        next(call, None)
        return grpc.StatusCode.OK
    except grpc.RpcError as error:
        return error.code()
