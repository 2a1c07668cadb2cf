"""The Python library against a real cluster."""

import asyncio
import random
from pathlib import Path

from local_cluster import LocalCluster, run_cluster

from tideline import (
    Aborted,
    AsyncClient,
    AsyncInteractiveTransaction,
    Client,
    ClientOptions,
    InteractiveTransaction,
    Rejected,
    RejectReason,
    Row,
    ScanRange,
    TlsOptions,
    Transaction,
)


def test_executes_every_operation(client: Client) -> None:
    transaction = (
        Transaction().check_absent("all", "a").put("all", "a", "").put("all", "b", 0).put("all", "c", "x")
    )
    transaction.append("all", "c", "y").add("all", "d", -5, min=-5, max=0).put("all", "e", 1).delete(
        "all", "e"
    )
    transaction.check_exists("all", "a").check_equals("all", "d", -5).put_stamped("all", "h", 7)
    result = client.execute(transaction.get("all", "a").get("all", "b").get("all", "e")).require_commit()
    assert (result.values, result.rows) == ({11: b"", 12: 0, 13: None}, {})
    assert client.look_up("all", result.request_id).require_commit().values == result.values

    rows = [
        Row(b"a", b""),
        Row(b"b", 0),
        Row(b"c", b"xy"),
        Row(b"d", -5),
        Row(b"h" + result.stamp + b"\0\x0a", 7),
    ]
    read = Transaction().scan("all").scan("empty").check_range("all", ScanRange(reverse=True), rows[::-1])
    read_result = client.execute(read).require_commit()
    assert (read_result.rows, read_result.values) == ({0: rows, 1: []}, {})
    rejection = client.execute(Transaction().get("all", "a").add("all", "f", 1, must_exist=True))
    assert isinstance(rejection, Rejected)
    assert (rejection.failed_operation, rejection.reason) == (1, RejectReason.MISSING_KEY)


def test_concurrent_interactive_transactions_lose_no_update_and_see_no_phantom(cluster: LocalCluster) -> None:
    async def take_ticket(transaction: AsyncInteractiveTransaction) -> int:
        counter, rows = await asyncio.gather(
            transaction.get("virginia/counter", "next"), transaction.scan("oregon/tickets")
        )
        assert (counter or 0) == len(rows)
        transaction.put("virginia/counter", "next", len(rows) + 1)
        transaction.put("oregon/tickets", str(len(rows)), "taken")
        return len(rows)

    async def take_tickets(endpoint: str) -> list[int]:
        async with AsyncClient(endpoint, ClientOptions(timeout=120)) as client:
            results = await asyncio.gather(*(client.transact(take_ticket) for _ in range(3)))
        return [result.require_commit().return_value for result in results]

    async def run_clients() -> list[int]:
        return sum(await asyncio.gather(*map(take_tickets, cluster.endpoints[:3])), [])

    assert sorted(asyncio.run(run_clients())) == list(range(9))


def test_interactive_reads_see_earlier_writes(client: Client) -> None:
    stored = {b"": 1, b"a": 2, b"bb": 3, b"c": 4, b"d": 5}
    setup = Transaction()
    for item, value in stored.items():
        setup.put("virginia/model", item, value)
    client.execute(setup).require_commit()

    def run_random_steps(transaction: InteractiveTransaction) -> None:
        generator, model = random.Random(1), dict(stored)
        for _ in range(200):
            item = generator.choice([b"a", b"b", b"c", b"d"]) * generator.randrange(3)
            match generator.randrange(5):
                case 0:
                    transaction.delete("virginia/model", item)
                    model.pop(item, None)
                case 1:
                    transaction.add("virginia/model", item, 7)
                    model[item] = model.get(item, 0) + 7
                case 2:
                    assert transaction.get("virginia/model", item) == model.get(item)
                case _:
                    limit, reverse = generator.randint(0, 4), generator.random() < 0.5
                    rows = sorted((row for row in model.items() if row[0] >= item), reverse=reverse)
                    expected = rows[: limit or None]
                    assert (
                        transaction.scan("virginia/model", ScanRange(item, b"", limit, reverse)) == expected
                    )

    client.transact(run_random_steps).require_commit()


def test_interactive_scan_continues_past_deleted_rows_at_maximum_limit(client: Client) -> None:
    rows = [Row(b"%05d" % index, index) for index in range(10_010)]
    setup = Transaction()
    for row in rows:
        setup.put("virginia/long", *row)
    client.execute(setup).require_commit()
    deleted_row = rows.pop(5000)

    def scan_both_ways(transaction: InteractiveTransaction) -> list[list[Row]]:
        transaction.delete("virginia/long", deleted_row.item)
        return [
            transaction.scan("virginia/long", ScanRange(limit=10_000, reverse=reverse))
            for reverse in (False, True)
        ]

    assert client.transact(scan_both_ways).require_commit().return_value == [
        rows[:10_000],
        rows[::-1][:10_000],
    ]


def test_scan_without_limit_returns_whole_range_or_is_rejected(client: Client) -> None:
    rows = [Row(b"%05d" % index, index) for index in range(10_000)]
    setup = Transaction()
    for row in rows:
        setup.put("virginia/whole", *row)
    client.execute(setup).require_commit()
    scan = Transaction().scan("virginia/whole")

    def scan_rows(transaction: InteractiveTransaction) -> list[Row]:
        return transaction.scan("virginia/whole", ScanRange.from_prefix(""))

    assert client.execute(scan).require_commit().rows[0] == rows
    assert client.transact(scan_rows).require_commit().return_value == rows
    client.execute(Transaction().put("virginia/whole", "last", 0)).require_commit()
    check = Transaction().check_range("virginia/whole", ScanRange(), rows)
    for result in (client.execute(scan), client.transact(scan_rows), client.execute(check)):
        assert isinstance(result, Rejected) and result.reason is RejectReason.RESULT_TOO_LARGE


def test_tls_requires_client_certificate(tmp_path: Path) -> None:
    with run_cluster(tmp_path, "--tls") as cluster:
        (ca_file,) = cluster.directory.rglob("ca.crt")
        tls = TlsOptions(
            ca_file, ca_file.with_name("client-client.crt"), ca_file.with_name("client-client.key")
        )
        with Client(cluster.endpoints, ClientOptions(tls=tls, timeout=120)) as client:
            client.execute(Transaction().add("p", "i", 1)).require_commit()
        with Client(cluster.endpoints) as client:
            assert isinstance(client.execute(Transaction().add("p", "i", 1), timeout=1), Aborted)
        assert cluster.run_command("get", "p", "i") == "1\n"
