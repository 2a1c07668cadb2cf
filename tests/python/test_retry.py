"""The outcomes of requests, and the choice among endpoints."""

import asyncio
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from fake_node import COMMITTED, LAST_ABORT, PROVISIONAL, UNAVAILABLE, UNKNOWN, FakeNode, Mode, make_rejection

from tideline import (
    Aborted,
    AsyncClient,
    Cause,
    Client,
    ClientOptions,
    Committed,
    Failure,
    IdConflict,
    Invalid,
    NotCommittedError,
    Rejected,
    RequestCounts,
    TlsOptions,
    Transaction,
    Unknown,
    UnsettledError,
)
from tideline.v1 import tideline_pb2 as proto

OPTIONS = ClientOptions(timeout=60, failover_timeout=0.3)
WRITE = Transaction().add("alice", "balance", 1)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def test_reports_the_attempts_that_the_node_repeats():
    revocation = proto.Answer(outcome=proto.ABORTED, abort_reason=proto.ROLLED_BACK, provisional=True)
    events = []
    with FakeNode([PROVISIONAL, revocation, revocation, PROVISIONAL, COMMITTED]) as node:
        with Client(node.address, OPTIONS) as client:
            result = client.submit(
                WRITE,
                on_provisional=lambda result: events.append("provisional"),
                on_rollback=lambda: events.append("rollback"),
            ).result()
            client.execute(WRITE, allow_resend=False)
    assert events == ["provisional", "rollback", "provisional"]
    assert result.counts == RequestCounts(send_count=3, abort_count=2, rollback_count=1)
    assert [0 < send.resend_timeout_ms <= 45_000 for send in node.sends] == [True, False]


def test_reports_the_last_cause() -> None:
    refusal = proto.Answer(
        outcome=proto.ABORTED,
        abort_reason=proto.OVERLOADED,
        cause=proto.CAUSE_DISK_FULL,
        retry_after_ms=3_600_000,
    )
    with FakeNode([refusal]) as node, Client(node.address, OPTIONS) as client:
        result = client.execute(WRITE)
    assert isinstance(result, Aborted) and result.cause is Cause.DISK_FULL
    assert "cause: disk_full" in result.message
    assert {cause.value for cause in Cause} == set(proto.Cause.values())


def test_resends_same_id_with_age_after_retry_hint() -> None:
    refusal = proto.Answer(outcome=proto.ABORTED, abort_reason=proto.OVERLOADED, age=77, retry_after_ms=200)
    with FakeNode([refusal], [UNKNOWN], [COMMITTED]) as node, Client(node.address, OPTIONS) as client:
        start_time = time.monotonic()
        result = client.execute(WRITE).require_commit()
        assert time.monotonic() - start_time >= 0.2
    assert result.counts == RequestCounts(send_count=3, abort_count=1, refusal_count=1)
    assert [(send.request_id, send.age) for send in node.sends] == [
        (result.request_id, age) for age in (0, 77, 77)
    ]
    assert uuid.UUID(bytes=result.request_id).version == 7


def test_hands_refusals_to_caller_beyond_resend_budget() -> None:
    async def collect_refusals(address: str) -> list[object]:
        async with AsyncClient(address, replace(OPTIONS, resend_budget=100)) as client:
            results = asyncio.as_completed([client.execute(WRITE) for _ in range(1000)])
            # The long hint keeps the resent requests unfinished, and the last 256 are exempt.
            refusals: list[object] = [await next(results) for _ in range(1000 - 256)]
        assert not any("resend_budget" in repr(result) for result in await asyncio.gather(*results))
        return refusals

    refusal = proto.Answer(outcome=proto.ABORTED, abort_reason=proto.OVERLOADED, retry_after_ms=30_000)
    with FakeNode([refusal]) as node:
        for result in asyncio.run(collect_refusals(node.address)):
            assert isinstance(result, Aborted) and result.retry_after == 30


def test_refuses_empty_tls_file() -> None:
    with pytest.raises(ValueError, match="TLS file '/dev/null' is empty"):
        AsyncClient("127.0.0.1:1", ClientOptions(tls=TlsOptions("/dev/null", __file__, __file__)))


@pytest.mark.parametrize(
    "first_answer, request_id, expected_type",
    [(UNAVAILABLE, None, Aborted), (UNAVAILABLE, "chosen", Unknown), (UNKNOWN, None, Unknown)],
)
def test_reports_aborted_only_for_generated_id_whose_sends_all_aborted(
    first_answer: proto.Answer, request_id: str | None, expected_type: type
) -> None:
    with FakeNode([first_answer], [LAST_ABORT]) as node, Client(node.address, OPTIONS) as client:
        result = client.execute(WRITE, request_id=request_id)
    assert type(result) is expected_type
    with pytest.raises(NotCommittedError if expected_type is Aborted else UnsettledError):
        result.require_commit()


