"""`tideline feed` with real local clusters."""

import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack

import pytest
from archive_support import CLUSTER_OPTIONS, PROGRAM, connect_client, run_cluster, run_process, wait_until
from documentation import BLOCKS

from tideline import Transaction


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def list_transactions(lines):
    return [line for line in lines if "stamp" in line]


def get_key(row):
    return tuple((name, row[name]) for name in sorted(row) if name.startswith(("partition", "item")))


def parse_export(text):
    """Return the rows by their keys, without the mark of history, which the feed lacks."""
    rows = parse_lines(text)[1:-1]
    return {get_key(row): {name: row[name] for name in row if name != "history"} for row in rows}


def apply_transactions(rows, transactions):
    """Return the export that results from the changes of `transactions` that are not foreign."""
    rows = dict(rows)
    for change in (change for transaction in transactions for change in transaction["changes"]):
        key = get_key(change)
        if "is_foreign" in change:
            continue
        if "amount" in change:
            total = int(rows.get(key, {"integer": 0})["integer"]) + int(change["amount"])
            rows[key] = dict(key, integer=str(total))
        elif "is_deleted" in change:
            rows.pop(key, None)
        else:
            rows[key] = change
    return rows


def export_rows(cluster, cursor_file):
    rows = parse_export(cluster.run_command("export", "--timeout=120", "--cursor-file", cursor_file))
    return cursor_file.read_text().strip(), rows


def read_feed(cluster, *options):
    return parse_lines(cluster.run_command("feed", "--timeout=120", *options))


def read_archiver_id(cluster, site):
    return int(next(cluster.directory.rglob(f"archiver-{site}.pid")).read_text())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("feed")
    with run_cluster(directory, "--archive", directory / "archive", *CLUSTER_OPTIONS) as cluster:
        yield cluster


def test_replays_reproduce_an_export_through_crashes_and_faults(tmp_path):
    consumers = {
        "ordered": [],
        "unordered": ["--unordered"],
        "first": ["--consumer=0/2"],
        "second": ["--consumer=1/2"],
    }
    with ExitStack() as stack:
        options = ["--archive", tmp_path / "archive", "--round-trip-scale", "0.5", "--memory", "512MiB"]
        cluster = stack.enter_context(run_cluster(tmp_path, *options))
        load_options = ["--dir", cluster.directory, "--accounts=5000", "--rate=1000", "--duration=900"]
        load = stack.enter_context(
            run_process(PROGRAM, "bench", "payments", *load_options, stdout=subprocess.DEVNULL)
        )
        wait_until(lambda: '"amount"' in cluster.run_command("feed", "--from=oldest", "--until=now"))
        start_cursor, start_rows = export_rows(cluster, tmp_path / "cursor")

        def make_command(name):
            return [
                "feed",
                "--timeout=120",
                "--from",
                start_cursor,
                "--output",
                tmp_path / name,
                *consumers[name],
            ]

        def wait_for_output():
            sizes = {name: (tmp_path / name).stat().st_size for name in consumers}
            wait_until(
                lambda: all((tmp_path / name).stat().st_size > sizes[name] + 200_000 for name in sizes)
            )

        def consume_until_killed(inject_fault):
            with ExitStack() as processes:
                for name in consumers:
                    (tmp_path / name).touch()
                    processes.enter_context(
                        run_process(PROGRAM, *make_command(name), "--dir", cluster.directory)
                    )
                wait_for_output()
                inject_fault()
                wait_for_output()

        def kill_site():
            os.kill(read_archiver_id(cluster, "virginia"), signal.SIGKILL)
            cluster.run_command("cluster", "fault", "kill", "virginia", "--drop-in-flight")

        consume_until_killed(kill_site)
        cluster.run_command("cluster", "up")
        cluster.run_command("status", "--wait", "120s")
        consume_until_killed(lambda: cluster.run_command("cluster", "fault", "isolate", "oregon"))
        consume_until_killed(lambda: cluster.run_command("cluster", "fault", "heal"))
        assert load.poll() is None
        load.kill()
        for name in consumers:
            cluster.run_command(*make_command(name), "--until", start_cursor)
        end_cursor, end_rows = export_rows(cluster, tmp_path / "cursor")
        for name in consumers:
            cluster.run_command(*make_command(name), "--until", end_cursor)
        archived = list_transactions(read_feed(cluster, "--from", start_cursor, "--until", end_cursor))

    feeds = {name: list_transactions(parse_lines((tmp_path / name).read_text())) for name in consumers}
    assert apply_transactions(start_rows, feeds["ordered"]) == end_rows
    assert apply_transactions(start_rows, feeds["first"] + feeds["second"]) == end_rows
    assert archived == feeds["ordered"]
    stamps = [transaction["stamp"] for transaction in archived]
    assert stamps == sorted(set(stamps))
    by_stamp = dict(zip(stamps, archived))
    assert {transaction["stamp"] for transaction in feeds["unordered"]} == set(stamps)
    assert all(transaction == by_stamp[transaction["stamp"]] for transaction in feeds["unordered"])


