"""The driver of the Python library. ../driver.py describes its input and output."""

import asyncio
import copy
import json
import operator
import sys
from datetime import UTC, datetime

import tideline

OPERATORS = {
    "add": operator.add,
    "subtract": operator.sub,
    "negate": operator.neg,
    "minimum": tideline.minimum,
    "maximum": tideline.maximum,
    "multiply_divide": tideline.multiply_divide,
    "select": tideline.select,
    "equal": operator.eq,
    "not_equal": operator.ne,
    "less": operator.lt,
    "less_or_equal": operator.le,
    "greater": operator.gt,
    "greater_or_equal": operator.ge,
    "and": operator.and_,
    "or": operator.or_,
    "now": tideline.get_cluster_time,
    "not": operator.invert,
}
OUTCOMES = {
    tideline.Committed: "committed",
    tideline.SnapshotRead: "snapshot",
    tideline.Rejected: "rejected",
    tideline.Aborted: "aborted",
    tideline.Unknown: "unknown",
    tideline.Invalid: "invalid",
    tideline.IdConflict: "id_conflict",
    tideline.Expired: "expired",
}


def build_operand(operand, reads):
    if operand is None:
        return None
    text, operands = operand["text"], [build_operand(child, reads) for child in operand["operands"]]
    match operand["kind"]:
        case "integer":
            return int(text)
        case "bytes":
            return bytes.fromhex(text)
        case "read":
            return reads[int(text)]
        case "exists" | "value_or" as method:
            return getattr(reads[int(text)], method)(*operands)
    return OPERATORS[operand["kind"]](*operands)


def build_transaction(operations):
    original, duplicate, reads = tideline.Transaction(), None, []
    for operation in operations:
        transaction = duplicate if operation["on_copy"] else original
        partition, item, end = (bytes.fromhex(operation[name]) for name in ("partition", "item", "end"))
        value, low, high, guard = (
            build_operand(operation.get(name), reads) for name in ("value", "min", "max", "guard")
        )
        if operation["is_prefix"]:
            end = tideline.ScanRange.from_prefix(item).end
        scan_range = tideline.ScanRange(item, end, operation["limit"], operation["reverse"])
        match operation["kind"]:
            case "copy":
                duplicate = copy.copy(original)
            case "guard":
                pass
            case "read":
                reads.append(transaction.read(partition, item))
            case "scan":
                transaction.scan(partition, scan_range)
            case "check_range":
                rows = [(bytes.fromhex(r["item"]), build_operand(r["value"], [])) for r in operation["rows"]]
                transaction.check_range(partition, scan_range, rows)
            case "add":
                transaction.add(partition, item, value, min=low, max=high, must_exist=operation["must_exist"])
            case "check":
                transaction.check(partition, value)
            case method:
                getattr(transaction, method)(partition, item, *([] if value is None else [value]))
        if guard is not None:
            transaction.only_if(guard)
    return original


def encode_value(value):
    if value is None:
        return "absent"
    return f"integer:{value}" if isinstance(value, int) else f"bytes:{value.hex()}"


def encode_result(result):
    encoded = {"outcome": OUTCOMES[type(result)]}
    for attribute, name, encode in [
        *((name, name, bytes.hex) for name in ("request_id", "id_partition", "stamp", "token")),
        *((name, name, lambda member: member.value) for name in ("reason", "cause")),
        ("message", "message", str),
        ("is_duplicate", "duplicate", bool),
        ("has_expired_results", "results_expired", bool),
        ("failed_operation", "failed_operation", int),
        ("retry_after", "retry_after_ms", lambda seconds: round(seconds * 1000)),
        ("stored_result", "stored", encode_result),
    ]:
        if getattr(result, attribute, None) is not None:
            encoded[name] = encode(getattr(result, attribute))
    encoded["values"] = {index: encode_value(value) for index, value in getattr(result, "values", {}).items()}
    encoded["rows"] = {
        index: [[item.hex(), encode_value(value)] for item, value in rows]
        for index, rows in getattr(result, "rows", {}).items()
    }
    return encoded


