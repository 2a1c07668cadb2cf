"""The builders and the results, against a real cluster."""

import grpc
import pytest
from driver import wait_until
from operations import make_operation as op
from scripted_node import proto

MIN_INTEGER, MAX_INTEGER = -(2**63), 2**63 - 1


@pytest.fixture
def client(client, cluster):
    client.connect(*cluster.endpoints)
    return client


def test_keys_and_values_are_exact(client):
    values = [0, -1, 2**31, -(2**31) - 1, 2**53 + 1, MIN_INTEGER, MAX_INTEGER, b"", bytes(range(256))]
    partition = b"\xff\x00" + "東京".encode()
    items = [bytes([0x80] * index) for index in range(len(values) + 1)]
    client.commit(*(op("put", partition, item, value) for item, value in zip(items, values)))
    result = client.commit(*(op("get", partition, item) for item in items), op("scan", partition))
    assert result.values == dict(enumerate([*values, None]))
    assert result.rows == {len(items): list(zip(items, values))}


def test_writes(client):
    result = client.commit(
        op("put", "writes", "deleted", 1),
        op("delete", "writes", "deleted"),
        op("append", "writes", "text", b"ab"),
        op("append", "writes", "text", b""),
        op("add", "writes", "zero", 0, min=0, max=0),
        op("add", "writes", "least", MIN_INTEGER),
        op("put_stamped", "writes", "log/", b"line"),
        op("put_stamped", "writes", "log/", 7),
    )
    assert client.commit(op("scan", "writes")).rows[0] == [
        (b"least", MIN_INTEGER),
        (b"log/" + result.stamp + b"\0\6", b"line"),
        (b"log/" + result.stamp + b"\0\7", 7),
        (b"text", b"ab"),
        (b"zero", 0),
    ]


# The transactions of the other libraries cannot be copied.
@pytest.mark.libraries("cpp", "python", "go")
def test_copy_of_a_transaction_is_independent(client):
    client.commit(
        op("add", "copies", "debit", -30),
        op("copy", ""),
        op("add", "copies", "ben", 30),
        op("guard", "", guard=0, on_copy=True),
        op("add", "copies", "cat", 30, on_copy=True),
    )
    assert client.commit(op("scan", "copies")).rows[0] == [(b"ben", 30), (b"debit", -30)]


def test_ranges(client):
    rows = [(b"a", 0), (b"a\xff", b""), (b"a\xff\xff", 2), (b"b", 3), (b"\xff\1", 4)]
    client.commit(*(op("put", "ranges", *row) for row in rows))
    for options, expected in [
        (dict(item=b"a\xff", is_prefix=True), rows[1:3]),
        (dict(item=b"\xff", is_prefix=True), rows[4:]),
        (dict(item="a", is_prefix=True, reverse=True, limit=1), rows[2:3]),
        (dict(item="a\0", end="b"), rows[1:3]),
        (dict(limit=2), rows[:2]),
        (dict(item="c", end="d"), []),
    ]:
        check = op("check_range", "ranges", rows=expected, **options)
        assert client.commit(check, op("scan", "ranges", **options)).rows == {1: expected}


