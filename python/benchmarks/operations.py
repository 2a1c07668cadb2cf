"""Times every operation through the Python library, on a temporary five-site cluster.

The cases have the names of those of `tideline bench operations`. Each row has the median latency of one
request at a time, then the throughput and this process's CPU time with many lanes on separate keys.
"""

import argparse
import asyncio
import contextlib
import os
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from tideline import (
    AsyncClient,
    AsyncInteractiveTransaction,
    Client,
    ClientOptions,
    InteractiveTransaction,
    Row,
    ScanRange,
    Transaction,
    multiply_divide,
)

MAX_BYTES_IN_FLIGHT = 8 << 20
MAX_LANE_COUNT = 2048
MAX_THREAD_COUNT = 64
LATENCY_REQUEST_COUNT = 3
OPTIONS = ClientOptions(timeout=60)
ROW_FORMAT = "{:<32}{:<10}{:>14}{:>7}{:>17}{:>20}"


@dataclass(frozen=True)
class Lane:
    partition: str
    # The request id of the transaction that prepared this lane.
    preparation_id: bytes


@dataclass(frozen=True)
class Case:
    name: str
    # Builds a transaction for a partition. Without it, the case is a look-up or rewrites what it prepared.
    build_transaction: Callable[[str], Transaction] | None
    # The item "value" and the rows that each lane stores beforehand.
    value: bytes = b""
    rows: tuple[Row, ...] = ()
    # Bounds the number of lanes, together with the size of `value` and of `rows`.
    operation_count: int = 1

    def get_lane_count(self) -> int:
        transaction_bytes = len(self.value) + 150 * max(len(self.rows), self.operation_count)
        return max(1, min(MAX_BYTES_IN_FLIGHT // transaction_bytes, MAX_LANE_COUNT))


def make_value_cases(size_name: str, value: bytes) -> Iterator[Case]:
    builders: dict[str, Callable[[str], Transaction] | None] = {
        "get": lambda partition: Transaction().get(partition, "value"),
        "put": lambda partition: Transaction().put(partition, "value", value),
        "check equals": lambda partition: Transaction().check_equals(partition, "value", value),
        "interactive": None,
    }
    if len(value) < 1 << 20:
        builders["stamped put"] = lambda partition: Transaction().put_stamped(partition, "h/", value)
        builders["append 16 bytes"] = lambda partition: Transaction().append(partition, "value", value[:16])
    return (Case(f"{name}, {size_name}", builder, value) for name, builder in builders.items())


def make_row_cases(row_count: int) -> Iterator[Case]:
    rows = tuple(Row(b"row/%05d" % index, os.urandom(100)) for index in range(row_count))
    row_range = ScanRange.from_prefix("row/", row_count)

    def build_gets(partition: str) -> Transaction:
        transaction = Transaction()
        for row in rows:
            transaction.get(partition, row.item)
        return transaction

    builders: dict[str, Callable[[str], Transaction] | None] = {
        "scan": lambda partition: Transaction().scan(partition, row_range),
        "check range": lambda partition: Transaction().check_range(partition, row_range, rows),
        "gets": build_gets,
        "puts": lambda partition: build_puts(partition, rows),
        "interactive": None,
    }
    return (Case(f"{name}, {row_count} rows", builder, rows=rows) for name, builder in builders.items())


def build_puts(partition: str, rows: tuple[Row, ...]) -> Transaction:
    transaction = Transaction()
    for item, value in rows:
        transaction.put(partition, item, value)
    return transaction


def make_payout_case(name: str, payee_count: int, payee_site: str = "virginia") -> Case:
    def build_payout(partition: str) -> Transaction:
        transaction = Transaction().add(partition, "balance", -payee_count)
        for index in range(payee_count):
            transaction.add(f"{payee_site}/{partition}-{index}", "balance", 1)
        return transaction

    return Case(name, build_payout, operation_count=payee_count + 1)


def make_sweep_case(name: str, payee_count: int) -> Case:
    def build_sweep(partition: str) -> Transaction:
        transaction = Transaction()
        share = multiply_divide(transaction.read(partition, "balance").value_or(0), 1, payee_count)
        transaction.add(partition, "balance", -share * payee_count)
        for index in range(payee_count):
            transaction.add(f"virginia/{partition}-{index}", "balance", share)
        return transaction

    return Case(name, build_sweep, operation_count=payee_count + 2)


def make_cases() -> Iterator[Case]:
    yield make_payout_case("add", 0)
    yield Case(
        "check exists and absent",
        lambda partition: Transaction().check_exists(partition, "value").check_absent(partition, "absent"),
    )
    yield Case("look-up", None)
    yield Case("delete", lambda partition: Transaction().delete(partition, "value"))
    for size_name, size in (("100B", 100), ("64KiB", 64 << 10), ("1MiB", 1 << 20)):
        yield from make_value_cases(size_name, os.urandom(size))
    for row_count in (20, 1000, 10_000):
        yield from make_row_cases(row_count)
    yield make_payout_case("transfer, two regions", 1, "oregon")
    yield make_payout_case("payout, 100 accounts", 100)
    yield make_payout_case("payout, 5000 accounts", 5000)
    yield make_sweep_case("sweep, 1 account", 1)
    yield make_sweep_case("sweep, 5000 accounts", 5000)


def run_blocking_request(client: Client, case: Case, lane: Lane) -> None:
    def rewrite_items(transaction: InteractiveTransaction) -> None:
        if not case.rows:
            transaction.put(lane.partition, "value", transaction.get(lane.partition, "value") or b"")
            return
        for item, value in transaction.scan(lane.partition, ScanRange.from_prefix("row/", len(case.rows))):
            transaction.put(lane.partition, item, value)

    if case.build_transaction is not None:
        client.execute(case.build_transaction(lane.partition)).require_commit()
    elif case.name == "look-up":
        client.look_up(lane.partition, lane.preparation_id).require_commit()
    else:
        client.transact(rewrite_items).require_commit()


async def run_asyncio_request(client: AsyncClient, case: Case, lane: Lane) -> None:
    async def rewrite_items(transaction: AsyncInteractiveTransaction) -> None:
        if not case.rows:
            transaction.put(lane.partition, "value", await transaction.get(lane.partition, "value") or b"")
            return
        row_range = ScanRange.from_prefix("row/", len(case.rows))
        for item, value in await transaction.scan(lane.partition, row_range):
            transaction.put(lane.partition, item, value)

    if case.build_transaction is not None:
        (await client.execute(case.build_transaction(lane.partition))).require_commit()
    elif case.name == "look-up":
        (await client.look_up(lane.partition, lane.preparation_id)).require_commit()
    else:
        (await client.transact(rewrite_items)).require_commit()


def prepare_lanes(address: str, case: Case) -> list[Lane]:
    partitions = [f"virginia/{time.time_ns():x}-{index}" for index in range(case.get_lane_count())]
    rows = (Row(b"value", case.value), *case.rows)
    with Client(address, OPTIONS) as client:
        futures = [client.submit(build_puts(partition, rows)) for partition in partitions]
        results = [future.result().require_commit() for future in futures]
    return [Lane(partition, result.request_id) for partition, result in zip(partitions, results)]


def measure_threads(address: str, case: Case, all_lanes: list[Lane], duration: float) -> tuple[str, ...]:
    def run_lane(lane: Lane, end_time: float) -> int:
        request_count = 0
        while request_count == 0 or time.monotonic() < end_time:
            run_blocking_request(client, case, lane)
            request_count += 1
        return request_count

    def run_lanes(lanes: list[Lane], end_time: float) -> int:
        return sum(executor.map(run_lane, lanes, [end_time] * len(lanes)))

    with Client(address, OPTIONS) as client, ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        return measure_lanes(run_lanes, all_lanes[:MAX_THREAD_COUNT], duration)


def measure_tasks(address: str, case: Case, all_lanes: list[Lane], duration: float) -> tuple[str, ...]:
    async def run_lane(lane: Lane, end_time: float) -> int:
        request_count = 0
        while request_count == 0 or time.monotonic() < end_time:
            await run_asyncio_request(client, case, lane)
            request_count += 1
        return request_count

    async def run_lanes(lanes: list[Lane], end_time: float) -> int:
        return sum(await asyncio.gather(*(run_lane(lane, end_time) for lane in lanes)))

    client = AsyncClient(address, OPTIONS)
    with asyncio.Runner() as runner:
        figures = measure_lanes(lambda *arguments: runner.run(run_lanes(*arguments)), all_lanes, duration)
        runner.run(client.close())
    return figures


def measure_lanes(
    run_lanes: Callable[[list[Lane], float], int], lanes: list[Lane], duration: float
) -> tuple[str, ...]:
    """`run_lanes` sends on each lane until the given time, at least once, and returns the request count."""
    # The first round connects, and starts the threads.
    run_lanes(lanes[:MAX_THREAD_COUNT], 0)
    latencies = []
    for _ in range(LATENCY_REQUEST_COUNT):
        start_time = time.monotonic()
        run_lanes(lanes[:1], 0)
        latencies.append(time.monotonic() - start_time)
    start_time, initial_cpu_time = time.monotonic(), time.process_time()
    request_count = run_lanes(lanes, start_time + duration)
    return (
        f"{1e3 * statistics.median(latencies):.1f}",
        f"{len(lanes):,}",
        f"{request_count / (time.monotonic() - start_time):,.0f}",
        f"{1e6 * (time.process_time() - initial_cpu_time) / request_count:,.1f}",
    )


@contextlib.contextmanager
def start_cluster(program: Path) -> Iterator[str]:
    """Yield the address of the node in Virginia."""
    with tempfile.TemporaryDirectory() as directory:
        try:
            subprocess.run([program, "cluster", "up", "--dir", directory], check=True, stdout=subprocess.PIPE)
            yield tomllib.loads(Path(directory, "cluster.toml").read_text())["nodes"][0]["client_address"]
        finally:
            subprocess.run([program, "cluster", "down", "--dir", directory], stdout=subprocess.PIPE)


def print_table(address: str, cases: list[Case], duration: float) -> None:
    print(ROW_FORMAT.format("case", "call", "confirmed ms", "lanes", "confirmed per s", "client CPU us each"))
    for case in cases:
        lanes = prepare_lanes(address, case)
        for call, measure_case in (("asyncio", measure_tasks), ("blocking", measure_threads)):
            figures = measure_case(address, case, lanes, duration)
            print(ROW_FORMAT.format(case.name, call, *figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="path of the tideline program")
    parser.add_argument("--filter", default="", help="only the cases whose name contains this text")
    parser.add_argument("--duration", type=float, default=0.3, help="seconds of each throughput measurement")
    arguments = parser.parse_args()
    cases = [case for case in make_cases() if arguments.filter in case.name]
    if not cases:
        parser.error(f"no case has {arguments.filter!r} in its name")
    with start_cluster(arguments.program.absolute()) as address:
        print_table(address, cases, arguments.duration)


if __name__ == "__main__":
    main()
