"""Writes a fixture for check_compatibility.py: the directory of a local cluster that was killed under load.

Run it with the program of each release, and never replace an existing fixture:

    /usr/bin/python3 tests/promises/generate_fixture.py PROGRAM tests/promises/fixtures/COMMIT.tar.xz

Every shard has tables from several checkpoints that were taken under load, so that they include open
records, and a log tail with undecided attempts. There are several terms, and one node was rebuilt.
Every node also has a compacted table, and the log tails have compressible epochs.
Beside the cluster, the archive holds transactions.pb (an ExecuteBatch) and answers.pb (an AnswerBatch).
The answer to each transfer that was in flight at the kill is UNKNOWN.
"""

import argparse
import random
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import iterate_attempts
from local_cluster import LocalCluster
from stubs import Message, Operation, api, make_operation

# The changelog's upgrade step for the fixtures that were written with a budget of 64 MiB.
UPGRADE_FLAGS = ["--memory", "256MiB"]
CLUSTER_FLAGS = "--shards 5 --workers 1 --frontends 1 --memory 256MiB --log-retention 1MiB".split()
SITES = ["virginia", "oregon", "frankfurt", "tokyo", "singapore"]
ACCOUNTS = [f"{site}/account/{index}".encode() for site in SITES for index in range(2)] + [b"no-prefix\0\xff"]
SEND_INTERVAL_SECONDS = 0.02


def make_fillers(request_id: bytes) -> list[Message]:
    """Returns a transaction for each shard that exceeds its write buffer, and so causes a checkpoint."""
    return [api.Transaction(request_id=request_id, operations=[
        make_operation(Operation.PUT, f"{site}/filler".encode(), item, bytes_value=bytes(600_000))
        for item in (b"a", b"b")]) for site in SITES]


