"""Measures the CPU time of the Python library. The argument is the address of client_benchmark's node."""

import asyncio
import sys
import time
from collections.abc import Callable

import grpc

from tideline import AsyncClient, Client, Transaction, generate_request_id
from tideline.v1 import tideline_pb2 as proto

LARGE_VALUE = bytes(1 << 20)


def build_transfer() -> Transaction:
    transaction = Transaction().add("virginia/1234567", "balance", -100, min=0)
    transaction.add("oregon/7654321", "balance", 99, must_exist=True).add("virginia/fees", "balance", 1)
    return transaction.put_stamped("virginia/1234567", "h/", bytes(50)).put_stamped(
        "oregon/7654321", "h/", bytes(50)
    )


def build_payout() -> Transaction:
    transaction = Transaction()
    for index in range(5000):
        transaction.add("oregon/7654321", "balance", index, must_exist=True)
    return transaction


Build = Callable[[], Transaction]
# The name, the requests in flight, and the builder.
CASES: list[tuple[str, int, Build]] = [
    ("transfer", 1000, build_transfer),
    ("get 8 bytes", 1000, lambda: Transaction().get("virginia/1234567", "8")),
    ("scan 1000 rows", 10, lambda: Transaction().scan("virginia/1234567")),
    ("payout 5000 adds", 2, build_payout),
    ("put 1 MiB", 10, lambda: Transaction().put("p", "i", LARGE_VALUE)),
    ("get 1 MiB", 10, lambda: Transaction().get("p", "1048576")),
]
ROUND_COUNT = 10


def run_blocking(concurrency: int, build_transaction: Build) -> None:
    with Client(sys.argv[1]) as client:
        for _ in range(ROUND_COUNT):
            for future in [client.submit(build_transaction(), on_provisional=id) for _ in range(concurrency)]:
                future.result().require_commit()


def run_asyncio(concurrency: int, build_transaction: Build) -> None:
    async def execute_requests(client: AsyncClient) -> None:
        for _ in range(ROUND_COUNT):
            (await client.execute(build_transaction(), on_provisional=id)).require_commit()

    async def run_tasks() -> None:
        async with AsyncClient(sys.argv[1]) as client:
            await asyncio.gather(*(execute_requests(client) for _ in range(concurrency)))

    asyncio.run(run_tasks())


def run_unary(concurrency: int, build_transaction: Build) -> None:
    """Call Execute without the library, as a program with generated stubs does."""
    with grpc.insecure_channel(sys.argv[1]) as channel:
        execute = channel.unary_unary(
            "/tideline.v1.Tideline/Execute", response_deserializer=proto.Answer.FromString
        )
        for _ in range(ROUND_COUNT * concurrency):
            header = proto.Transaction(request_id=generate_request_id()).SerializeToString()
            assert execute(header + build_transaction().encode_operations()).outcome == proto.COMMITTED


def main() -> None:
    for name, concurrency, build_transaction in CASES:
        for run_case in (run_blocking, run_asyncio, run_unary):
            start_time = time.process_time()
            run_case(concurrency, build_transaction)
            cpu_us = 1e6 * (time.process_time() - start_time) / (concurrency * ROUND_COUNT)
            print(f"{name:18} {run_case.__name__:14} {cpu_us:9.1f} us CPU each")


if __name__ == "__main__":
    main()
