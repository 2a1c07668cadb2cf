"""Outcomes, resends, provisional answers and tokens, against a scripted node."""

import uuid

import pytest
from driver import TIMEOUT_SECONDS, wait_until
from operations import DEPOSIT, GET_BALANCE, make_operation
from scripted_node import (
    BROKEN_STREAM,
    COMMITTED,
    LAST_REFUSAL,
    NOT_FOUND,
    PROVISIONAL,
    SNAPSHOT,
    UNAVAILABLE,
    UNKNOWN,
    make_refusal,
    proto,
)

REJECTED = proto.Answer(outcome=proto.REJECTED, reject_reason=proto.BELOW_MIN)
INVALID = proto.Answer(outcome=proto.INVALID, error_message="the partition is empty")
REVOCATION = proto.Answer(outcome=proto.ABORTED, abort_reason=proto.ROLLED_BACK, provisional=True)


@pytest.mark.parametrize(
    "failure",
    [UNAVAILABLE, make_refusal(1), UNKNOWN, proto.Answer(), proto.Answer(outcome=99), BROKEN_STREAM],
    ids=["aborted", "refused", "unknown", "unspecified", "later_outcome", "broken_stream"],
)
def test_resend_has_the_same_id_and_operations(client, start_node, failure):
    node = start_node([failure], [failure], [COMMITTED])
    client.connect(node)
    result = client.commit(DEPOSIT, id_partition="orders")
    assert uuid.UUID(bytes=result.request_id).version == 7
    expected = proto.Operation(kind=proto.Operation.ADD, partition=b"ann", item=b"balance", amount=5)
    sends = [(send.request_id, send.id_partition, list(send.operations)) for send in node.sends]
    assert sends == 3 * [(result.request_id, b"orders", [expected])]


def test_send_carries_the_scope_of_its_id(client, start_node):
    node = start_node()
    client.connect(node)
    for is_scoped in (False, True):
        client.commit(DEPOSIT, request_id="order-1", id_partition="ann", is_scoped=is_scoped)
    assert [send.id_scope for send in node.sends] == [proto.ID_SCOPE_GLOBAL, proto.ID_SCOPE_PARTITION]


def test_every_send_carries_the_callers_request_time_and_no_other(client, start_node):
    node = start_node([UNKNOWN], [COMMITTED])
    client.connect(node)
    client.commit(DEPOSIT, request_id="order-1", request_time_ms=1_800_000_000_125)
    client.commit(DEPOSIT, request_id="order-2")
    assert [send.request_time for send in node.sends] == [1_800_000_000_125_000, 1_800_000_000_125_000, 0]


def test_commit_reports_that_its_results_have_expired(client, start_node):
    stored = proto.Answer(outcome=proto.COMMITTED, duplicate=True, results_expired=True)
    client.connect(start_node([stored], [COMMITTED]))
    assert [client.commit(DEPOSIT, request_id="order-1").results_expired for _ in range(2)] == [True, False]


def test_each_write_gets_a_new_id_and_a_read_none(client, start_node):
    node = start_node()
    client.connect(node)
    for call in [client.submit(DEPOSIT) for _ in range(300)]:
        assert call.wait_for_result().id_partition == b"ann"
    assert len({send.request_id for send in node.sends}) == 300
    assert client.commit(GET_BALANCE).request_id == node.sends[-1].request_id == b""


@pytest.mark.parametrize(
    "outcome, answer",
    [
        ("rejected", REJECTED),
        ("invalid", INVALID),
        ("id_conflict", proto.Answer(outcome=proto.ID_CONFLICT)),
        ("expired", proto.Answer(outcome=proto.EXPIRED, error_message="too old")),
    ],
)
def test_settled_request_is_not_resent(client, start_node, outcome, answer):
    node = start_node([answer], [COMMITTED])
    client.connect(node)
    result = client.execute(DEPOSIT)
    assert (result.outcome, len(node.sends)) == (outcome, 1)
    assert answer.error_message in result.message


@pytest.mark.parametrize(
    "first_answer, options, outcome",
    [
        (UNAVAILABLE, {}, "aborted"),
        (UNAVAILABLE, {"request_id": "order-1"}, "unknown"),
        (UNKNOWN, {}, "unknown"),
        (BROKEN_STREAM, {}, "unknown"),
    ],
)
def test_request_is_aborted_only_if_no_send_can_commit(client, start_node, first_answer, options, outcome):
    node = start_node([first_answer], [LAST_REFUSAL])
    client.connect(node)
    result = client.execute(DEPOSIT, **options)
    assert (result.outcome, result.request_id) == (outcome, node.sends[0].request_id)
    assert (result.cause, result.retry_after_ms) == (proto.CAUSE_DISK_FULL, LAST_REFUSAL.retry_after_ms)