class FixtureWriter:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster, self._client = cluster, cluster.create_client()
        self._generator, self._retry_generator = random.Random(1), random.Random(2)
        self.transactions: list[Message] = []
        self.answers: list[Message] = []

    def run_workload(self) -> None:
        self._execute_concurrently([self._make_mixed_transaction() for _ in range(20)])
        self._write_row_ranges(row_count=900, version=0)
        self._run_with_checkpoints(b"a")
        for fault in ("wipe-disk", "start"):
            self._cluster.inject_fault(fault, "virginia")
        self._cluster.wait_until_healthy()
        self._run_until_compacted()
        self._run_with_checkpoints(b"b")
        self._write_row_ranges(row_count=50, version=1)
        self._execute_concurrently([self._make_mixed_transaction() for _ in range(30)])
        partitions = ACCOUNTS + [f"{site}/{name}".encode() for site in SITES for name in ("large", "rows")]
        self._execute_concurrently([[make_operation(Operation.SCAN, partition)] for partition in partitions])
        self._kill_under_load()

    def _run_with_checkpoints(self, fill_byte: bytes) -> None:
        """A large write exceeds the write buffer of its shard, while the other transactions are open."""
        large_writes = [[make_operation(Operation.PUT, f"{site}/large".encode(), item,
                                        bytes_value=fill_byte * 600_000) for item in (b"shared", fill_byte)]
                        for site in SITES]
        self._execute_concurrently(large_writes + [self._make_mixed_transaction() for _ in range(60)])

    def _write_row_ranges(self, row_count: int, version: int) -> None:
        """Rows that fill many pages: byte values at the first site, and small integers at the others."""
        def make_put(site: str, index: int) -> Message:
            value = ({"bytes_value": b"%03d" % (index + version) * 220} if site == SITES[0]
                     else {"integer_value": index + version})
            return make_operation(Operation.PUT, f"{site}/rows".encode(), b"%03d" % index, **value)

        self._execute_concurrently([[make_put(site, index) for index in range(row_count)] for site in SITES])

    def _run_until_compacted(self) -> None:
        for attempt in iterate_attempts("a compaction on every node"):
            if all(re.search(r"^tideline_store_compactions_total [1-9]", self._cluster.fetch_metrics(node),
                             re.MULTILINE) for node in self._cluster.nodes):
                return
            self._client.execute_all(make_fillers(b"compaction-%d" % attempt), self._retry_generator)
            self._execute_concurrently([self._make_mixed_transaction() for _ in range(3)])

    def _make_mixed_transaction(self) -> list[Message]:
        generator = self._generator
        source, target = generator.sample(ACCOUNTS, 2)
        amount, row = generator.randint(1, 50), b"row/%d" % generator.randrange(3)
        extra_operations = [
            make_operation(Operation.PUT, source, row, bytes_value=b"\0\xff" * generator.randrange(3)),
            make_operation(Operation.PUT, target, row, integer_value=-amount << 40),
            make_operation(Operation.DELETE, source, row),
            make_operation(Operation.DELETE, target, row),
            make_operation(Operation.APPEND, target, b"list", bytes_value=b"%d," % amount),
            make_operation(Operation.STAMPED_PUT, source, b"ledger/", integer_value=-amount),
            make_operation(Operation.STAMPED_PUT, target, b"ledger/", bytes_value=b"credit"),
            make_operation(Operation.GET, target, row),
            make_operation(Operation.SCAN, source, b"row/", end_item=b"row0", reverse=True, limit=2),
            make_operation(Operation.CHECK_ABSENT, target, row),
            generator.choice([make_operation(Operation.CHECK_EXISTS, source, row),
                              make_operation(Operation.CHECK_EQUALS, source, row, bytes_value=b""),
                              make_operation(Operation.CHECK_RANGE, source, b"x", end_item=b"y"),
                              make_operation(Operation.ADD, source, row, amount=1, must_exist=True)])]
        return [make_operation(Operation.ADD, source, b"balance", amount=-amount, min=-100),
                make_operation(Operation.ADD, target, b"balance", amount=amount, max=150),
                *generator.sample(extra_operations, generator.randint(0, 3))]

    def _add_transaction(self, operations: list[Message]) -> Message:
        request_id = b"request-%d" % len(self.transactions)
        self.transactions.append(api.Transaction(request_id=request_id, operations=operations))
        return self.transactions[-1]

    def _execute_concurrently(self, operation_lists: list[list[Message]]) -> None:
        with ThreadPoolExecutor(len(operation_lists)) as pool:
            futures = []
            for operations in operation_lists:
                transaction = self._add_transaction(operations)
                futures.append(pool.submit(self._client.execute, transaction, self._retry_generator, "", 30))
                time.sleep(SEND_INTERVAL_SECONDS)
            self.answers += [future.result() for future in futures]

    def _kill_under_load(self) -> None:
        """Each transfer has partitions of its own, so that a reader can tell whether it took effect."""
        with ThreadPoolExecutor(40) as pool:
            for index in range(40):
                source, target = (f"{site}/in-flight/{index}".encode()
                                  for site in self._generator.sample(SITES, 2))
                transaction = self._add_transaction([
                    make_operation(Operation.ADD, source, b"balance", amount=-1, min=-10),
                    make_operation(Operation.ADD, target, b"balance", amount=1, max=10)])
                pool.submit(self._client.send_batch, self._generator.choice(self._client.nodes),
                            [transaction], 2)
                self.answers.append(api.Answer(outcome=api.UNKNOWN))
                time.sleep(SEND_INTERVAL_SECONDS / 2)
            self._cluster.inject_fault("kill", "all", "--drop-in-flight")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path, help="the path of the released tideline program")
    parser.add_argument("archive", type=Path, help="the .tar.xz file to write")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        cluster = LocalCluster(arguments.program.resolve(), directory)
        try:
            cluster.start(CLUSTER_FLAGS)
            writer = FixtureWriter(cluster)
            writer.run_workload()
        finally:
            cluster.run_command("cluster", "down", "--force")
        batch = api.ExecuteBatch(transactions=writer.transactions)
        (directory / "transactions.pb").write_bytes(batch.SerializeToString())
        (directory / "answers.pb").write_bytes(api.AnswerBatch(answers=writer.answers).SerializeToString())
        subprocess.run(["tar", "--create", "--use-compress-program=xz -9e", "--file", arguments.archive,
                        "--directory", directory, "local-cluster", "cluster.toml", "data", "transactions.pb",
                        "answers.pb"], check=True)


if __name__ == "__main__":
    main()
