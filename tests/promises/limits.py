"""Sends each limit of tideline.proto at its value and one past it, and malformed transactions."""

import asyncio
import itertools
import multiprocessing
import random
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import grpc

from client import CHANNEL_OPTIONS, PROGRESS_TIMEOUT_SECONDS, Client
from local_cluster import LocalCluster
from stubs import Message, Operation, api, make_operation, services

MIB = 1 << 20
RESULT_OVERHEAD = 10
MAX_STREAM_COUNT = 4096
STREAM_CHUNK_SIZE = 16
PARTITION = b"limits"
request_numbers = itertools.count()


def make_transaction(*operations: Message) -> Message:
    return api.Transaction(request_id=b"%d" % next(request_numbers), operations=operations)


def make_put(item: bytes, size: int = 1, partition: bytes = PARTITION, kind: int = Operation.PUT) -> Message:
    return make_operation(kind, partition, item, bytes_value=b"v" * size)


def make_puts_of_total_size(total_size: int) -> Message:
    """Returns 8 puts whose partitions, items and values have total_size bytes."""
    value_size = MIB - len(PARTITION) - 1
    sizes = [value_size] * 7 + [value_size + total_size - 8 * MIB]
    return make_transaction(*(make_put(b"%d" % index, size) for index, size in enumerate(sizes)))


def make_rows(row_count: int) -> Message:
    return make_transaction(*(make_put(b"%05d" % index, partition=b"rows") for index in range(row_count)))


def make_scan(**fields: Any) -> Message:
    return make_transaction(make_operation(Operation.SCAN, b"rows", **fields))


# The name, the largest valid size, and the function that builds a transaction of a size.
SIZE_LIMITS: list[tuple[str, int, Callable[[int], Message]]] = [
    ("partition", 1024, lambda size: make_transaction(make_put(b"", partition=b"p" * size))),
    ("item", 1040, lambda size: make_transaction(make_put(b"i" * size))),
    ("stamped item", 1024, lambda size: make_transaction(make_put(b"s" * size, kind=Operation.STAMPED_PUT))),
    ("lower bound", 1041, lambda size: make_scan(item=b"i" * size)),
    ("upper bound", 1041, lambda size: make_scan(end_item=b"i" * size)),
    ("value", MIB, lambda size: make_transaction(make_put(b"large", size))),
    ("request_id", 255, lambda size: api.Transaction(request_id=b"r" * size, operations=[make_put(b"")])),
    ("operation count", 20_000, make_rows),
    ("keys and values", 8 * MIB, make_puts_of_total_size),
    ("scan count", 1000, lambda count: make_transaction(*make_scan(limit=1).operations[:] * count)),
    ("scan limit", 10_000, lambda size: make_scan(limit=size)),
]


def list_malformed_transactions() -> dict[str, Message]:
    """Each contains a valid put of the item `invalid` where it can, which must not take effect."""
    put = make_put(b"invalid")
    unknown_field = Operation.FromString(put.SerializeToString() + b"\xf8\x07\x01")
    return {
        "no operation": make_transaction(),
        "no request_id": api.Transaction(operations=[put]),
        "empty partition": make_transaction(put, make_put(b"", partition=b"")),
        "unknown kind": make_transaction(put, make_operation(99, PARTITION)),
        "unknown field": make_transaction(unknown_field),
        "unused field": make_transaction(put, make_operation(Operation.GET, PARTITION, amount=1)),
        "put without a value": make_transaction(put, make_operation(Operation.PUT, PARTITION)),
        "put with two values": make_transaction(
            put, make_operation(Operation.PUT, PARTITION, bytes_value=b"", integer_value=0)),
        "look-up among other operations": make_transaction(
            put, make_operation(Operation.LOOK_UP, PARTITION, b"id")),
    }


def execute_transaction(client: Client, transaction: Message) -> Message:
    return client.execute(transaction, random.Random(transaction.request_id), timeout=60)


def compare_values(name: str, actual: object, expected: object) -> Iterator[str]:
    if actual != expected:
        yield f"{name}: {str(actual)[:200]}, expected {str(expected)[:200]}"


def check_size_limits(client: Client) -> Iterator[str]:
    invalid_transactions = list_malformed_transactions()
    for name, limit, build_transaction in SIZE_LIMITS:
        answer = execute_transaction(client, build_transaction(limit))
        yield from compare_values(f"{name} of {limit}", (answer.outcome, answer.error_message),
                                  (api.COMMITTED, ""))
        invalid_transactions[f"{name} of {limit + 1}"] = build_transaction(limit + 1)
    for name, transaction in invalid_transactions.items():
        answer = execute_transaction(client, transaction)
        yield from compare_values(name, (answer.outcome, bool(answer.error_message)), (api.INVALID, True))
    absence = make_transaction(make_operation(Operation.CHECK_ABSENT, PARTITION, b"invalid"),
                               make_operation(Operation.CHECK_ABSENT, b"rows", b"20000"))
    yield from compare_values("absence of INVALID writes", execute_transaction(client, absence).outcome,
                              api.COMMITTED)


