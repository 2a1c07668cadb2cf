"""Archivers under a seeded sequence of faults. TIDELINE_ARCHIVE_SEEDS lists other seeds, with commas."""

import os
import random
from contextlib import ExitStack

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    SITES,
    check_restored_rows,
    is_restorable,
    read_status,
    run_archiver,
    run_cluster,
    run_tideline,
    stop_archiver,
    take_snapshot,
    wait_until,
)

SEEDS = [int(seed) for seed in os.environ.get("TIDELINE_ARCHIVE_SEEDS", "1").split(",")]
SHARD_COUNT = 5
STEP_COUNT = 12
PAYMENTS_PER_STEP = 20


class FaultInjector:
    """Each fault lasts until a later step or end_faults reverts it. The nodes keep all their log."""

    def __init__(self, cluster, url, generator, stack):
        self.cluster, self.url, self.generator, self.stack = cluster, url, generator, stack
        self.archivers = {}
        # The two nodes between which a copy of shard 1 moves. The first has it.
        self.move_nodes = ["tokyo-1", "frankfurt-1"]
        self.is_mounted = False
        self.toggle_mount()
        self.start_archivers()

    def start_archivers(self):
        for site in SITES:
            if site not in self.archivers:
                options = [f"--site={site}", "--base-interval=3s", "--no-feed"]
                archiver = run_archiver(self.cluster, self.url, *options, name=site)
                self.archivers[site] = self.stack.enter_context(archiver)

    def kill_archivers(self):
        for site in self.generator.sample(SITES, self.generator.randint(1, len(SITES))):
            if archiver := self.archivers.pop(site, None):
                archiver.kill()
                archiver.wait()

    def toggle_mount(self):
        self.is_mounted = not self.is_mounted
        target = self.url.with_name("volume" if self.is_mounted else "mount-point")
        target.mkdir(exist_ok=True)
        self.url.with_name("link").symlink_to(target)
        self.url.with_name("link").replace(self.url)

    def split_shard(self):
        self.cluster.run_command("split-shard", self.generator.choice("0234"), "--timeout=120s")

    def move_replica(self):
        self.cluster.run_command("move-replica", "1", *self.move_nodes, "--timeout=120s")
        self.move_nodes.reverse()

    def start_purge(self):
        self.cluster.run_command("purge", "--no-wait")

    def restart_everything(self):
        """Kill all processes, and start the archivers before the nodes."""
        self.cluster.run_command("cluster", "fault", "kill", "all")
        while self.archivers:
            self.kill_archivers()
        self.start_archivers()
        self.cluster.run_command("cluster", "up")

    def inject_fault(self):
        faults = [self.start_archivers, self.kill_archivers, self.toggle_mount] * 2
        faults += [self.split_shard, self.move_replica, self.start_purge, self.restart_everything]
        fault = self.generator.choice(faults)
        print(fault.__name__)
        fault()

    def end_faults(self):
        if not self.is_mounted:
            self.toggle_mount()
        self.start_archivers()


@pytest.mark.parametrize("seed", SEEDS)
def test_every_instant_becomes_restorable_with_exactly_its_rows(tmp_path, seed):
    url, generator, snapshots = tmp_path / "archive", random.Random(seed), []
    with run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster, ExitStack() as stack:
        injector = FaultInjector(cluster, url, generator, stack)
        wait_until(lambda: read_status(url)["restorable"])
        wait_until(lambda: len(list(cluster.directory.rglob("archived-shards"))) == len(SITES))
        for step in range(STEP_COUNT):
            injector.inject_fault()
            numbers = range(step * PAYMENTS_PER_STEP, (step + 1) * PAYMENTS_PER_STEP)
            snapshots.append(take_snapshot(cluster, numbers))
        injector.end_faults()
        wait_until(lambda: is_restorable(url, snapshots[-1][0]) and len(read_status(url)["restorable"]) == 1)
        for archiver in injector.archivers.values():
            stop_archiver(archiver)
    assert all(is_restorable(url, token) for token, _ in snapshots)
    run_tideline("archive", "verify", "--deep", url)
    for token, rows in generator.sample(snapshots, 2):
        check_restored_rows(tmp_path, url, rows, "--at", token.hex(), shard_count=SHARD_COUNT)
