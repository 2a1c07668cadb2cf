"""Controls a local cluster through the tideline program."""

import os
import re
import shutil
import subprocess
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
