"""The data commands of the tideline program."""

import pytest
from local_cluster import LocalCluster

from tideline import Client, Transaction


def test_transfer_applies_once_and_cannot_overdraw(cluster: LocalCluster) -> None:
    cluster.run_command("add", "virginia/a", "balance", "0110")
    cluster.run_command("add", "virginia/a", "balance", "-10")
    transfer = ("transfer", "virginia/a", "tokyo/b", "60", "--id")
    assert cluster.run_command(*transfer, "t1") == "committed\n"
    assert "earlier request" in cluster.run_command(*transfer, "t1", "--site", "singapore")
    assert "insufficient funds in virginia/a" in cluster.run_command(*transfer, "t2", expected_status=2)
    assert "id conflict" in cluster.run_command(
        "transfer", "virginia/a", "tokyo/b", "1", "--id", "t1", expected_status=1
    )
    assert cluster.run_command("get", "virginia/a", "balance") == "40\n"
    assert cluster.run_command("get", "tokyo/b", "balance") == "60\n"
    assert cluster.run_command("lookup", "virginia/a", "t1") == "committed\n"
    assert "rejected" in cluster.run_command("lookup", "virginia/a", "t2", expected_status=2)
    assert "unknown" in cluster.run_command("lookup", "virginia/a", "t3", expected_status=4)


def test_transfer_from_bytes_names_fix(cluster: LocalCluster) -> None:
    cluster.run_command("put", "alice", "balance", "100")
    assert "put --integer alice balance" in cluster.run_command(
        "transfer", "alice", "bob", "1", expected_status=2
    )
    cluster.run_command("put", "--integer", "alice", "balance", "100")
    cluster.run_command("transfer", "alice", "bob", "1")


def test_get_distinguishes_empty_from_absent(cluster: LocalCluster) -> None:
    cluster.run_command("put", "p", "i", "")
    assert cluster.run_command("get", "p", "i") == "\n"
    cluster.run_command("delete", "p", "i")
    assert "does not exist" in cluster.run_command("get", "p", "i", expected_status=5)


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (("transfer", "a", "b", "0"), "must be positive"),
        (("transfer", "a", "b", "-5"), "must be positive"),
        (("add", "a", "b", "1.5"), "expected a decimal 64-bit integer"),
        (("add", "a", "b", str(2**63)), "expected a decimal 64-bit integer"),
        (("put", "", "b", "c"), "partition is empty"),
        (("get", "a", "b" * 2000), "the limit is 1040"),
    ],
)
def test_invalid_arguments_name_cause(
    cluster: LocalCluster, arguments: tuple[str, ...], expected_message: str
) -> None:
    assert expected_message in cluster.run_command(*arguments, expected_status=1)


def test_scan_pages_and_escapes(cluster: LocalCluster, client: Client) -> None:
    transaction = Transaction().put("many", b"\x00\t", b"\x1b[2J\n")
    for index in range(2500):
        transaction.put("many", f"row{index:04}", index)
    client.execute(transaction).require_commit()
    expected = ["\\x00\\t\t\\x1b[2J\\n"] + [f"row{index:04}\t{index}" for index in range(2500)]
    assert cluster.run_command("scan", "many").splitlines() == expected
    assert cluster.run_command("scan", "many", "--reverse").splitlines() == expected[::-1]
    output = cluster.run_command("scan", "many", "--prefix", "row", "--limit", "1001")
    assert output.splitlines() == expected[1:1002]


def test_scan_splits_pages_beyond_result_limit(cluster: LocalCluster, client: Client) -> None:
    for future in [
        client.submit(Transaction().put("large", str(index), b"x" * 2**20)) for index in range(9)
    ]:
        future.result().require_commit()
    assert [len(line) for line in cluster.run_command("scan", "large").splitlines()] == [2 + 2**20] * 9