def test_checks_and_bounds(client):
    client.commit(op("put", "checks", "ten", 10), op("put", "checks", "text", b"a"))
    passing = [
        op("check_equals", "checks", "ten", 10),
        op("check_equals", "checks", "text", b"a"),
        op("check_exists", "checks", "ten"),
        op("check_absent", "checks", "none"),
        op("check", "checks", value=1),
    ]
    for failing, reason in [
        (op("check_equals", "checks", "ten", 0), proto.CHECK_FAILED),
        (op("check_exists", "checks", "none"), proto.CHECK_FAILED),
        (op("check_absent", "checks", "ten"), proto.CHECK_FAILED),
        (op("check_range", "checks", rows=[("ten", 10)]), proto.CHECK_FAILED),
        (op("check", "checks", value=0), proto.CHECK_FAILED),
        (op("add", "checks", "ten", -11, min=0), proto.BELOW_MIN),
        (op("add", "checks", "ten", -9, max=0), proto.ABOVE_MAX),
        (op("add", "checks", "ten", 1, min=("add", 10, 2)), proto.BELOW_MIN),
        (op("add", "checks", "ten", ("add", 1, 1), max=("add", 10, 1)), proto.ABOVE_MAX),
        (op("add", "checks", "ten", MAX_INTEGER), proto.INTEGER_OVERFLOW),
        (op("add", "checks", "none", 1, must_exist=True), proto.MISSING_KEY),
        (op("add", "checks", "text", 1), proto.WRONG_TYPE),
        (op("check", "checks", value=("multiply_divide", 1, 1, 0)), proto.DIVISION_BY_ZERO),
    ]:
        result = client.execute(*passing, failing)
        assert (result.outcome, result.failed_operation, result.reason) == ("rejected", len(passing), reason)


def test_expressions(client):
    client.commit(op("put", "formulas", "balance", 7860), op("put", "formulas", "hold", 500))
    balance, hold, missing = (("read", index) for index in range(3))
    cases = [
        (balance, 7860),
        (hold, 500),
        (("exists", 0), 1),
        (("exists", 2), 0),
        (("value_or", 1, 9), 500),
        (("value_or", 2, 9), 9),
        (("add", hold, 2**53 + 1), 2**53 + 501),
        (("subtract", hold, balance), -7360),
        (("negate", hold), -500),
        (("minimum", hold, 0), 0),
        (("maximum", hold, 0), 500),
        (("multiply_divide", hold, -2, 3), -333),
        (("select", hold, 1, missing), 1),
        (("select", 0, missing, 2), 2),
        (("and", hold, hold), 1),
        (("and", 0, missing), 0),
        (("or", hold, missing), 1),
        (("or", 0, 0), 0),
        (("not", hold), 0),
    ]
    truth_tables = dict(
        equal="010", not_equal="101", less="100", less_or_equal="110", greater="001", greater_or_equal="011"
    )
    for operator, table in truth_tables.items():
        cases += [((operator, 499 + index, hold), int(expected)) for index, expected in enumerate(table)]
    result = client.commit(
        *(op("read", "formulas", item) for item in ("balance", "hold", "none")),
        *(op("put", "formulas", f"case/{index:02}", case[0]) for index, case in enumerate(cases)),
        op("add", "formulas", "balance", hold, guard=("exists", 1)),
        op("delete", "formulas", "balance", guard=("exists", 2)),
        op("check_equals", "formulas", "balance", ("add", balance, hold)),
        op("scan", "formulas", "case/", is_prefix=True),
    )
    (rows,) = result.rows.values()
    assert [(case[0], value) for case, (_, value) in zip(cases, rows)] == cases


def test_cluster_time_lies_between_stamps(client):
    first = client.commit(op("put", "clock", "time", 0))
    second = client.commit(op("put", "clock", "time", ("now",)), op("get", "clock", "time"))
    third = client.commit(op("put", "clock", "time", 0))
    assert int.from_bytes(first.stamp[:8]) <= second.values[1] <= int.from_bytes(third.stamp[:8])


def test_request_id_has_one_outcome(client):
    payment = [op("add", "ids", "balance", 5), op("get", "ids", "balance")]
    # As base64, the first three would be one id.
    request_ids = [b"order10001", b"order10002", b"order10003", b"\xff\0"]
    results = [client.commit(*payment, request_id=request_id) for request_id in request_ids]
    assert [(result.values[1], result.duplicate) for result in results] == [
        (5 * n, False) for n in (1, 2, 3, 4)
    ]

    conflict = client.execute(op("add", "ids", "balance", 6), request_id="order10001")
    assert conflict.outcome == "id_conflict"
    repeat = client.execute(*payment, request_id="order10001")
    for result in (repeat, client.look_up("ids", "order10001"), conflict.stored):
        assert (result.outcome, result.values, result.stamp) == ("committed", {1: 5}, results[0].stamp)
        assert (result.request_id, result.id_partition) == (b"order10001", b"ids")
    assert repeat.duplicate
    assert client.look_up("ids", "order10004").outcome == "unknown"


