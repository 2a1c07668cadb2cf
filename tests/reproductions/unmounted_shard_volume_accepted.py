"""A node starts without its shard volume, because `init` left `present` under the mount point.

Input:    `init` refuses a directory with a volume mounted at data/shard-0. So two sites run `init`, mount the
          volume afterwards, and copy the directory's content to it. They confirm a payment and enough writes
          to truncate their logs. After a planned stop, both start once before the volume is mounted, and
          again with it. With --control the content is moved instead of copied, so the mount points are empty.
Expected: both refuse the start without the volume, and the balance is readable after the second start.
Got:      both accept the mount point as a store without a checkpoint, mark the replica as damaged and discard
          its epochs. With all three disks intact and mounted, the shard never has a leader again.
"""

import shutil
import subprocess

from harness import IS_CONTROL, ServerCluster, describe_result, exit_with_verdict, wait_until
from storage_common import enter_mount_namespace, write_random_rows
from tideline import Committed, Transaction

NODES = ("virginia-1", "oregon-1")


class ShardVolumeCluster(ServerCluster):
    def get_volume_paths(self, node):
        return self.directory / f"{node}-volume", self.get_data_directory(node) / "data" / "shard-0"

    def mount_volumes(self):
        for node in NODES:
            subprocess.run(["mount", "--bind", *self.get_volume_paths(node)], check=True)

    def unmount_volumes(self):
        for node in NODES:
            subprocess.run(["umount", "--quiet", self.get_volume_paths(node)[1]])

    def start_cluster(self):
        self.require_command("init", "--node", *self.nodes)
        for node in NODES:
            volume, mount_point = self.get_volume_paths(node)
            shutil.copytree(mount_point, volume)
            if IS_CONTROL:
                (mount_point / "present").unlink()
        self.mount_volumes()
        self.require_health()

    def stop_cluster(self):
        super().stop_cluster()
        self.unmount_volumes()


enter_mount_namespace()
with ShardVolumeCluster(shard_count=1, log_retention="16MiB") as cluster:
    client = cluster.create_client()
    client.execute(Transaction().put("alice", "balance", 100)).require_commit()
    write_random_rows(client, [0] * 400, max_in_flight=8)
    for node in cluster.nodes:
        cluster.stop_node(node)
    cluster.unmount_volumes()
    for node in NODES:
        cluster.start_node(node)
    wait_until(lambda: not any(map(cluster.is_running, NODES)), 2)
    started_nodes = [node for node in NODES if cluster.is_running(node)]
    for node in NODES:
        cluster.stop_node(node)
    cluster.mount_volumes()
    cluster.wait_until_healthy(15)
    result = cluster.create_client().execute(Transaction().get("alice", "balance"), timeout=3)
    balance = result.values[0] if isinstance(result, Committed) else describe_result(result)
    summary = cluster.get_status_summary()
exit_with_verdict(
    balance != 100, f"started without the volume: {started_nodes}; balance: {balance}; status: {summary}"
)
