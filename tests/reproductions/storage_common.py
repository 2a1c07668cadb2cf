"""Shared code of the storage reproductions."""

import os
import shutil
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
    """A ServerCluster in which the data directory of `node` is a tmpfs of `size_mib`.

    tmpfs supports O_DIRECT from Linux 6.6 on. The script must have called enter_mount_namespace.
    """

    def __init__(self, node, size_mib):
        super().__init__()
        self.volume = self.get_data_directory(node)
        self.volume.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "volume", self.volume], check=True)

    def stop_cluster(self):
        super().stop_cluster()
        subprocess.run(["umount", self.volume], check=True)

    def fill_volume(self, free_mib):
        with open(self.volume / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(self.volume).free - free_mib * MIB)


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
