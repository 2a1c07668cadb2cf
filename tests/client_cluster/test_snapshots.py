"""Snapshot reads through the Python library and the command line."""

import asyncio
import base64
import json
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from local_cluster import BUILD_DIRECTORY, LocalCluster

from tideline import (
    AsyncClient,
    Cause,
    Client,
    ClientOptions,
    IdConflict,
    Invalid,
    Rejected,
    SnapshotRead,
    SnapshotRow,
    Transaction,
)

SITES = ("virginia", "oregon", "frankfurt", "tokyo", "singapore")
AWKWARD_BYTES = [
    *(b"", b'"quoted" \\ \x7f', b"line\n\x00", "été \u2028 \U0001f600".encode(), bytes(range(256))),
    # A surrogate, an overlong form, a code point that is too large, and a truncated sequence.
    *(b"\xed\xa0\x80", b"\xc0\xaf", b"\xf4\x90\x80\x80", b"\xe2\x82"),
]


def store_rows(client: Client, rows: list[SnapshotRow]) -> None:
    futures = []
    for start in range(0, len(rows), 50):
        transaction = Transaction()
        for row in rows[start:][:50]:
            transaction.put(*row)
        futures.append(client.submit(transaction))
    for future in futures:
        future.result().require_commit()


def decode_member(record: dict[str, Any], name: str) -> bytes:
    return record[name].encode() if name in record else base64.b64decode(record[name + "_base64"])


def parse_export(text: str) -> list[SnapshotRow]:
    header, *records, trailer = map(json.loads, text.rstrip("\n").split("\n"))
    assert (header["format"], header["version"]) == ("tideline-export", 1)
    assert trailer == {"row_count": len(records)}
    return [
        SnapshotRow(
            decode_member(record, "partition"),
            decode_member(record, "item"),
            int(record["integer"]) if "integer" in record else decode_member(record, "bytes"),
        )
        for record in records
    ]


def start_export(cluster: LocalCluster, *flags: str, **options: Any) -> subprocess.Popen[str]:
    command = [BUILD_DIRECTORY / "tideline", "export", "--dir", cluster.directory, *flags]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True, **options)


@pytest.fixture(scope="module")
def bulk_rows(cluster: LocalCluster) -> list[SnapshotRow]:
    """Rows that take many pages on one shard, more than an export reads ahead."""
    generator = random.Random(1)
    rows = [SnapshotRow(b"bulk", b"%04d" % index, generator.randbytes(20_000)) for index in range(500)]
    with Client(cluster.endpoints, ClientOptions(timeout=120)) as client:
        store_rows(client, rows)
    return rows


def test_token_gives_read_your_writes_at_every_site(cluster: LocalCluster, client: Client) -> None:
    write = Transaction().add("virginia/own", "count", 1).add("tokyo/own", "count", 1)
    read = Transaction().get("virginia/own", "count").get("tokyo/own", "count")
    for count, endpoint in enumerate(cluster.endpoints, 1):
        with Client(endpoint, ClientOptions(timeout=120)) as reader:
            token = client.execute(write).require_commit().token
            result = reader.read_snapshot(read, token=token)
            assert isinstance(result, SnapshotRead) and result.values == {0: count, 1: count}
            assert result.token >= token


def test_every_settled_result_has_a_token(client: Client) -> None:
    write = Transaction().add("oregon/tokens", "count", 1)
    results = [
        client.execute(write, request_id="first"),
        client.execute(write, request_id="first"),
        client.look_up("oregon/tokens", "first"),
        client.execute(Transaction().get("oregon/tokens", "count")),
        client.execute(Transaction().add("oregon/tokens", "count", -2, min=0)),
        client.execute(Transaction().delete("oregon/tokens", "count"), request_id="first"),
        client.transact(lambda transaction: transaction.get("oregon/tokens", "count")),
    ]
    assert isinstance(results[4], Rejected) and isinstance(results[5], IdConflict)
    for result in results:
        assert result.token >= results[0].token > b"", result