def test_invalid_resend_does_not_settle_an_unknown_send(client, start_node):
    client.connect(start_node([UNKNOWN], [INVALID]))
    assert client.execute(DEPOSIT).outcome == "unknown"


def test_timeout_of_an_unanswered_send_is_unknown(client, start_node):
    node = start_node([])
    client.connect(node, timeout_ms=200)
    results = []
    # On a busy machine, a request can time out before its send.
    wait_until(lambda: results.append(client.execute(DEPOSIT)) or node.sends)
    outcomes = {result.request_id: result.outcome for result in results}
    assert outcomes[node.sends[0].request_id] == "unknown"


def test_timeout_without_a_send_is_aborted(client, start_node):
    client.connect(start_node(), cluster_id="another", timeout_ms=200)
    assert client.execute(DEPOSIT).outcome == "aborted"
    assert client.execute(DEPOSIT, request_id="order-1").outcome == "unknown"


def test_close_ends_a_sent_request_as_unknown(client, start_node):
    client.connect(start_node([PROVISIONAL]))
    call = client.submit(DEPOSIT, provisional=True)
    assert call.wait_for_event()[0] == "provisional"
    client.close()
    assert (call.wait_for_result().outcome, call.history) == ("unknown", ["rollback"])


def test_resend_waits_for_retry_after(client, start_node):
    node = start_node([make_refusal(300)], [COMMITTED])
    client.connect(node)
    client.commit(DEPOSIT)
    assert node.send_times[1] - node.send_times[0] >= 0.29


def fill_client(client, node):
    """Exceed the 256 requests in flight up to which resends are neither paced nor limited."""
    for _ in range(300):
        client.submit(DEPOSIT)
    wait_until(lambda: len(node.sends) == 300)


