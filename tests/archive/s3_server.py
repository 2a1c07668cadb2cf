"""Runs SeaweedFS as an S3 server on loopback."""

import json
import shutil
import socket
import subprocess
from contextlib import ExitStack

from archive_support import wait_until
from local_cluster import BUILD_DIRECTORY

ACCESS_KEY = "test-access-key"
SECRET_KEY = "test/secret+key"
PORT_FLAGS = [
    f"{service}.port{suffix}" for service in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")
]


def install_program():
    """Return the path of `weed`, or None if it is absent and micromamba is not there to install it."""
    prefix = BUILD_DIRECTORY / "seaweedfs"
    program = shutil.which("weed") or shutil.which(prefix / "bin/weed")
    if program or not shutil.which("micromamba"):
        return program
    subprocess.run(
        ["micromamba", "create", "-qy", "-p", prefix, "-c", "conda-forge", "seaweedfs=4.18"], check=True
    )
    return prefix / "bin/weed"


def find_free_ports(count):
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in sockets]


class S3Server:
    def __init__(self, program, directory):
        self.program = program
        self.directory = directory
        self.ports = dict(zip(PORT_FLAGS, find_free_ports(len(PORT_FLAGS))))
        self.endpoint = f"http://127.0.0.1:{self.ports['s3.port']}"
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))

    def start_server(self):
        flags = [
            *(
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-dir=.",
                "-s3",
                "-s3.config=s3.json",
            ),
            *(
                "-s3.port.iceberg=0",
                "-s3.iam=false",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
            ),
            *("-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0"),
            "-master.electionTimeout=1s",
            *(f"-{flag}={port}" for flag, port in self.ports.items()),
        ]
        with open(self.directory / "log", "a") as log:
            self.process = subprocess.Popen(
                [self.program, "server", *flags], cwd=self.directory, stdout=log, stderr=log
            )
        wait_until(self.is_listening)

    def is_listening(self):
        assert self.process.poll() is None, (self.directory / "log").read_text()
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.ports["s3.port"])) == 0

    def create_bucket(self, name):
        master = f"-master=127.0.0.1:{self.ports['master.port']}.{self.ports['master.port.grpc']}"
        command = f"s3.bucket.create -name {name}\n"
        subprocess.run(
            [self.program, "shell", master], input=command, text=True, cwd=self.directory, check=True
        )

    def kill_server(self):
        self.process.kill()
        self.process.wait()