def test_fresh_read_sees_a_confirmed_write_without_a_token(client: Client) -> None:
    client.execute(Transaction().put("singapore/fresh", "i", 5)).require_commit()
    read = Transaction().get("singapore/fresh", "i").check_equals("singapore/fresh", "i", 5)
    assert client.read_snapshot(read, fresh=True).require_snapshot().values == {0: 5}
    result = client.read_snapshot(read.check_absent("singapore/fresh", "i"), fresh=True)
    assert isinstance(result, Rejected) and result.failed_operation == 2


def test_write_and_malformed_token_are_invalid(client: Client) -> None:
    assert isinstance(client.read_snapshot(Transaction().put("p", "i", 1)), Invalid)
    result = client.read_snapshot(Transaction().get("p", "i"), token=b"token")
    assert isinstance(result, Invalid) and "token is malformed" in result.message


def test_commands_read_locally_with_a_token(cluster: LocalCluster) -> None:
    token = cluster.run_command("add", "tokyo/command", "count", "7", "--print-token").strip()
    flags = ("--local", "--token", token, "--max-staleness", "1m", "--site", "frankfurt")
    assert cluster.run_command("get", "tokyo/command", "count", *flags) == "7\n"
    assert cluster.run_command("scan", "tokyo/command", *flags) == "count\t7\n"
    assert "requires --local" in cluster.run_command("get", "p", "i", "--token", token, expected_status=1)
    assert "--token" in cluster.run_command("get", "p", "i", "--local", "--token", "", expected_status=1)


def test_pinned_snapshot_ignores_later_writes(cluster: LocalCluster, client: Client) -> None:
    rows = sorted(SnapshotRow(b"pin%d" % index, item, index) for index in range(60) for item in (b"", b"b"))
    store_rows(client, rows)
    snapshot = client.pin_snapshot()

    async def check_async_client() -> None:
        async with AsyncClient(cluster.endpoints, ClientOptions(timeout=120)) as async_client:
            async_snapshot = await async_client.pin_snapshot()
            write = Transaction().delete("pin7", "b").put("pin-new", "b", 1)
            (await async_client.execute(write)).require_commit()
            assert sorted([row async for row in async_snapshot.iterate_rows("pin")]) == rows
            assert len([name async for name in async_snapshot.iterate_partitions("pin")]) == 60
            assert (await async_snapshot.sum_item("b", "pin")).total == sum(range(60))

    asyncio.run(check_async_client())
    assert sorted(snapshot.iterate_rows("pin")) == rows
    assert sorted(snapshot.iterate_rows("pin", item="")) == rows[::2]
    assert sorted(snapshot.iterate_partitions("pin")) == [row.partition for row in rows[::2]]
    assert snapshot.sum_item("b", "pin5").total == 5 + sum(range(50, 60))


def test_sum_is_exact_during_transfers(cluster: LocalCluster, client: Client) -> None:
    accounts = [f"{site}/sum{index}" for site in SITES for index in range(10)]
    store_rows(client, [SnapshotRow(account.encode(), b"funds", 1 << 62) for account in accounts])
    is_done = threading.Event()

    def transfer_funds() -> None:
        while not is_done.is_set():
            pairs = [random.sample(accounts, 2) for _ in range(20)]
            transfers = [
                Transaction().add(payer, "funds", -3).add(payee, "funds", 3) for payer, payee in pairs
            ]
            for future in [client.submit(transfer) for transfer in transfers]:
                future.result().require_commit()

    with ThreadPoolExecutor() as executor:
        load = executor.submit(transfer_funds)
        try:
            for site in SITES:
                assert cluster.run_command("sum", "funds", "--site", site) == f"{50 << 62}\n"
        finally:
            is_done.set()
        load.result()
    cluster.run_command("put", "tokyo/text", "funds", "many")
    assert "holds bytes in 1 of 51" in cluster.run_command("sum", "funds", expected_status=1)
    assert "prefix none has" in cluster.run_command("sum", "funds", "--prefix=none", expected_status=5)
    assert "0 rows: no partition has the item Funds" in cluster.run_command("sum", "Funds", expected_status=5)
    client.execute(Transaction().add("ledger/1", "net", 5).add("ledger/2", "net", -5)).require_commit()
    assert cluster.run_command("sum", "net") == "0\n"
    assert cluster.run_command("sum", "net", "--count") == "0\t2\n"