def test_resend_budget_ends_refused_requests(client, start_node):
    node = start_node(*300 * [[]], [make_refusal(TIMEOUT_SECONDS * 1000 // 2)])
    client.connect(node, resend_budget=1)
    fill_client(client, node)
    waiting_call = client.submit(DEPOSIT)
    wait_until(lambda: len(node.sends) == 301)
    assert (client.execute(DEPOSIT).outcome, len(node.sends)) == ("aborted", 302)
    client.close()
    assert "budget" not in waiting_call.wait_for_result().message


def test_refused_request_waits_for_confirmations(client, start_node):
    # Of the initial credit of 1,024, a refusal costs 4 and a resend 1. So the thirteenth short refusal leaves
    # 0, and the last refusal -32.
    refusals = *240 * [[LAST_REFUSAL]], *13 * [[make_refusal(1)]], *8 * [[LAST_REFUSAL]]
    node = start_node(*300 * [[]], *refusals, [COMMITTED])
    client.connect(node)
    fill_client(client, node)
    for _ in range(240):
        client.execute(DEPOSIT)
    refused_call = client.submit(DEPOSIT)
    wait_until(lambda: len(node.sends) == 553)
    for _ in range(8):
        assert client.execute(DEPOSIT).outcome == "aborted"
    for _ in range(32):
        client.commit(DEPOSIT)
    assert len(node.sends) == 593
    client.commit(DEPOSIT)
    assert (refused_call.wait_for_result().outcome, len(node.sends)) == ("committed", 595)


def test_confirmations_without_refusals_permit_more_requests_in_flight(client, start_node):
    # These refusals leave a credit of -180. The 45th confirmation permits a 301st request in flight.
    node = start_node(*300 * [[]], *300 * [[LAST_REFUSAL]], [make_refusal(1)], [COMMITTED])
    client.connect(node)
    fill_client(client, node)
    for _ in range(300):
        client.execute(DEPOSIT)
    refused_call = client.submit(DEPOSIT)
    wait_until(lambda: len(node.sends) == 601)
    for _ in range(44):
        client.commit(DEPOSIT)
    assert len(node.sends) == 645
    client.commit(DEPOSIT)
    assert (refused_call.wait_for_result().outcome, len(node.sends)) == ("committed", 647)


def test_refused_requests_end_once_their_backlog_keeps_growing(client, start_node):
    node = start_node(*300 * [[]], lambda send: [make_refusal(1) if send.request_id else COMMITTED])
    client.connect(node, timeout_ms=10 * TIMEOUT_SECONDS * 1000)
    fill_client(client, node)
    calls = [client.submit(DEPOSIT) for _ in range(300)]

    def submit_and_find_ended_call():
        client.commit(GET_BALANCE)
        calls.append(client.submit(DEPOSIT))
        return any(not call.events.empty() for call in calls)

    wait_until(submit_and_find_ended_call)
    result = next(call for call in calls if not call.events.empty()).wait_for_result()
    assert result.outcome == "aborted" and "overloaded" in result.message


def test_refused_request_is_not_resent_just_before_its_deadline(client, start_node):
    node = start_node([COMMITTED], [make_refusal(4100)], [COMMITTED])
    client.connect(node, timeout_ms=5000)
    # The first request opens the connection.
    client.commit(DEPOSIT)
    assert (client.execute(DEPOSIT).outcome, len(node.sends)) == ("aborted", 2)


def test_node_may_resend_until_shortly_before_the_deadline(client, start_node):
    node = start_node([make_refusal(100)], [COMMITTED])
    client.connect(node)
    client.commit(DEPOSIT)
    first, second = (send.resend_timeout_ms for send in node.sends)
    assert 0 < second < first < TIMEOUT_SECONDS * 1000


def test_denied_request_is_invalid_only_if_no_send_can_commit(client, start_node):
    def start_denying(send):
        node.state = "denying"
        return [BROKEN_STREAM]

    node = start_node(start_denying)
    client.connect(node)
    lost_call = client.submit(DEPOSIT)
    wait_until(lambda: node.has_denied_call)
    assert client.execute(DEPOSIT).outcome == "invalid"
    result = client.execute(DEPOSIT, request_id="order-1")
    assert result.outcome == "unknown" and "not authorized" in result.message
    client.close()
    assert lost_call.wait_for_result().outcome == "unknown"


def test_denied_send_is_invalid_only_if_no_send_can_commit(client, start_node):
    denial = [proto.Answer(outcome=proto.DENIED, error_message="no grant")]
    scripts = iter([denial, denial, [proto.Answer(outcome=proto.UNKNOWN)], denial])
    node = start_node(lambda send: next(scripts))
    client.connect(node)
    results = [client.execute(DEPOSIT, **options) for options in ({}, {"request_id": "order-1"}, {})]
    assert [result.outcome for result in results] == ["invalid", "unknown", "unknown"]
    assert all("no grant" in result.message for result in results)
    assert len(node.sends) == 4


def test_oversized_request_is_invalid_without_a_send(client, start_node):
    node = start_node()
    client.connect(node)
    assert client.execute(*17 * [make_operation("put", "ann", "photo", bytes(1 << 20))]).outcome == "invalid"
    assert not node.sends


@pytest.mark.parametrize(
    "script, history, outcome",
    [
        ([[PROVISIONAL, COMMITTED]], ["committed"], "committed"),
        ([[PROVISIONAL, REJECTED]], ["committed", "rollback"], "rejected"),
        ([[proto.Answer(outcome=proto.REJECTED, provisional=True), REJECTED]], ["rejected"], "rejected"),
        ([[PROVISIONAL, UNAVAILABLE], [COMMITTED]], ["committed", "rollback"], "committed"),
        (
            [[PROVISIONAL, UNKNOWN], [PROVISIONAL, COMMITTED]],
            ["committed", "rollback", "committed"],
            "committed",
        ),
    ],
)
def test_provisional_answer_is_confirmed_or_withdrawn(client, start_node, script, history, outcome):
    client.connect(start_node(*script))
    call = client.submit(DEPOSIT, provisional=True)
    assert (call.wait_for_result().outcome, call.history) == (outcome, history)


@pytest.mark.parametrize("last_answer, outcome", [(COMMITTED, "committed"), (LAST_REFUSAL, "aborted")])
def test_node_withdraws_provisional_answers(client, start_node, last_answer, outcome):
    node = start_node([REVOCATION, PROVISIONAL, REVOCATION, PROVISIONAL, REVOCATION, last_answer])
    client.connect(node)
    call = client.submit(DEPOSIT, provisional=True)
    assert (call.wait_for_result().outcome, len(node.sends)) == (outcome, 1)
    assert call.history == 2 * ["committed", "rollback"]


def test_request_without_callbacks_declines_the_provisional_answer(client, start_node):
    node = start_node()
    client.connect(node)
    client.commit(DEPOSIT)
    assert node.sends[0].final_only


def test_look_up_without_an_outcome_is_unknown(client, start_node):
    client.connect(start_node([UNAVAILABLE], [NOT_FOUND], [LAST_REFUSAL]))
    for _ in range(2):
        result = client.look_up("ann", "order-1")
        assert (result.outcome, result.request_id, result.id_partition) == ("unknown", b"order-1", b"ann")


def test_write_carries_the_highest_token(client, start_node):
    low, high, higher = (bytes([first_byte]) + bytes(16) for first_byte in (0x7F, 0x80, 0x81))
    node = start_node(*([proto.Answer(outcome=proto.COMMITTED, token=token)] for token in (low, high, low)))
    client.connect(node)
    for options in ({}, {}, {}, {"token": low}, {"token": higher}, {}):
        client.commit(DEPOSIT, **options)
    assert [max(send.tokens, default=b"") for send in node.sends] == [b"", low, high, high, higher, high]


def test_snapshot_read_carries_its_options(client, start_node):
    node = start_node([SNAPSHOT])
    client.connect(node)
    assert client.read_snapshot(GET_BALANCE, token=b"t" * 17, max_staleness_ms=500).outcome == "snapshot"
    assert client.read_snapshot(GET_BALANCE, fresh=True).outcome == "snapshot"
    local, fresh = (send.read_options for send in node.sends)
    assert local == proto.ReadOptions(mode=proto.ReadOptions.LOCAL, token=b"t" * 17, max_staleness_ms=500)
    assert fresh.mode == proto.ReadOptions.FRESH


def answer_pinned_read(send):
    """Each of 20 shards has one partition, with one row on each of three pages."""
    answer = proto.Answer(outcome=proto.SNAPSHOT, token=b"p" * 17, page=proto.Page(shard_count=20))
    if send.read_options.HasField("page"):
        query, page = send.read_options.page, answer.page
        page.next_cursor = {b"": b"1", b"1": b"2", b"2": b""}[query.cursor]
        if query.kind == query.ROWS:
            page.rows.add(partition=b"%02d" % query.shard, item=query.cursor, integer_value=0)
        elif query.kind == query.PARTITIONS:
            page.partitions.extend([] if query.cursor else [b"%02d" % query.shard])
        else:
            page.sum_high, page.sum_low, page.integer_count, page.bytes_count = -2, 2**64 - 1, 2, 1
    return [answer]


def test_pass_reads_every_page_of_every_shard(client, start_node):
    node = start_node(answer_pinned_read)
    client.connect(node)
    result = client.read_pinned("virginia/", "")
    assert sorted(result.partitions) == [b"%02d" % shard for shard in range(20)]
    partitions = [partition for partition, _, _ in result.pinned_rows[::3]]
    assert sorted(partitions) == sorted(result.partitions)
    assert result.pinned_rows == [
        (partition, item, 0) for partition in partitions for item in (b"", b"1", b"2")
    ]
    assert result.sum == [60 * (-(2**64) - 1), 120, 60]
    for options in (send.read_options for send in node.sends if send.read_options.HasField("page")):
        assert (options.token, options.page.partition_prefix) == (b"p" * 17, b"virginia/")
        assert options.page.HasField("item")


def test_pin_is_renewed(client, start_node):
    def refuse_until_renewal(send):
        if not send.read_options.HasField("page"):
            node.script = [answer_pinned_read]
        return [make_refusal(200)]

    node = start_node(answer_pinned_read, refuse_until_renewal)
    client.connect(node)
    assert client.read_pinned("", "balance").outcome == "snapshot"
    assert proto.ReadOptions(mode=proto.ReadOptions.PINNED, token=b"p" * 17) in (
        send.read_options for send in node.sends
    )


def test_pass_over_an_expired_snapshot_fails(client, start_node):
    expired = proto.Answer(
        outcome=proto.ABORTED, abort_reason=proto.UNAVAILABLE, cause=proto.CAUSE_SNAPSHOT_EXPIRED
    )
    client.connect(start_node(answer_pinned_read, [expired], answer_pinned_read))
    result = client.read_pinned("", "balance")
    assert (result.outcome, result.cause) == ("aborted", proto.CAUSE_SNAPSHOT_EXPIRED)


@pytest.mark.parametrize("outcome", [proto.COMMITTED, proto.REJECTED, proto.EXPIRED])
@pytest.mark.parametrize("is_page", [False, True], ids=["pin", "page"])
def test_pass_fails_on_any_other_outcome_than_a_snapshot(client, start_node, is_page, outcome):
    def answer_read(send):
        is_affected = send.read_options.HasField("page") == is_page
        return [proto.Answer(outcome=outcome)] if is_affected else answer_pinned_read(send)

    client.connect(start_node(answer_read))
    assert client.read_pinned("", "balance").outcome != "snapshot"
