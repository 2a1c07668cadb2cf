"""Controls a local cluster through the tideline program."""

import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("TIDELINE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build"))


@dataclass
class LocalCluster:
    directory: Path
    # Virginia's node is first.
    endpoints: list[str]

    def run_command(self, *arguments: str, expected_status: int = 0) -> str:
        """Run tideline with --dir, and return its standard output and standard error."""
        command = [str(BUILD_DIRECTORY / "tideline"), *arguments, "--dir", str(self.directory)]
        process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert process.returncode == expected_status, process.stdout
        return process.stdout

    def set_grant(self, read_prefixes: list[str], write_prefixes: list[str]) -> None:
        """Limit the certificate "client" to these prefixes, and wait until every node has reloaded."""
        path = self.directory / "cluster.toml"
        text = path.read_text().partition("\n[[clients]]")[0]
        for name, read, write in (("admin", [""], [""]), ("client", read_prefixes, write_prefixes)):
            text += f'\n[[clients]]\nname = "{name}"\nread = {read}\nwrite = {write}\n'
        path.write_text(text)
        deadline = time.monotonic() + 120
        for pid_path in self.directory.rglob("*-1.pid"):
            [log_path] = self.directory.rglob(pid_path.stem + ".log")
            reload_count = log_path.read_text().count("access reloaded")
            os.kill(int(pid_path.read_text().split()[0]), signal.SIGHUP)
            while log_path.read_text().count("access reloaded") == reload_count:
                assert time.monotonic() < deadline, f"{pid_path.stem} has not reloaded"
                time.sleep(0.01)


@contextmanager
def run_cluster(directory: Path, *options: str) -> Iterator[LocalCluster]:
    cluster = LocalCluster(directory / "cluster", [])
    try:
        output = cluster.run_command("cluster", "up", "--shards", "10", "--workers", "1", *options)
        cluster.endpoints = re.findall(r"^ +\S+ +(\S+:\d+)", output, re.MULTILINE)
        yield cluster
    finally:
        cluster.run_command("cluster", "down", "--force")
        shutil.rmtree(cluster.directory)