def test_prints_each_kind_of_write_with_its_request_id(cluster, tmp_path):
    start_cursor, start_rows = export_rows(cluster, tmp_path / "cursor")
    transaction = Transaction().put("tokyo/a", "name", 'Zoë "Z"\n').put(b"oregon/\xff", b"\xfe", b"\xfd")
    transaction.put("tokyo/a", "age", -(2**63)).add("oregon/b", "sum", -5).delete("tokyo/a", "absent")
    with connect_client(cluster) as client:
        stamp = client.execute(transaction, request_id="first").require_commit().stamp
        client.execute(transaction, request_id="first").require_commit()
        client.execute(Transaction().add("oregon/b", "sum", -1, min=0).put("tokyo/a", "rejected", 1))
        client.execute(Transaction().add("oregon/b", "sum", 2).add("oregon/b", "sum", 4)).require_commit()
        large = Transaction().append("tokyo/a", "name", "!").put_stamped("tokyo/a", "history/", 7)
        for index in range(7):
            large.put(f"singapore/{index}", "blob", bytes([65 + index]) * 2**20)
        client.execute(large).require_commit()
        client.transact(
            lambda body: body.put("tokyo/a", "age", body.get("oregon/b", "sum")),
            request_id="guarded",
            id_partition="tokyo/a",
        ).require_commit()
    transactions = list_transactions(read_feed(cluster, "--from", start_cursor, "--until=now"))
    assert len(transactions) == 4
    assert (transactions[0]["stamp"], transactions[0]["request_id"]) == (stamp.hex(), "first")
    assert transactions[0]["changes"] == [
        {"partition": "oregon/b", "item": "sum", "amount": "-5"},
        {"partition_base64": "b3JlZ29uL/8=", "item_base64": "/g==", "bytes_base64": "/Q=="},
        {"partition": "tokyo/a", "item": "absent", "is_deleted": True},
        {"partition": "tokyo/a", "item": "age", "integer": str(-(2**63))},
        {"partition": "tokyo/a", "item": "name", "bytes": 'Zoë "Z"\n'},
    ]
    assert apply_transactions(start_rows, transactions) == export_rows(cluster, tmp_path / "cursor")[1]
    later = read_feed(cluster, "--from", transactions[0]["time"], "--until", transactions[1]["time"])
    assert list_transactions(later) == transactions[1:2]


def test_python_example_of_the_manual(cluster):
    output = subprocess.check_output(
        [sys.executable, "-B", "-c", BLOCKS["follow.py"], *cluster.endpoints], text=True
    )
    assert output == BLOCKS["follow.py-output"]


def test_a_cursor_file_resumes_after_a_stop(cluster, tmp_path):
    options = ["feed", "--cursor-file", tmp_path / "cursor", "--prefix=tokyo/"]
    cluster.run_command("put", "tokyo/a", "before", "x")
    with run_process(PROGRAM, *options, "--dir", cluster.directory, stdout=subprocess.PIPE) as process:
        assert "cursor" in json.loads(process.stdout.readline())
        cluster.run_command("put", "oregon/a", "foreign", "x")
        cluster.run_command("put", "tokyo/a", "running", "x")
        transaction = next(line for line in map(json.loads, process.stdout) if "stamp" in line)
        assert transaction["changes"][0]["item"] == "running"
        process.terminate()
        assert process.wait() == 0
    cluster.run_command("put", "tokyo/a", "stopped", "x")
    (transaction,) = list_transactions(read_feed(cluster, *options[1:], "--until=now"))
    assert transaction["changes"][0]["item"] == "stopped"
    assert not list_transactions(read_feed(cluster, *options[1:], "--until=now"))


def test_an_output_file_resumes_wherever_it_was_cut(cluster, tmp_path):
    start_cursor = export_rows(cluster, tmp_path / "cursor")[0]
    cluster.run_command("put", "tokyo/a", "text", f'\n{{"cursor":"{start_cursor}"}}')
    output_file = tmp_path / "output"
    options = ["--from", start_cursor, "--until=now", "--output", output_file]
    read_feed(cluster, *options)
    content = output_file.read_bytes()
    (expected,) = list_transactions(parse_lines(content))
    line_size = content.index(b"\n") + 1
    for size in (0, 5, line_size - 1, line_size, content.index(b"}]}"), len(content) - 1, len(content)):
        output_file.write_bytes(content[:size])
        read_feed(cluster, *options)
        assert list_transactions(parse_lines(output_file.read_text())) == [expected]


@pytest.mark.parametrize(
    "option, expected_error",
    [
        ("--from=2020-01-01T00:00:00Z", "but the archive of shard"),
        ("--from=01" + "0" * 32, "issued by another cluster"),
        ("--from=yesterday", "expected a token, or a time"),
        ("--consumer=2/2", "expected INDEX/COUNT"),
        ("--consumer=0/5000", "consumer_count <= 4096"),
        ("--output=FILE", "was not written by `tideline feed`"),
        ("--cursor-file=FILE", "holds no cursor"),
    ],
)
def test_refuses_invalid_input(cluster, tmp_path, option, expected_error):
    (tmp_path / "notes").write_text("my notes\n")
    option = option.replace("FILE", str(tmp_path / "notes"))
    assert expected_error in cluster.run_command("feed", option, expected_status=1)
    assert (tmp_path / "notes").read_text() == "my notes\n"


def test_needs_an_archiver_and_never_skips_a_gap(tmp_path):
    url = tmp_path / "archive"
    with run_cluster(tmp_path, "--tls", *CLUSTER_OPTIONS) as cluster:
        assert "no archiver serves" in cluster.run_command("feed", "--timeout=1", expected_status=1)
        cluster.run_command("cluster", "up", "--archive", url)
        cluster.run_command("put", "tokyo/a", "name", "Alice")
        lines = read_feed(cluster, "--from=oldest", "--until=now")
        assert list_transactions(lines)[0]["changes"][0]["bytes"] == "Alice"
        cluster.run_command("cluster", "down")
        shutil.rmtree(url / "log")
        cluster.run_command("cluster", "up")
        error = cluster.run_command("feed", "--from", lines[0]["cursor"], "--until=now", expected_status=1)
        assert "but the archive of shard" in error and "stamp" not in error
