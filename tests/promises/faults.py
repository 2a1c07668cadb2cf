"""The fault schedule. It stays inside the fault model: the cluster is healthy again before each fault."""

import itertools
import random
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from client import iterate_attempts
from file_faults import find_last_frame, flip_body_bit, replace_entry, truncate_log
from history import Fault
from local_cluster import LocalCluster
from stubs import Message, Operation, api, make_look_up, make_operation
from workload import BALANCE, LIST, ROWS, KeyGroup, Worker, Workload


def make_two_site_writes(group: KeyGroup, other_site: str) -> list[Message]:
    """Returns writes that `other_site` commits or rejects, and whose ids both sites store."""
    remote_partition = f"{other_site}/{group.name}/remote".encode()
    cases = itertools.product(itertools.permutations([group.partitions[0], remote_partition]), (False, True))
    writes = []
    for index, ((first_partition, id_partition), must_exist) in enumerate(cases):
        name = b"two-sites.%d" % index
        writes.append(api.Transaction(request_id=name, id_partition=id_partition, operations=[
            make_operation(Operation.GET, first_partition, BALANCE),
            make_operation(Operation.ADD, remote_partition, ROWS + name, amount=1, must_exist=must_exist)]))
    return writes


class FaultSchedule:
    def __init__(self, cluster: LocalCluster, workload: Workload) -> None:
        self._cluster, self._workload, self._client = cluster, workload, workload.client
        self._generator = random.Random(f"{workload.seed}/faults")
        self._retry_generator = random.Random(workload.seed)

    def run_round(self) -> None:
        """Injects every kind of fault, and destroys the disk of every site, in a random order."""
        actions = [self._kill_node, self._kill_all_nodes, self._pause_node, self._isolate_node,
                   self._isolate_node, self._stop_node, self._degrade_links, self._cut_followers,
                   self._cut_followers, self._kill_followers, self._move_leaders, self._damage_last_frame,
                   self._truncate_log, self._restore_file, self._restore_disk_and_reboot_all,
                   self._misplace_file]
        steps = [(action, self._generator.choice(self._client.nodes)) for action in actions]
        disk_actions = [self._wipe_disk, self._wipe_disk, self._wipe_disk_and_kill_all, self._restore_disk,
                        self._corrupt_file]
        steps += zip(disk_actions, self._generator.sample(self._client.nodes, len(disk_actions)))
        self._generator.shuffle(steps)
        for action, node in steps:
            time.sleep(self._generator.uniform(0.4, 0.9))
            start_time = time.monotonic()
            group_name = f"fault.{len(self._client.history.faults)}"
            action(node, self._workload.create_group(group_name, node, is_local=True))
            self._cluster.wait_until_healthy()
            print(f"{action.__name__[1:]} {node}: {time.monotonic() - start_time:.1f} s", flush=True)

    @contextmanager
    def _hold_fault(self, inject: list[str], repair: list[str]) -> Iterator[None]:
        self._cluster.inject_fault(*inject)
        start_time = time.monotonic()
        yield
        self._client.history.faults.append(Fault(inject[0], inject[1], start_time, time.monotonic()))
        self._cluster.inject_fault(*repair)

    def _append_marker(self, group: KeyGroup, name: bytes, first_node: str) -> None:
        self._client.execute(api.Transaction(request_id=name, operations=[
            make_operation(Operation.APPEND, partition, LIST, bytes_value=b"<%s>" % name)
            for partition in group.partitions]), self._retry_generator, first_node)

    def _require_progress(self, node: str, group: KeyGroup) -> None:
        """Requires the other nodes to confirm writes and reads of the partitions that `node` led."""
        other_node = self._retry_generator.choice([other for other in self._client.nodes if other != node])
        self._append_marker(group, b"outage", other_node)
        for audited_group in [group, *self._workload.groups[-3:]]:
            self._client.execute(audited_group.make_audit(), self._retry_generator, other_node)

    def _probe_node(self, node: str, group: KeyGroup, timeout: float) -> None:
        """Sends `node` what it could answer from its own state: reads, rejections and stored outcomes."""
        creation = next(send.transaction for send in reversed(self._client.history.sends)
                        if send.transaction.request_id == b"create"
                        and send.transaction.operations[0].partition == group.partitions[0])
        transactions = [creation, make_look_up(creation)] + [
            api.Transaction(operations=[make_operation(kind, partition, BALANCE)])
            for partition in group.partitions for kind in (Operation.GET, Operation.CHECK_ABSENT)]
        self._client.send_batch(node, transactions + group.make_snapshot_audits(), timeout)

    def _poll_snapshots(self, node: str, group: KeyGroup) -> None:
        """Sends `node` snapshot reads until the default staleness bound of 2 s has passed."""
        for _ in range(12):
            next_time = time.monotonic() + 0.2
            self._client.send_batch(node, group.make_snapshot_audits(), 0.2)
            time.sleep(max(0, next_time - time.monotonic()))

    def _kill_node(self, node: str, group: KeyGroup) -> None:
        with self._hold_fault(["kill", node, "--drop-in-flight"], ["start", node]):
            self._require_progress(node, group)
            self._cluster.run_command("status", expected_status=1)

    def _kill_all_nodes(self, node: str, group: KeyGroup) -> None:
        with self._hold_fault(["kill", "all", "--drop-in-flight"], ["start", "all"]):
            pass

    def _stop_node(self, node: str, group: KeyGroup) -> None:
        with self._hold_fault(["stop", node], ["start", node]):
            self._require_progress(node, group)

    def _pause_node(self, node: str, group: KeyGroup) -> None:
        with ThreadPoolExecutor(1) as pool:
            with self._hold_fault(["pause", node], ["resume", node]):
                self._require_progress(node, group)
                # The deposed leader finds these reads in its socket when it resumes.
                probe = pool.submit(self._probe_node, node, group, 3)
                time.sleep(0.1)
            probe.result()

    def _isolate_node(self, node: str, group: KeyGroup) -> None:
        with self._hold_fault(["isolate", node], ["heal"]), ThreadPoolExecutor(2) as pool:
            # The first probe arrives while the node still acts as the leader.
            probe = pool.submit(self._probe_node, node, group, 2)
            poll = pool.submit(self._poll_snapshots, node, group)
            self._require_progress(node, group)
            self._probe_node(node, group, 0.5)
            probe.result()
            poll.result()

    def _list_home_shards(self, node: str) -> dict[int, list[str]]:
        """Returns the replicas of each shard whose home is `node`. They share their followers."""
        description = self._client.describe_cluster(node)
        return {index: list(shard.replicas) for index, shard in enumerate(description.shards)
                if shard.replicas[0] == node}

    def _cut_followers(self, node: str, group: KeyGroup) -> None:
        """The other sites still reach the leader, and build on writes that it can never replicate."""
        _, first, second = next(iter(self._list_home_shards(node).values()))
        with self._hold_fault(["cut", node, first], ["heal"]):
            self._cluster.inject_fault("cut", node, second)
            self._require_progress(node, group)

    def _kill_followers(self, node: str, group: KeyGroup) -> None:
        """A shard without a majority must not stop the transactions of a shard that has one."""
        _, first, second = next(iter(self._list_home_shards(node).values()))
        other_home = next(shard.replicas[0] for shard in self._client.describe_cluster(node).shards
                          if not {first, second} <= set(shard.replicas)
                          and shard.replicas[0] not in (first, second))
        writes = make_two_site_writes(group, self._cluster.nodes[other_home]["site"])
        with self._hold_fault(["kill", first], ["start", "all"]):
            self._cluster.inject_fault("kill", second)
            start_time = time.monotonic()
            with ThreadPoolExecutor(2) as pool:
                # Both gateways get the same ids while `node` still acts as the leader.
                probes = [pool.submit(self._client.send_batch, gateway, writes, 1.5)
                          for gateway in (node, other_home)]
                self._probe_node(node, group, 1.5)
            for probe in probes:
                probe.result()
            site = self._cluster.nodes[node]["site"]
            self._client.history.faults.append(Fault("lose-majority", site, start_time, time.monotonic()))
            self._workload.create_group(f"{group.name}.unaffected", other_home, is_local=True,
                                        first_node=other_home)
        self._client.execute_all(writes, self._retry_generator)

    def _move_leaders(self, node: str, group: KeyGroup) -> None:
        start_time = time.monotonic()
        for shard, (home, follower, _) in self._list_home_shards(node).items():
            for target in (follower, home):
                self._cluster.run_command("move-leader", str(shard), target)
        self._client.history.faults.append(Fault("move-leader", node, start_time, time.monotonic()))

    def _degrade_links(self, node: str, group: KeyGroup) -> None:
        first, second = self._generator.sample([other for other in self._client.nodes if other != node], 2)
        with self._hold_fault(["degrade", node, "--delay", "30ms", "--jitter", "30ms", "--loss", "10"],
                              ["heal"]):
            self._cluster.inject_fault("cut", first, second, "--one-way")
            time.sleep(2)

    def _wipe_disk(self, node: str, group: KeyGroup) -> None:
        with self._hold_fault(["wipe-disk", node], ["start", node]):
            self._require_progress(node, group)

    def _wipe_disk_and_kill_all(self, node: str, group: KeyGroup) -> None:
        with self._hold_fault(["kill", "all", "--drop-in-flight"], ["start", "all"]):
            self._cluster.inject_fault("wipe-disk", node)

    def _get_data_directory(self, node: str) -> Path:
        return self._cluster.directory / self._cluster.nodes[node]["data_directory"]

    def _back_up_disk(self, node: str, group: KeyGroup) -> Path:
        """Returns a copy of the data directory, which later writes have outdated."""
        backup_directory = self._cluster.directory / "backup"
        shutil.rmtree(backup_directory, ignore_errors=True)
        with self._hold_fault(["save-disk", node], ["start", node]):
            shutil.copytree(self._get_data_directory(node), backup_directory)
        self._cluster.wait_until_healthy()
        Worker(self._client, group, "after-backup", self._workload.seed).run_steps(4)
        return backup_directory

    def _cut_off_pair(self, node: str) -> str:
        """Cuts `node` and one of its followers off from all other nodes, and returns that follower."""
        _, *followers = next(iter(self._list_home_shards(node).values()))
        pair = (node, self._generator.choice(followers))
        for link in itertools.product(pair, [other for other in self._client.nodes if other not in pair]):
            self._cluster.inject_fault("cut", *link)
        return pair[1]

    @contextmanager
    def _crash_after_write(self, node: str, intact_node: str, group: KeyGroup) -> Iterator[None]:
        """Confirms a write, and crashes all nodes while the caller damages the disk of `node`.

        `intact_node` has the only other copy of that write, and returns last.
        """
        self._append_marker(group, b"before-crash", node)
        with self._hold_fault(["kill", "all", "--drop-in-flight"], ["start", intact_node]):
            yield
            self._cluster.inject_fault("heal")
            for other_node in self._client.nodes:
                if other_node != intact_node:
                    self._cluster.inject_fault("start", other_node)
            for _ in range(3):
                time.sleep(0.5)
                self._client.send_batch(node, [group.make_audit()], 0.5)

    def _restore_disk(self, node: str, group: KeyGroup) -> None:
        self._back_up_disk(node, group)
        with self._crash_after_write(node, self._cut_off_pair(node), group):
            self._cluster.inject_fault("restore-disk", node)

    def _restore_disk_and_reboot_all(self, node: str, group: KeyGroup) -> None:
        """After `cluster down`, no node can prove that its disk is current."""
        self._back_up_disk(node, group)
        self._cluster.run_command("cluster", "down", "--force")
        self._cluster.inject_fault("restore-disk", node)
        self._cluster.start([])

    def _restore_file(self, node: str, group: KeyGroup) -> None:
        backup_directory = self._back_up_disk(node, group)
        name = self._generator.choice(["data/log", "data/record", "data"])
        with self._crash_after_write(node, self._cut_off_pair(node), group):
            replace_entry(backup_directory / name, self._get_data_directory(node) / name)

    def _damage_last_frame(self, node: str, group: KeyGroup) -> None:
        with self._crash_after_write(node, self._cut_off_pair(node), group):
            flip_body_bit(*find_last_frame(self._get_data_directory(node)))

    def _truncate_log(self, node: str, group: KeyGroup) -> None:
        """The log loses only frames of which no other node than the intact one has heard."""
        intact_node = self._cut_off_pair(node)
        self._append_marker(group, b"after-cut", node)
        segment_path, offset = find_last_frame(self._get_data_directory(node))
        with self._crash_after_write(node, intact_node, group):
            truncate_log(segment_path, offset)

    def _misplace_file(self, node: str, group: KeyGroup) -> None:
        """The node must refuse another node's record, and start once that is moved away."""
        intact_node, path = self._cut_off_pair(node), self._get_data_directory(node) / "data" / "record"
        with self._crash_after_write(node, intact_node, group):
            replace_entry(self._get_data_directory(intact_node) / "record", path)
            config_file = str(self._cluster.directory / "cluster.toml")
            process = self._cluster.run_program("server", "--config", config_file, "--node", node)
            if process.returncode != 1 or "data/record" not in process.stdout:
                raise RuntimeError(f"{node} did not refuse the record of {intact_node}: {process.stdout}")
            path.unlink()

    def _corrupt_file(self, node: str, group: KeyGroup) -> None:
        seed = str(self._generator.randrange(1 << 30))
        with self._hold_fault(["corrupt-file", node, "--seed", seed], ["start", node]):
            self._require_progress(node, group)
        self._read_all_rows(node, self._get_data_directory(node))

    def _read_all_rows(self, node: str, data_directory: Path) -> None:
        """Requires equal replicas. Like systemd, it restarts `node` if that exits on a damaged table."""
        for attempt in iterate_attempts(f"compare-replicas after the corruption of {node}"):
            process = self._cluster.run_program("compare-replicas", "--dir", str(self._cluster.directory),
                                                "--timeout", f"{2 + attempt}s")
            if process.returncode == 0:
                return
            if "differs" in process.stdout:
                raise RuntimeError(process.stdout)
            if (data_directory / "corrupt").exists():
                self._cluster.inject_fault("start", node)
