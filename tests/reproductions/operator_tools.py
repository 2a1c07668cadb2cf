"""Shared code of the reproductions of operator procedures."""


import harness
from harness import build_fault_shim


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
