"""With every sync 100 ms late on all nodes, the cluster is never healthy, so a rolling restart cannot
proceed.

Input:    five sites, 100 transfers a second. Every fsync and fdatasync of every node is delayed by 100 ms
          (fault_shim.c). Oregon is restarted as documented, followed by `status --wait 40s`. With --control,
          no sync is delayed.
Expected: the cluster is healthy again, and no send is refused.
Got:      `status` reports lagging shards for as long as the syncs are slow. Some runs also refuse sends as
          overloaded.
"""

import os
import struct
import tempfile
import time
from pathlib import Path

from harness import IS_CONTROL, SITES, Cluster, LatencyProbe, build_fault_shim, exit_with_verdict
from tideline import Transaction

SYNC_DELAY_MS = 0 if IS_CONTROL else int(os.environ.get("SYNC_DELAY_MS", 100))


def make_transfer(index):
    return (
        Transaction()
        .add(f"{SITES[index % 5]}/payer{index % 97}", "balance", -1)
        .add(f"{SITES[index // 5 % 5]}/payee{index % 89}", "balance", 1)
    )


with tempfile.TemporaryDirectory() as shim_directory:
    library = Path(shim_directory, "fault_shim.so")
    build_fault_shim(library)
    control_paths = [Path(shim_directory, f"{site}-1.control") for site in SITES]
    for path in control_paths:
        path.write_bytes(bytes(4096))
    os.environ.update(LD_PRELOAD=str(library), FAULT_SHIM_DIRECTORY=shim_directory)
    with Cluster(memory="512MiB") as cluster:
        client = cluster.create_client(cluster.get_endpoints("virginia-1"))
        for path in control_paths:
            with open(path, "r+b") as control_file:
                control_file.write(struct.pack("q", SYNC_DELAY_MS))
        with LatencyProbe(client, make_transfer) as probe:
            time.sleep(3)
            cluster.inject_fault("stop", "oregon-1")
            cluster.inject_fault("start", "oregon-1")
            is_healthy = cluster.run_command("status", "--wait", "40s").returncode == 0
            print(f"status: {cluster.get_status_summary()[:400]}")
exit_with_verdict(
    not is_healthy or probe.refusal_count > 0, f"healthy after the restart: {is_healthy}; transfers: {probe}"
)
