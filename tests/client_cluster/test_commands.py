"""The data commands of the tideline program."""

import os
import pty
import re
import signal
import socket
import subprocess
from collections.abc import Iterator

import pytest
from local_cluster import BUILD_DIRECTORY, LocalCluster

from tideline import Client, Transaction

PROGRAM = BUILD_DIRECTORY / "tideline"
AWKWARD_ARGUMENTS = [
    *(b"order 7", b"it's", b'"$(true)" `true` !! * ~ #', b"back\\x41slash", "facture-été-7".encode()),
    *(b"\x1b[2J\t\r\xff\x01", b"line\n", b"-x", b"--", b"[a,b]", b"{}"),
]


@pytest.fixture
def silent_listener() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


def make_unanswered_command(listener: socket.socket) -> list[str]:
    return [str(PROGRAM), "add", "p", "i", "1", "--endpoint", f"127.0.0.1:{listener.getsockname()[1]}"]


def run_in_shell(shell: str, cluster: LocalCluster, command: str, arguments: str) -> str:
    """Run tideline with `arguments` as a user would paste them, and return its standard output."""
    script = f'"$0" {command} --dir "$1" {arguments}'
    return subprocess.check_output([shell, "-c", script, PROGRAM, cluster.directory], text=True)


def test_transfer_applies_once_and_cannot_overdraw(cluster: LocalCluster) -> None:
    cluster.run_command("add", "virginia/a", "balance", "0110")
    cluster.run_command("add", "virginia/a", "balance", "-10")
    transfer = ("transfer", "virginia/a", "tokyo/b", "60", "--create", "--id")
    assert cluster.run_command(*transfer, "t1") == "committed\n"
    assert "earlier request" in cluster.run_command(*transfer, "t1", "--site", "singapore")
    assert "insufficient funds in virginia/a" in cluster.run_command(*transfer, "t2", expected_status=2)
    conflict = cluster.run_command("transfer", "virginia/a", "tokyo/b", "1", "--id", "t1", expected_status=1)
    assert "id conflict" in conflict and "the stored outcome is committed" in conflict
    assert cluster.run_command("get", "virginia/a", "balance") == "40\n"
    assert cluster.run_command("get", "tokyo/b", "balance") == "60\n"
    assert cluster.run_command("lookup", "virginia/a", "t1") == "committed\n"
    assert "rejected" in cluster.run_command("lookup", "virginia/a", "t2", expected_status=2)
    assert "unknown" in cluster.run_command("lookup", "virginia/a", "t3", expected_status=4)


def test_transfer_from_bytes_names_fix(cluster: LocalCluster) -> None:
    cluster.run_command("put", "alice", "balance", "100")
    assert "put --integer alice balance" in cluster.run_command(
        "transfer", "alice", "bob", "1", "--create", expected_status=2
    )
    cluster.run_command("put", "--integer", "alice", "balance", "100")
    cluster.run_command("transfer", "alice", "bob", "1", "--create")


def test_transfer_to_absent_account_is_rejected(cluster: LocalCluster) -> None:
    cluster.run_command("add", "virginia/payer", "balance", "100")
    message = cluster.run_command("transfer", "virginia/payer", "tokio/bob", "30", expected_status=2)
    assert "tokio/bob balance does not exist" in message and "--create" in message
    assert cluster.run_command("get", "virginia/payer", "balance") == "100\n"


@pytest.mark.parametrize("request_id", AWKWARD_ARGUMENTS)
def test_id_hint_reads_back_as_same_id(
    cluster: LocalCluster, client: Client, silent_listener: socket.socket, request_id: bytes
) -> None:
    client.execute(Transaction().add("hint", "n", 1), request_id=request_id).require_commit()
    command = [*make_unanswered_command(silent_listener), "--timeout", "0.01", "--id", request_id]
    process = subprocess.run(command, capture_output=True, encoding="ascii")
    hint = re.search("with (--id .*) to apply", process.stderr, re.DOTALL)
    assert process.returncode == 4 and hint, process.stderr
    for shell in ("sh", "bash"):
        assert "earlier request" in run_in_shell(shell, cluster, "add hint n 1", hint[1])