def test_rejection_is_stored_in_the_id_partition(client):
    overdraft = op("add", "overdraft", "balance", -1, min=0)
    for is_repeat in (False, True):
        result = client.execute(overdraft, request_id="order-1", id_partition="orders")
        assert (result.outcome, result.duplicate, result.id_partition) == ("rejected", is_repeat, b"orders")
    conflict = client.execute(op("add", "orders", "count", 1), request_id="order-1")
    for result in (client.look_up("orders", "order-1"), conflict.stored):
        assert (result.outcome, result.reason) == ("rejected", proto.BELOW_MIN)


def test_invalid_request_names_its_cause(client):
    result = client.execute(op("put", "", "item", 1))
    assert result.outcome == "invalid" and "partition" in result.message


def test_request_and_result_above_the_default_limit_of_grpc(client):
    rows = [(bytes([index]), bytes([index]) * (1 << 20)) for index in range(5)]
    client.commit(*(op("put", "large", *row) for row in rows))
    assert client.commit(op("scan", "large")).rows[0] == rows


def test_snapshots(client):
    shops = [b"tokyo/shop-%d" % index for index in range(3)]
    values = [MAX_INTEGER, MAX_INTEGER, b"closed"]
    write = client.commit(*(op("put", shop, "stock", value) for shop, value in zip(shops, values)))
    for options in ({"token": write.token}, {"fresh": True}):
        result = client.read_snapshot(op("get", shops[0], "stock"), **options)
        assert (result.outcome, result.values) == ("snapshot", {0: MAX_INTEGER})
        assert len(result.token) == len(write.token) > 0
    assert client.read_snapshot(op("check_absent", shops[0], "stock"), fresh=True).outcome == "rejected"

    result = client.read_pinned("tokyo/shop-", "stock")
    assert sorted(result.pinned_rows) == [(shop, b"stock", value) for shop, value in zip(shops, values)]
    assert (sorted(result.partitions), result.sum) == (shops, [2 * MAX_INTEGER, 2, 1])


@pytest.mark.parametrize("operator", ["equal", "not_equal"])
def test_resend_with_equal_operands_is_a_duplicate(client, cluster, operator):
    """The first send keeps the order of the operands, which Python reverses."""
    handle, total = dict(result_of=0), dict(add=[dict(result_of=0), dict(constant=1)])
    first_send = proto.Transaction(request_id=operator.encode(), resend_timeout_ms=120_000)
    first_send.operations.add(kind=proto.Operation.GET, partition=b"operands", item=b"limit")
    for left in (dict(constant=5), total):
        first_send.operations.add(
            kind=proto.Operation.DELETE, partition=b"operands", item=b"hold", guard={operator: [left, handle]}
        )
    client.commit(op("put", "operands", "limit", 5))
    with grpc.insecure_channel(cluster.endpoints[0]) as channel:
        execute = channel.unary_unary("/tideline.v1.Tideline/Execute", None, proto.Answer.FromString)
        wait_until(lambda: execute(first_send.SerializeToString()).outcome == proto.COMMITTED)

    def resend(constant):
        guards = [(operator, left, ("read", 0)) for left in (constant, ("add", ("read", 0), 1))]
        deletes = [op("delete", "operands", "hold", guard=guard) for guard in guards]
        return client.execute(op("read", "operands", "limit"), *deletes, request_id=operator)

    assert [resend(constant).outcome for constant in (5, 6)] == ["committed", "id_conflict"]