@pytest.mark.parametrize("outcome", [proto.UNKNOWN, proto.NOT_FOUND, proto.ID_CONFLICT])
def test_unsettled_result_is_neither_true_nor_false_nor_failure(outcome: proto.Outcome) -> None:
    with FakeNode([proto.Answer(outcome=outcome)]) as node, Client(node.address, OPTIONS) as client:
        result = client.execute(WRITE, allow_resend=False)
    assert not isinstance(result, Failure)
    for convert_result in (bool, lambda result: result.require_commit()):
        with pytest.raises(UnsettledError, match="may have committed") as error:
            convert_result(result)
        assert error.value.result is result and not isinstance(error.value, NotCommittedError)


@pytest.mark.parametrize("outcome", [proto.COMMITTED, proto.REJECTED, proto.ABORTED, proto.INVALID])
def test_settled_result_is_true_only_if_committed(outcome: proto.Outcome) -> None:
    with FakeNode([proto.Answer(outcome=outcome)]) as node, Client(node.address, OPTIONS) as client:
        assert bool(client.execute(WRITE, allow_resend=False)) == (outcome == proto.COMMITTED)


def test_id_conflict_has_stored_result() -> None:
    stored = proto.Answer(outcome=proto.COMMITTED, stamp=b"stamp", results=[proto.Result(integer_value=5)])
    with FakeNode([proto.Answer(outcome=proto.ID_CONFLICT, stored_answer=stored)]) as node:
        with Client(node.address, OPTIONS) as client:
            result = client.execute(WRITE, request_id="id")
    assert isinstance(result, IdConflict) and isinstance(result.stored_result, Committed)
    assert (result.stored_result.stamp, result.stored_result.values) == (b"stamp", {0: 5})


def test_sends_id_partition_only_if_set() -> None:
    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        assert client.execute(WRITE).require_commit().id_partition == b"alice"
        assert client.execute(WRITE, id_partition="orders").require_commit().id_partition == b"orders"
        assert isinstance(client.execute(WRITE, id_partition=bytes(1025)), Invalid)
        with pytest.raises(ValueError, match="id_partition is empty"):
            client.submit(WRITE, id_partition="")
    assert [send.id_partition for send in node.sends] == [b"", b"orders"]


def test_aborted_look_up_is_unknown() -> None:
    with FakeNode([LAST_ABORT]) as node, Client(node.address, OPTIONS) as client:
        assert isinstance(client.look_up("alice", "id"), Unknown)


def test_does_not_resend_settled_requests() -> None:
    script = (
        [make_rejection(3)],
        [proto.Answer(outcome=proto.ID_CONFLICT)],
        [proto.Answer(outcome=proto.INVALID)],
    )
    with FakeNode(*script) as node, Client(node.address, OPTIONS) as client:
        assert [type(client.execute(WRITE)) for _ in script] == [Rejected, IdConflict, Invalid]
    assert len(node.sends) == 3


def test_reports_every_withdrawn_provisional_answer() -> None:
    events: list[str] = []
    script = [PROVISIONAL, UNAVAILABLE], [PROVISIONAL, UNKNOWN], [PROVISIONAL, COMMITTED]
    with FakeNode(*script) as node, Client(node.address, OPTIONS) as client:
        future = client.submit(
            WRITE,
            on_provisional=lambda _: events.append("provisional"),
            on_rollback=lambda: events.append("rollback"),
        )
        assert future.result().require_commit().counts.rollback_count == 2
    assert events == ["provisional", "rollback", "provisional", "rollback", "provisional"]


def test_blocking_callback_is_logged_and_does_not_affect_request(caplog: pytest.LogCaptureFixture) -> None:
    with FakeNode([PROVISIONAL, COMMITTED]) as node, Client(node.address, OPTIONS) as client:
        client.submit(WRITE, on_provisional=lambda _: client.execute(WRITE)).result().require_commit()
    assert "must not call a method that blocks" in caplog.text


@pytest.mark.parametrize("mode, expected_type", [(Mode.DENYING, Invalid), (Mode.BREAKING_STREAMS, Unknown)])
def test_stream_error_ends_single_send(mode: Mode, expected_type: type) -> None:
    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        client.execute(WRITE).require_commit()
        node.mode = mode
        result = client.execute(WRITE, allow_resend=False)
    assert (type(result), result.counts.send_count) == (expected_type, 1)


