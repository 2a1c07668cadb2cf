"""Erases marked values during faults and changes, and searches all answers and files after each completion.

TIDELINE_ERASURE_SEEDS selects other seeds, such as "1 2 3". A seed determines the actions and their order.
"""

import json
import os
import random
import subprocess
import threading
import time
import uuid

import pytest
from local_cluster import BUILD_DIRECTORY, run_cluster
from test_retention import OPTIONS, find_files_with

from tideline import Client, ClientOptions, SnapshotError, Transaction

PROGRAM = BUILD_DIRECTORY / "tideline"
SITES = ("virginia", "oregon", "frankfurt", "tokyo", "singapore")
TIMEOUT_SECONDS = 300


class ErasureRun:
    def __init__(self, cluster, client, seed):
        self.cluster = cluster
        self.client = client
        self.random = random.Random(seed)
        self.secret = self.random.randbytes(24).hex().encode()
        self.partition = f"{self.random.choice(SITES)}/customer"
        self.pin = None
        self.erasure = None
        # Each stores the secret with another partition's request id.
        self.payments = {
            f"order-{index}": Transaction().add(f"{site}/shop-{index}", "sum", 1).get(self.partition, "card")
            for index, site in enumerate(2 * SITES)
        }

    def store_secret(self):
        self.client.execute(Transaction().put(self.partition, "card", self.secret)).require_commit()
        for request_id, payment in self.payments.items():
            result = self.client.execute(payment, request_id=request_id).require_commit()
            assert result.values[1] == self.secret
        self.pin = self.client.pin_snapshot()

    def resend_payments(self):
        """Return whether an answer has the secret. Each resend copies its outcome to a new partition."""
        results = [
            self.client.execute(payment, request_id=request_id, id_partition=f"{site}/{uuid.uuid4().hex}")
            for site, (request_id, payment) in zip(2 * SITES[::-1], self.payments.items())
        ]
        return any(self.secret in result.require_commit().values.values() for result in results)

    def resend_until_stopped(self, stop_event):
        while not stop_event.wait(0.05):
            self.resend_payments()

    def has_pinned_secret(self):
        try:
            return self.pin is not None and any(row.value == self.secret for row in self.pin.iterate_rows())
        except SnapshotError:
            return False

    def interrupt_site(self, fault, recovery):
        site = self.random.choice(SITES)
        self.cluster.run_command("cluster", "fault", fault, site)
        time.sleep(self.random.uniform(0, 5))
        self.cluster.run_command("cluster", "fault", recovery, site)

    def crash_site(self):
        self.interrupt_site("kill", "start")

    def pause_site(self):
        self.interrupt_site("pause", "resume")

    def change_topology(self, make_arguments):
        """Repeat the change while it collides with one of the controller."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            status = json.loads(self.cluster.run_command("status", "--wait=5m", "--json"))
            command = [PROGRAM, *make_arguments(status), "--timeout=5m", "--dir", self.cluster.directory]
            process = subprocess.run(command, capture_output=True, text=True)
            if process.returncode == 0:
                return
            assert time.monotonic() < deadline, process.stderr
            time.sleep(1)

    def split_shard(self):
        shard = self.random.randrange(10)
        self.change_topology(lambda status: ["split-shard", str(shard)])

    def move_replica(self):
        shard = self.random.randrange(10)
        sites = self.random.sample(SITES, len(SITES))

        def make_arguments(status):
            nodes = [replica["node"] for replica in status["shards"][shard]["replicas"]]
            source = next(site for site in sites if f"{site}-1" in nodes)
            target = next(site for site in sites if f"{site}-1" not in nodes)
            return ["move-replica", str(shard), source, target]

        self.change_topology(make_arguments)

    def extend_retention(self):
        duration = self.random.choice(["forever", "720h"])
        self.cluster.run_command("retention", "set", "--results", duration, "--confirm", "--timeout=5m")

    def release_pin(self):
        """Keep the pin for a while, and for good if the erasure completes in spite of it."""
        try:
            self.erasure.wait(self.random.uniform(0, 40))
        except subprocess.TimeoutExpired:
            self.pin = None

    def erase_during_faults(self):
        command = [PROGRAM, "erase", self.partition, "--wait", "--timeout=300"]
        actions = [self.crash_site, self.pause_site, self.split_shard, self.move_replica]
        actions += [self.extend_retention, self.release_pin]
        self.random.shuffle(actions)
        self.erasure = subprocess.Popen([*command, "--dir", self.cluster.directory], stdout=subprocess.PIPE)
        with self.erasure:
            try:
                assert any(b"is recorded" in line for line in self.erasure.stdout)
                for action in actions:
                    if self.erasure.poll() is not None:
                        break
                    action()
                assert self.erasure.wait(TIMEOUT_SECONDS) == 0
            finally:
                self.erasure.kill()


@pytest.mark.parametrize("seed", map(int, os.environ.get("TIDELINE_ERASURE_SEEDS", "1").split()))
def test_no_answer_or_file_has_a_value_whose_erasure_is_complete(tmp_path, seed):
    with run_cluster(tmp_path, *OPTIONS) as cluster:
        with Client(cluster.endpoints, ClientOptions(timeout=TIMEOUT_SECONDS)) as client:
            run = ErasureRun(cluster, client, seed)
            run.store_secret()
            assert run.resend_payments() and run.has_pinned_secret()
            assert find_files_with(cluster.directory, run.secret)
            cluster.run_command("retention", "set", "--results", "8s", "--confirm", "--timeout=5m")
            stop_event = threading.Event()
            resender = threading.Thread(target=run.resend_until_stopped, args=[stop_event])
            resender.start()
            try:
                run.erase_during_faults()
                assert find_files_with(cluster.directory, run.secret) == []
            finally:
                stop_event.set()
                resender.join()
            assert not run.resend_payments() and not run.has_pinned_secret()
            assert client.execute(Transaction().scan(run.partition)).require_commit().rows[0] == []
