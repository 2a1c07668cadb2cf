"""Snapshot reads against a scripted node."""

import asyncio
import time

import pytest
from fake_node import FakeNode

from tideline import (
    AsyncClient,
    Cause,
    Client,
    ClientOptions,
    Committed,
    SnapshotError,
    SnapshotRead,
    Transaction,
)
from tideline.v1 import tideline_pb2 as proto

OPTIONS = ClientOptions(timeout=60)
PIN = proto.Answer(outcome=proto.SNAPSHOT, token=b"pin", page=proto.Page(shard_count=1))
EXPIRED = proto.Answer(
    outcome=proto.ABORTED, abort_reason=proto.UNAVAILABLE, cause=proto.CAUSE_SNAPSHOT_EXPIRED
)


def make_page(**fields: object) -> list[proto.Answer]:
    return [proto.Answer(outcome=proto.SNAPSHOT, page=fields)]


def test_local_read_is_resent_and_is_no_commit() -> None:
    answer = proto.Answer(outcome=proto.SNAPSHOT, token=b"later", results=[proto.Result(integer_value=0)])
    with FakeNode([EXPIRED], [answer]) as node, Client(node.address, OPTIONS) as client:
        result = client.read_snapshot(Transaction().get("p", "i"), token=b"earlier", max_staleness=0.0001)
    assert isinstance(result, SnapshotRead) and not isinstance(result, Committed)
    assert not hasattr(result, "require_commit")
    assert (result.values, result.token) == ({0: 0}, b"later")
    expected = proto.ReadOptions(mode=proto.ReadOptions.LOCAL, token=b"earlier", max_staleness_ms=1)
    assert [send.read_options for send in node.sends] == [expected, expected]


def test_sum_follows_cursors_through_an_empty_page() -> None:
    pages = [
        make_page(sum_high=-1, sum_low=5, integer_count=2, next_cursor=b"a"),
        make_page(next_cursor=b"b"),
        make_page(sum_low=1, integer_count=1, bytes_count=4),
    ]
    with FakeNode([PIN], *pages) as node, Client(node.address, OPTIONS) as client:
        item_sum = client.pin_snapshot().sum_item("")
    assert (item_sum.total, item_sum.integer_count, item_sum.bytes_count) == (6 - (1 << 64), 3, 4)
    assert [send.read_options.page.cursor for send in node.sends[1:]] == [b"", b"a", b"b"]
    assert node.sends[1].read_options.page.HasField("item")


def test_later_shard_runs_ahead_but_its_rows_follow() -> None:
    def make_rows(partition: bytes, value: int, cursor: bytes) -> list[proto.Answer]:
        return make_page(rows=[proto.Page.Row(partition=partition, integer_value=value)], next_cursor=cursor)

    pages = [
        *(make_rows(b"a", 0, b"1"), make_rows(b"b", 3, b"1")),
        *(make_rows(b"a", 1, b"2"), make_rows(b"b", 4, b"")),
        make_rows(b"a", 2, b""),
    ]
    with FakeNode(make_page(shard_count=2), *pages) as node, Client(node.address, OPTIONS) as client:
        assert [row.value for row in client.pin_snapshot().iterate_rows()] == [0, 1, 2, 3, 4]
    assert [send.read_options.page.shard for send in node.sends[1:]] == [0, 1, 0, 1, 0]


def test_expired_pin_ends_the_pass_with_an_error() -> None:
    first_page = make_page(partitions=[b"p"], next_cursor=b"a")
    with FakeNode([PIN], first_page, [EXPIRED]) as node, Client(node.address, OPTIONS) as client:
        partitions = client.pin_snapshot().iterate_partitions()
        assert next(partitions) == b"p"
        with pytest.raises(SnapshotError) as raised:
            next(partitions)
    assert raised.value.result.cause is Cause.SNAPSHOT_EXPIRED
    assert raised.value.result.counts.send_count == 1


def test_lease_is_renewed_only_while_the_snapshot_exists() -> None:
    with FakeNode([PIN]) as node, Client(node.address, OPTIONS) as client:
        snapshot = client.pin_snapshot()
        deadline = time.monotonic() + 60
        while len(node.sends) < 2 and time.monotonic() < deadline:
            time.sleep(0.05)
        assert node.sends[1].read_options == proto.ReadOptions(mode=proto.ReadOptions.PINNED, token=b"pin")
        del snapshot
        time.sleep(0.5)
        send_count = len(node.sends)
        time.sleep(5)
        assert len(node.sends) == send_count


def test_renewal_passes_the_requests_that_wait_for_capacity() -> None:
    async def pin_and_write(node: FakeNode) -> None:
        async with AsyncClient(node.address, ClientOptions(timeout=3600, max_pending_requests=1)) as client:
            snapshot = await client.pin_snapshot()
            write = asyncio.ensure_future(client.execute(Transaction().put("p", "i", 1)))
            async with asyncio.timeout(60):
                while not any(send.read_options.token == snapshot.token for send in node.sends):
                    await asyncio.sleep(0.05)
            assert not write.done()

    with FakeNode([PIN], []) as node:
        asyncio.run(pin_and_write(node))
