"""Shared code of the reproductions of operator procedures."""

import os
from pathlib import Path

import harness
from harness import SetupError, build_fault_shim

CURRENT_PROGRAM = harness.PROGRAM


def get_previous_program(release="496d624"):
    variable = f"TIDELINE_{release.upper()}"
    path = os.environ.get(variable)
    if not path or not Path(path).exists():
        raise SetupError(f"{variable} must be the path of the program of release {release}")
    return str(Path(path).resolve())


def select_program(path):
    """Make all later commands and node starts of the harness use the program at `path`."""
    harness.PROGRAM = path


class SlowReadCluster(harness.ServerCluster):
    """A ServerCluster whose nodes load fault_shim.c, so that their reads of tables can be delayed."""

    PATH_PATTERN_OFFSET = 96

    def start_cluster(self):
        library = self.directory / "fault_shim.so"
        build_fault_shim(library)
        self.environment = {"LD_PRELOAD": str(library), "FAULT_SHIM_DIRECTORY": str(self.directory)}
        for node in self.nodes:
            (self.directory / f"{node}.control").write_bytes(
                (bytes(self.PATH_PATTERN_OFFSET) + b"*/shard-*").ljust(4096, b"\0")
            )
        super().start_cluster()

    def start_node(self, node, environment=None):
        super().start_node(node, self.environment)