@pytest.mark.parametrize("is_connected", [False, True])
def test_denied_call_with_callers_id_is_unknown(is_connected: bool) -> None:
    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        if is_connected:
            client.execute(WRITE, request_id="id").require_commit()
        node.mode = Mode.DENYING
        for result in (
            client.execute(WRITE, request_id="id"),
            client.look_up("p", "id"),
            client.transact(lambda transaction: transaction.get("p", "i"), request_id="id", id_partition="p"),
        ):
            assert isinstance(result, Unknown) and "lacks the role" in result.message


def test_oversized_request_is_invalid_without_send() -> None:
    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        assert isinstance(client.execute(Transaction().put("p", "i", bytes(17 << 20))), Invalid)
        assert isinstance(client.execute(WRITE, request_id=bytes(256)), Invalid)
    assert not node.sends


def test_full_client_holds_back_requests_and_close_ends_them() -> None:
    with FakeNode([]) as node, Client(node.address, replace(OPTIONS, max_pending_requests=1)) as client:
        future = client.submit(WRITE)
        wait_until(lambda: node.sends)
        result = client.execute(WRITE, timeout=0.2)
        assert isinstance(result, Aborted) and result.counts.send_count == 0
        client.close()
        assert isinstance(future.result(), Unknown)
        with pytest.raises(RuntimeError, match="closed"):
            client.execute(WRITE)


def test_asyncio_calls_share_batches_and_survive_cancellation() -> None:
    async def execute_writes(address: str) -> None:
        async with AsyncClient(address, replace(OPTIONS, max_pending_requests=100)) as client:
            tasks = [asyncio.create_task(client.execute(WRITE)) for _ in range(1000)]
            await asyncio.sleep(0)
            for task in tasks[::2]:
                task.cancel()
            for result in await asyncio.gather(*tasks[1::2]):
                result.require_commit()

    with FakeNode() as node:
        asyncio.run(execute_writes(node.address))
    assert node.batch_count < 250


@pytest.mark.parametrize("mode", [None, Mode.SILENT, Mode.CUT_OFF, Mode.BREAKING_STREAMS])
def test_fails_over_and_returns(mode: Mode | None) -> None:
    with FakeNode() as first, FakeNode() as second, Client(
        [first.address, second.address], OPTIONS
    ) as client:

        def is_served_by(node: FakeNode) -> bool:
            return client.execute(WRITE).require_commit().request_id in [
                send.request_id for send in node.sends
            ]

        wait_until(lambda: is_served_by(first))
        if mode is None:
            first.stop_server()
        else:
            first.mode = mode
        assert is_served_by(second)
        if mode is None:
            first.start_server()
        first.mode = Mode.SERVING
        wait_until(lambda: not is_served_by(second))


def test_return_to_preferred_endpoint_does_not_resend_unconfirmed_request() -> None:
    with FakeNode() as first, FakeNode([]) as second, ThreadPoolExecutor(1) as executor:
        first.stop_server()
        with Client([first.address, second.address], ClientOptions(timeout=5, failover_timeout=3)) as client:
            result = executor.submit(client.execute, WRITE)
            wait_until(lambda: second.sends)
            first.start_server()
            assert isinstance(result.result(), Unknown)
        assert not first.sends


def test_request_that_one_node_cannot_serve_moves_to_another() -> None:
    with FakeNode([UNAVAILABLE]) as first, FakeNode() as second:
        with Client([first.address, second.address], OPTIONS) as client:
            client.execute(WRITE).require_commit()


def test_rejected_local_reads_do_not_keep_a_client_on_a_cut_off_node() -> None:
    with FakeNode([make_rejection(0)]) as first, FakeNode([make_rejection(0)]) as second:
        first.mode = Mode.CUT_OFF
        with Client([first.address, second.address], OPTIONS) as client:
            read = Transaction().check_exists("alice", "balance")
            wait_until(lambda: isinstance(client.read_snapshot(read), Rejected) and second.sends)


def test_unreachable_endpoint_is_named_in_result() -> None:
    node = FakeNode()
    node.stop_server()
    with Client(node.address, OPTIONS) as client:
        result = client.execute(WRITE, timeout=0.3)
    assert isinstance(result, Aborted) and node.address in result.message


@pytest.mark.parametrize("endpoints", [[], ["127.0.0.1"]])
def test_refuses_invalid_endpoints(endpoints: list[str]) -> None:
    with pytest.raises(ValueError, match="endpoint"):
        Client(endpoints)


def test_two_clients_log_no_errors(caplog: pytest.LogCaptureFixture) -> None:
    with FakeNode([proto.Answer(outcome=proto.COMMITTED)]) as node:
        with Client(node.address) as first_client, Client(node.address) as second_client:
            for client in [first_client, second_client] * 100:
                client.execute(Transaction().put("p", "i", 1), timeout=60).require_commit()
    assert caplog.records == []