def test_export_is_lossless_and_equal_at_every_site(cluster: LocalCluster, client: Client) -> None:
    rows = [SnapshotRow(b"export" + text, text, text) for text in AWKWARD_BYTES]
    for integer in (0, -(1 << 63), (1 << 63) - 1, *range(1000, 4000)):
        rows.append(SnapshotRow(b"export%d" % integer, b"integer", integer))
    store_rows(client, rows)
    exports = {cluster.run_command("export", "--prefix", "export", "--site", site) for site in SITES[::2]}
    assert len(exports) == 1
    assert sorted(parse_export(exports.pop())) == sorted(rows)


def test_export_reports_a_failed_output(cluster: LocalCluster) -> None:
    with open("/dev/full", "w") as output, start_export(cluster, stdout=output) as process:
        assert "incomplete" in process.communicate()[1]
    assert process.returncode == 1


def test_export_outlasts_its_lease_while_the_reader_pauses(
    cluster: LocalCluster, bulk_rows: list[SnapshotRow]
) -> None:
    with start_export(cluster, "--prefix", "bulk", stdout=subprocess.PIPE) as process:
        header = process.stdout.readline()
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(18)
        assert parse_export(header + process.stdout.read()) == bulk_rows
    assert process.returncode == 0


def test_export_survives_the_crash_of_its_node(cluster: LocalCluster, bulk_rows: list[SnapshotRow]) -> None:
    with start_export(cluster, "--prefix", "bulk", "--site", "virginia", stdout=subprocess.PIPE) as process:
        header = process.stdout.readline()
        cluster.run_command("cluster", "fault", "kill", "virginia")
        text = header + process.stdout.read()
    cluster.run_command("cluster", "up")
    assert process.returncode == 0
    assert parse_export(text) == bulk_rows


def test_export_that_loses_the_cluster_fails_without_a_trailer(
    cluster: LocalCluster, bulk_rows: list[SnapshotRow]
) -> None:
    with start_export(cluster, "--prefix", "bulk", "--timeout", "15", stdout=subprocess.PIPE) as process:
        assert "tideline-export" in process.stdout.readline()
        cluster.run_command("cluster", "down")
        output, errors = process.stdout.read(), process.stderr.read()
    cluster.run_command("cluster", "up")
    assert '"row_count"' not in output and "not read to its end" in errors
    assert process.returncode in (3, 4)


def test_write_is_stamped_above_its_token(cluster: LocalCluster, client: Client) -> None:
    write = Transaction().put("token-order", "item", 1)
    token = client.execute(write).require_commit().token

    def shift_token(seconds: int) -> bytes:
        return token[:-8] + (int.from_bytes(token[-8:]) + seconds * 10**6).to_bytes(8)

    assert client.execute(write, token=shift_token(1)).require_commit().stamp[:8] > shift_token(1)[-8:]
    output = cluster.run_command("delete", "p", "absent", "--token", shift_token(3).hex(), "--print-token")
    assert bytes.fromhex(output) > shift_token(3)
    assert client.execute(write, token=shift_token(86_400), allow_resend=False).cause is Cause.TOKEN_TIMEOUT
    assert "another cluster" in client.execute(write, token=token[:1] + bytes(8) + token[-8:]).message
    assert "malformed" in client.execute(write, token=b"\0").message
    assert client.execute(write).require_commit().token < shift_token(3600)