def check_result_limits(client: Client) -> Iterator[str]:
    """Reads the rows that check_size_limits wrote."""
    for limit, end_item in ((0, b"10000"), (10_000, b"")):
        entries = execute_transaction(client, make_scan(limit=limit, end_item=end_item)).results[0].entries
        yield from compare_values(f"scan with limit {limit}", [entry.item for entry in entries],
                                  [b"%05d" % index for index in range(10_000)])
    answer = execute_transaction(client, make_scan(end_item=b"10001"))
    yield from compare_values("scan of 10,001 rows without a limit", (answer.outcome, answer.reject_reason),
                              (api.REJECTED, api.RESULT_TOO_LARGE))
    get_large = make_operation(Operation.GET, PARTITION, b"large")
    last_size = MIB - 8 * RESULT_OVERHEAD
    answer = execute_transaction(client, make_transaction(
        make_put(b"last", last_size), *[get_large] * 7, make_operation(Operation.GET, PARTITION, b"last")))
    yield from compare_values("results of 8 MiB", [len(result.bytes_value) for result in answer.results],
                              [MIB] * 7 + [last_size])
    rejections = {
        api.RESULT_TOO_LARGE: [get_large] * 8,
        api.VALUE_TOO_LARGE: [make_put(b"large", kind=Operation.APPEND)],
    }
    for reason, operations in rejections.items():
        answer = execute_transaction(client, make_transaction(*operations))
        yield from compare_values(api.RejectReason.Name(reason), (answer.outcome, answer.reject_reason),
                                  (api.REJECTED, reason))


def check_shard_limits(client: Client) -> Iterator[str]:
    """The limits on the bytes that one shard reads, and that its appends produce, to the byte."""
    checks = [make_operation(Operation.CHECK_EXISTS, PARTITION, b"check%d" % index) for index in range(65)]
    appends = [make_put(b"append%d" % index, kind=Operation.APPEND) for index in range(17)]
    for name, operations in (("checked values", checks), ("appended values", appends)):
        # The last operation counts 1 byte, and each other one 1 MiB.
        for operation, size in zip(operations, [MIB] * (len(operations) - 1) + [1]):
            put = make_put(operation.item, size - len(operation.bytes_value))
            execute_transaction(client, make_transaction(put))
        for count, outcome in ((len(operations), api.REJECTED), (len(operations) - 1, api.COMMITTED)):
            answer = execute_transaction(client, make_transaction(*operations[:count]))
            yield from compare_values(f"outcome with {count} {name}", answer.outcome, outcome)
    answer = execute_transaction(client, make_transaction(*[checks[0]] * len(checks)))
    yield from compare_values("outcome with 65 checks of one key", answer.outcome, api.COMMITTED)


def get_call_status(call: Callable[[], object]) -> str:
    try:
        call()
    except grpc.RpcError as error:
        return str(error.code().name)
    return "OK"


def check_call_limits(client: Client) -> Iterator[str]:
    stub = client.stubs[client.nodes[0]]
    for size, expected_status in ((16 * MIB, "OK"), (16 * MIB + 1, "RESOURCE_EXHAUSTED")):
        # The field's tag and length take 5 bytes.
        message = api.Transaction(request_id=b"r" * (size - 5))
        status = get_call_status(lambda: stub.Execute(message, timeout=PROGRESS_TIMEOUT_SECONDS))
        yield from compare_values(f"message of {message.ByteSize()} bytes", status, expected_status)
    for count, expected_status in ((65_536, "OK"), (65_537, "INVALID_ARGUMENT")):
        batch = api.ExecuteBatch(transactions=[api.Transaction()] * count)
        status = get_call_status(
            lambda: list(stub.ExecuteStream(iter([batch]), timeout=PROGRESS_TIMEOUT_SECONDS)))
        yield from compare_values(f"batch of {count} transactions", status, expected_status)
    status = get_call_status(lambda: stub.Execute(
        make_transaction(make_put(b"z", 9000)), PROGRESS_TIMEOUT_SECONDS, compression=grpc.Compression.Gzip))
    yield from compare_values("compressed request", status, "UNIMPLEMENTED")


async def open_stream(call: Any) -> str:
    """Exchanges one batch and leaves the stream open. Returns "OK", or the status that ended the stream."""
    try:
        await call.write(api.ExecuteBatch(transactions=[api.Transaction()]))
        await call.read()
    except (grpc.RpcError, asyncio.InvalidStateError):
        return str((await call.code()).name)
    return "OK"


async def close_stream(call: Any) -> None:
    await call.done_writing()
    await call.code()


async def count_stream_statuses(cluster: LocalCluster, stream_count: int) -> Counter[str]:
    address = list(cluster.nodes.values())[-1]["client_address"]
    async with grpc.aio.secure_channel(address, cluster.load_credentials("client-client"),
                                       CHANNEL_OPTIONS) as channel:
        stub = services.TidelineStub(channel)
        calls = []
        statuses: Counter[str] = Counter()
        # In chunks: grpc.aio 1.51 can hang when thousands of operations complete at once.
        for offset in range(0, stream_count, STREAM_CHUNK_SIZE):
            calls += [stub.ExecuteStream(timeout=PROGRESS_TIMEOUT_SECONDS)
                      for _ in range(min(STREAM_CHUNK_SIZE, stream_count - offset))]
            statuses.update(await asyncio.gather(*map(open_stream, calls[offset:])))
        for offset in range(0, stream_count, STREAM_CHUNK_SIZE):
            await asyncio.gather(*map(close_stream, calls[offset : offset + STREAM_CHUNK_SIZE]))
        return statuses


def open_excess_streams(cluster: LocalCluster) -> Counter[str]:
    return asyncio.run(count_stream_statuses(cluster, MAX_STREAM_COUNT + 1))


def check_stream_limit(cluster: LocalCluster) -> Iterator[str]:
    # grpc.aio 1.51 supports one event loop per process.
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        statuses = pool.apply_async(open_excess_streams, [cluster]).get(2 * PROGRESS_TIMEOUT_SECONDS)
    yield from compare_values("open streams", statuses, Counter(OK=MAX_STREAM_COUNT, RESOURCE_EXHAUSTED=1))


# In this order, since the later ones read the rows of the first.
LIMIT_CHECKS = [check_size_limits, check_result_limits, check_shard_limits, check_call_limits]