def print_event(command, event, result=None):
    print(json.dumps({"id": command["id"], "event": event, "result": result}), flush=True)


def create_client(command):
    tls = command.get("tls")
    options = tideline.ClientOptions(
        tls=tls and tideline.TlsOptions(*tls[:3], tls[3] or None),
        cluster_id=command["cluster_id"] or None,
        timeout=command["timeout_ms"] / 1000,
        failover_timeout=command["failover_timeout_ms"] / 1000,
        discover_nodes=command["discover_nodes"],
        resend_budget=command["resend_budget"],
    )
    return tideline.AsyncClient(command["endpoints"], options)


async def read_pinned(client, partition, item):
    snapshot = await client.pin_snapshot()
    item_sum = await snapshot.sum_item(item, partition)
    return {
        "outcome": "snapshot",
        "sum": [str(item_sum.total), item_sum.integer_count, item_sum.bytes_count],
        "partitions": [name.hex() async for name in snapshot.iterate_partitions(partition, item)],
        "pinned_rows": [
            [row.partition.hex(), row.item.hex(), encode_value(row.value)]
            async for row in snapshot.iterate_rows(partition, item)
        ],
    }


def encode_feed_transaction(transaction):
    changes = [
        [
            partition.hex(),
            item.hex(),
            encode_value(value) if amount is None else f"amount:{amount}",
            is_foreign,
        ]
        for partition, item, value, amount, is_foreign in transaction.changes
    ]
    return [transaction.stamp.hex(), transaction.request_id.hex(), transaction.is_primary, changes]


async def read_feed(client, command):
    names = ("from_oldest", "until_present", "unordered", "consumer_index", "consumer_count")
    options = tideline.FeedOptions(
        partition_prefix=bytes.fromhex(command["partition"]),
        **{name: bytes.fromhex(command[name]) for name in ("cursor", "end_cursor")},
        **{name: command[name] for name in names},
    )
    result = {"outcome": "ok", "transactions": []}
    try:
        async for batch in client.read_feed(options):
            result["transactions"] += map(encode_feed_transaction, batch.transactions)
            result["token"] = batch.cursor.hex()
            if len(result["transactions"]) >= command["max_count"]:
                break
    except tideline.FeedError as error:
        result |= {"outcome": error.kind.value, "message": str(error)}
    return result


async def run_command(clients, command):
    names = command.keys() & {"request_id", "id_partition", "token", "partition", "item"}
    options = {name: bytes.fromhex(command[name]) for name in names}
    transaction = build_transaction(command.get("operations", []))
    match command["command"]:
        case "connect":
            clients.append(create_client(command))
        case "close" if clients:
            await clients.pop().close()
        case "execute":
            if command["is_scoped"]:
                options["id_scope"] = tideline.IdScope.PARTITION
            if "request_time_ms" in command:
                options["request_time"] = datetime.fromtimestamp(command["request_time_ms"] / 1000, UTC)
            if command["provisional"]:
                options["on_provisional"] = lambda r: print_event(command, "provisional", encode_result(r))
                options["on_rollback"] = lambda: print_event(command, "rollback")
            return encode_result(await clients[0].execute(transaction, **options))
        case "look_up":
            return encode_result(await clients[0].look_up(**options))
        case "read_snapshot":
            options |= {
                "fresh": command["fresh"],
                "max_staleness": command["max_staleness_ms"] / 1000 or None,
            }
            return encode_result(await clients[0].read_snapshot(transaction, **options))
        case "read_feed":
            return await read_feed(clients[0], command)
        case "read_pinned":
            return await read_pinned(clients[0], **options)
    return {"outcome": "ok"}


async def answer_command(clients, command):
    try:
        result = await run_command(clients, command)
    except tideline.SnapshotError as error:
        result = encode_result(error.result)
    except Exception as error:
        result = {"outcome": "error", "message": repr(error)}
    print_event(command, "final", result)


async def main():
    clients = []
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer_command(clients, json.loads(line)))


asyncio.run(main())