def test_items_on_terminal_read_back_as_same_keys(cluster: LocalCluster, client: Client) -> None:
    items = sorted(item for item in AWKWARD_ARGUMENTS if b"\n" not in item)
    setup = Transaction().put("terminal", b"\xff\0", -1)
    for index, item in enumerate(items):
        setup.put("terminal", item, index)
    client.execute(setup).require_commit()
    controller, terminal = pty.openpty()
    subprocess.run([PROGRAM, "scan", "terminal", "--dir", cluster.directory], stdout=terminal, check=True)
    with open(controller, encoding="ascii") as output:
        *rows, nul_row = [output.readline().split("\t") for _ in range(len(items) + 1)]
    os.close(terminal)
    for item, value in rows:
        assert run_in_shell("bash", cluster, "get", f"-- terminal {item}") == value
    with pytest.raises(subprocess.CalledProcessError):
        run_in_shell("bash", cluster, "delete", f"-- terminal {nul_row[0]}")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_write_is_unknown_and_names_generated_id(
    silent_listener: socket.socket, signal_number: signal.Signals
) -> None:
    with subprocess.Popen(
        [*make_unanswered_command(silent_listener), "--timeout", "300"],
        stderr=subprocess.PIPE,
        text=True,
        # A background job inherits an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal_number, signal.SIG_DFL),
    ) as process:
        with silent_listener.accept()[0]:
            process.send_signal(signal_number)
            assert re.search("--id [0-9a-f-]{36} to apply", process.communicate()[1])
    assert process.returncode == 4


def test_feed_that_is_stopped_before_its_end_fails(silent_listener: socket.socket) -> None:
    endpoint = f"127.0.0.1:{silent_listener.getsockname()[1]}"
    command = [PROGRAM, "feed", "--until", "now", "--endpoint", endpoint, "--timeout", "300"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        with silent_listener.accept()[0]:
            process.terminate()
            assert "before it reached --until" in process.communicate()[1]
    assert process.returncode == 1


def test_failed_output_does_not_change_exit_status(
    cluster: LocalCluster, silent_listener: socket.socket
) -> None:
    committing = [str(PROGRAM), "add", "p", "n", "1", "--dir", str(cluster.directory)]
    unanswered = [*make_unanswered_command(silent_listener), "--timeout", "0.01", "--id", "id"]
    read_end, write_end = os.pipe()
    os.close(read_end)
    with open(write_end, "wb") as output:
        assert subprocess.run(committing, stdout=output).returncode == 0
        assert subprocess.run(unanswered, stderr=output).returncode == 4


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


@pytest.mark.parametrize("flags", [(), ("--paged",)])
def test_scan_prints_all_rows_with_escapes(
    cluster: LocalCluster, client: Client, flags: tuple[str, ...]
) -> None:
    transaction = Transaction().put("many", b"\x00\t", b"\x1b[2J\n")
    for index in range(2500):
        transaction.put("many", f"row{index:04}", index)
    client.execute(transaction).require_commit()
    expected = ["\\x00\\t\t\\x1b[2J\\n"] + [f"row{index:04}\t{index}" for index in range(2500)]
    assert cluster.run_command("scan", "many", *flags).splitlines() == expected
    assert cluster.run_command("scan", "many", "--reverse", *flags).splitlines() == expected[::-1]
    output = cluster.run_command("scan", "many", "--prefix", "row", "--limit", "1001", *flags)
    assert output.splitlines() == expected[1:1002]


def test_scan_beyond_one_transaction_requires_paged(cluster: LocalCluster, client: Client) -> None:
    for future in [
        client.submit(Transaction().put("large", str(index), b"x" * 2**20)) for index in range(9)
    ]:
        future.result().require_commit()
    setup = Transaction()
    for index in range(10_001):
        setup.put("long", f"{index:05}", 1)
    client.execute(setup).require_commit()
    for partition, expected_lengths in (("large", [2 + 2**20] * 9), ("long", [7] * 10_001)):
        (message,) = cluster.run_command("scan", partition, expected_status=2).splitlines()
        assert "--paged" in message
        lines = cluster.run_command("scan", partition, "--paged").splitlines()
        assert [len(line) for line in lines] == expected_lengths


def test_paged_scan_shows_no_part_of_a_concurrent_write(cluster: LocalCluster, client: Client) -> None:
    items = [f"row/{index:05}" for index in range(10_500)]
    padding = "x" * 100
    setup = Transaction().put("paged", "after", 0).put("paged", "s", 0).put("paged-2", "row/0", 0)
    for item in items:
        setup.put("paged", item, padding)
    client.execute(setup).require_commit()
    lines = [f"{item}\t{padding}" for item in items]
    arguments = ["scan", "paged", "--prefix", "row/", "--paged"]
    assert cluster.run_command(*arguments, "--limit", "10001").splitlines() == lines[:10_001]
    assert cluster.run_command(*arguments, "--limit", "10001", "--reverse").splitlines() == lines[:498:-1]
    command = [PROGRAM, *arguments, "--dir", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        # The full pipe stops the command long before its last row.
        first_line = process.stdout.readline()
        client.execute(Transaction().put("paged", items[0], 1).put("paged", items[-1], 1)).require_commit()
        is_unchanged = (first_line + process.stdout.read()).splitlines() == lines
    assert is_unchanged and process.returncode == 0
