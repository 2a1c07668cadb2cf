"""Archivers under a seeded sequence of faults. TIDELINE_ARCHIVE_SEEDS lists other seeds, with commas."""

import errno
import os
import random
import shutil
from contextlib import ExitStack
from unittest import mock

import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    SITES,
    build_fault_shim,
    check_restored_rows,
    is_restorable,
    read_status,
    run_archiver,
    run_cluster,
    run_tideline,
    set_node_faults,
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
        self.clock_offsets, self.write_errno = {}, 0
        # The two nodes between which a copy of shard 1 moves. The first has it.
        self.move_nodes = ["tokyo-1", "frankfurt-1"]
        self.is_mounted = False
        self.toggle_mount()
        self.start_archivers()

    def start_archivers(self):
        for site in SITES:
            if site not in self.archivers:
                options = ["--node", f"{site}-1", "--base-interval=3s", "--no-feed"]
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
        self.cluster.run_command("cluster", "fault", "start", "all")

    def inject_fault(self):
        faults = [self.start_archivers, self.kill_archivers, self.toggle_mount] * 2
        faults += [self.split_shard, self.move_replica, self.start_purge, self.restart_everything]
        fault = self.generator.choice(faults)
        print(fault.__name__)
        fault()

    def inject_host_fault(self, generator):
        """Change the clocks of some sites, or the error of writes to the archive."""
        if generator.random() < 0.5:
            sites = generator.sample(SITES, generator.randint(1, len(SITES)))
            self.clock_offsets = dict.fromkeys(sites, generator.choice([0, 0, -3600, 30, 30 * 86_400]))
        else:
            self.write_errno = generator.choice([0, 0, errno.ENOSPC, errno.EIO])
        print(self.clock_offsets, errno.errorcode.get(self.write_errno))
        self.write_host_faults()

    def write_host_faults(self):
        for site in SITES:
            offset = self.clock_offsets.get(site, 0)
            set_node_faults(self.url.parent, site, offset, self.write_errno, "*/volume/*")

    def end_faults(self):
        self.clock_offsets, self.write_errno = {}, 0
        self.write_host_faults()
        if not self.is_mounted:
            self.toggle_mount()
        self.start_archivers()


def save_reported_instant(url, snapshots, directory):
    """Copy the archive as it is, and return the last of `snapshots` that its status reported before that."""
    snapshot = next((entry for entry in reversed(snapshots) if is_restorable(url, entry[0])), None)
    if snapshot:
        shutil.copytree(url, directory, ignore=shutil.ignore_patterns(".*", "failure"), copy_function=os.link)
    return snapshot


@pytest.mark.parametrize("seed", SEEDS)
def test_every_instant_becomes_restorable_with_exactly_its_rows(tmp_path, seed):
    url, generator, snapshots = tmp_path / "archive", random.Random(seed), []
    host_generator = random.Random(f"hosts-{seed}")
    checked_step, reported_snapshot = host_generator.randrange(STEP_COUNT // 2, STEP_COUNT), None
    with ExitStack() as stack:
        stack.enter_context(mock.patch.dict(os.environ, build_fault_shim(tmp_path)))
        cluster = stack.enter_context(run_cluster(tmp_path, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT))
        injector = FaultInjector(cluster, url, generator, stack)
        wait_until(lambda: read_status(url)["restorable"])
        wait_until(lambda: len(list(cluster.directory.rglob("archived-shards"))) == len(SITES))
        for step in range(STEP_COUNT):
            injector.inject_fault()
            injector.inject_host_fault(host_generator)
            numbers = range(step * PAYMENTS_PER_STEP, (step + 1) * PAYMENTS_PER_STEP)
            snapshots.append(take_snapshot(cluster, numbers))
            if step == checked_step:
                reported_snapshot = save_reported_instant(tmp_path / "volume", snapshots, tmp_path / "copy")
        injector.end_faults()
        wait_until(lambda: is_restorable(url, snapshots[-1][0]) and len(read_status(url)["restorable"]) == 1)
        for archiver in injector.archivers.values():
            stop_archiver(archiver)
    assert all(is_restorable(url, token) for token, _ in snapshots)
    run_tideline("archive", "verify", "--deep", url)
    restores = [(url, snapshot) for snapshot in generator.sample(snapshots, 2)]
    if reported_snapshot:
        restores.append((tmp_path / "copy", reported_snapshot))
    for source, (token, rows) in restores:
        check_restored_rows(tmp_path, source, rows, "--at", token.hex(), shard_count=SHARD_COUNT)
