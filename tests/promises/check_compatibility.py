"""Checks that the data directories of earlier releases open whole. generate_fixture.py describes them."""

import argparse
import random
import re
import shutil
import signal
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path

from generate_fixture import UPGRADE_FLAGS, make_fillers
from local_cluster import LocalCluster
from stubs import Message, Operation, api, make_look_up, make_operation

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
COMPARED_FIELDS = ("outcome", "results", "stamp", "reject_reason", "failed_operation")


class FixtureCheck:
    """Its check_ methods yield violations."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._generator = random.Random(1)
        transactions = api.ExecuteBatch.FromString((cluster.directory / "transactions.pb").read_bytes())
        answers = api.AnswerBatch.FromString((cluster.directory / "answers.pb").read_bytes())
        pairs = list(zip(transactions.transactions, answers.answers, strict=True))
        self._confirmed = [pair for pair in pairs if pair[1].outcome != api.UNKNOWN]
        self._in_flight = [transaction for transaction, answer in pairs if answer.outcome == api.UNKNOWN]

    def check_cluster(self) -> Iterator[str]:
        self._start_cluster()
        yield from self._check_in_flight_transfers()
        yield from self._check_stored_state()
        # The directories now mix the files of both programs.
        self._write_checkpoints()
        self._cluster.run_command("cluster", "down", "--force")
        self._start_cluster()
        yield from self._check_stored_state()
        self._cluster.inject_fault("wipe-disk", "tokyo")
        self._start_cluster()
        yield from self._check_stored_state()

    def _start_cluster(self) -> None:
        self._cluster.start(UPGRADE_FLAGS)
        self._cluster.wait_until_healthy()
        self._client = self._cluster.create_client()

    def _execute_all(self, transactions: list[Message]) -> list[Message]:
        return self._client.execute_all(transactions, self._generator)

    def _read_in_flight_balances(self) -> list[list[int]]:
        reads = [api.Transaction(operations=[make_operation(Operation.GET, add.partition, add.item)
                                             for add in transfer.operations]) for transfer in self._in_flight]
        return [[result.integer_value for result in answer.results] for answer in self._execute_all(reads)]

    def _check_in_flight_transfers(self) -> Iterator[str]:
        """Each has taken effect on both shards or on none, and a resend completes it."""
        balances = self._read_in_flight_balances()
        look_ups = self._execute_all([make_look_up(transfer) for transfer in self._in_flight])
        outcomes = [(api.Outcome.Name(answer.outcome), pair) for answer, pair in zip(look_ups, balances)]
        for transfer, outcome in zip(self._in_flight, outcomes):
            if outcome not in (("COMMITTED", [-1, 1]), ("NOT_FOUND", [0, 0])):
                yield f"{transfer.request_id!r} has the outcome and balances {outcome}"
        if len({name for name, _ in outcomes}) != 2:
            yield "expected both committed and lost transfers among those in flight"
        self._execute_all(self._in_flight)

    def _check_stored_state(self) -> Iterator[str]:
        """Resends every request. The last ones scan all rows, and the others must be duplicates."""
        answers = self._execute_all([transaction for transaction, _ in self._confirmed])
        for (transaction, expected), actual in zip(self._confirmed, answers):
            for name in COMPARED_FIELDS:
                if getattr(actual, name) != getattr(expected, name):
                    yield (f"{transaction.request_id!r}: {name} is {getattr(actual, name)!r:.300}, "
                           f"expected {getattr(expected, name)!r:.300}")
            if transaction.operations[0].kind != Operation.SCAN and not actual.duplicate:
                yield f"{transaction.request_id!r} was executed again"
        if any(pair != [-1, 1] for pair in self._read_in_flight_balances()):
            yield "a transfer that was in flight did not take effect exactly once"
        self._cluster.run_command("compare-replicas")
        for path in self._cluster.directory.glob("logs/*.log"):
            if re.search("corrupt data|(has|have) to recover", path.read_text(errors="replace")):
                yield f"{path} shows that the node took its data for damaged"

    def _write_checkpoints(self) -> None:
        """Fills the write buffer of every shard several times, so that old and new tables are merged."""
        for round_index in range(5):
            self._execute_all(make_fillers(b"%d" % round_index))


def check_fixture(program: Path, archive: Path) -> bool:
    directory = Path(tempfile.mkdtemp(prefix="tideline-compatibility-"))
    print(f"{archive.name} in {directory}", flush=True)
    with tarfile.open(archive) as tar_file:
        tar_file.extractall(directory)
    cluster = LocalCluster(program, directory)
    try:
        violations = list(FixtureCheck(cluster).check_cluster())
    finally:
        cluster.run_command("cluster", "down", "--force")
    print(f"{len(violations)} violations", *violations[:10], sep="\n  ")
    if not violations:
        shutil.rmtree(directory)
    return not violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the path of the tideline program")
    program = parser.parse_args().program.resolve()
    # SystemExit unwinds check_fixture, which stops the cluster.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    results = [check_fixture(program, archive) for archive in sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))]
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
