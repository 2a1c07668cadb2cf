"""Shared code of the storage reproductions."""

import os
import subprocess
import sys

from harness import MIB, ServerCluster, SetupError, execute_all
from tideline import Transaction


def enter_mount_namespace():
    """Run this script again in a private mount namespace, whose mounts end with the script."""
    if os.environ.get("TIDELINE_MOUNT_NAMESPACE"):
        return
    command = ["unshare", "--user", "--map-root-user", "--mount"]
    if subprocess.run([*command, "true"]).returncode != 0:
        raise SetupError("unshare cannot create a user and mount namespace")
    os.execvpe(
        "unshare", [*command, sys.executable, *sys.argv], os.environ | {"TIDELINE_MOUNT_NAMESPACE": "1"}
    )


class SmallVolumeCluster(ServerCluster):
    """A ServerCluster in which each node of `volume_sizes_mib` has a tmpfs of that size as its data
    directory.

    tmpfs supports O_DIRECT from Linux 6.6 on. The script must have called enter_mount_namespace.
    """

    def __init__(self, volume_sizes_mib, **options):
        super().__init__(**options)
        self.mount_points = []
        for node, size_mib in volume_sizes_mib.items():
            self.mount_volume(self.get_data_directory(node), size_mib)

    def mount_volume(self, path, size_mib):
        path.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "volume", path], check=True)
        self.mount_points.append(path)

    def stop_cluster(self):
        super().stop_cluster()
        for path in reversed(self.mount_points):
            subprocess.run(["umount", path], check=True)

    def get_free_mib(self, node):
        status = os.statvfs(self.get_data_directory(node))
        return status.f_bavail * status.f_frsize / MIB


def measure_files_mib(directory, pattern):
    """Return the disk space of the files under `directory` that match `pattern`."""
    total_bytes = 0
    for path in directory.glob(pattern):
        try:
            total_bytes += path.stat().st_blocks * 512
        except FileNotFoundError:
            pass
    return total_bytes / MIB


def write_random_rows(client, row_indexes, value_bytes=128 << 10, rows_per_transaction=1, max_in_flight=64):
    """Put an incompressible value under ("account-INDEX", "document") for each of `row_indexes`."""
    # LZ4 finds no repetition at a distance above 64 KiB, so the rows can share one value.
    value = os.urandom(value_bytes)

    def make_transactions():
        for start in range(0, len(row_indexes), rows_per_transaction):
            transaction = Transaction()
            for index in row_indexes[start : start + rows_per_transaction]:
                transaction.put(f"account-{index}", "document", value)
            yield transaction

    execute_all(client, make_transactions(), max_in_flight)
