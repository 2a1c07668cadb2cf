"""examples/postgres_mirror with a real PostgreSQL server."""

import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg
import pytest
from archive_support import (
    CLUSTER_OPTIONS,
    PROGRAM,
    connect_client,
    find_free_ports,
    run_cluster,
    run_process,
    wait_until,
)
from local_cluster import SOURCE_DIRECTORY

from tideline import FeedOptions, Transaction


@pytest.fixture
def database():
    """Return the connection string of a new server."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    (port,) = find_free_ports(1)
    password = secrets.token_hex(16)
    # PostgreSQL refuses to run as root, and another user cannot enter pytest's directories.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "password").write_text(password)
        for path in (directory, Path(directory, "password")) if user else ():
            shutil.chown(path, user)
        options = dict(cwd=directory, user=user, env={"PGDATA": "data"})
        initialization = [
            "--username=test",
            "--auth=scram-sha-256",
            "--pwfile=password",
            "--no-sync",
            "--no-locale",
        ]
        subprocess.run([programs / "initdb", *initialization, "--encoding=UTF8"], check=True, **options)
        address = ["-h", "127.0.0.1", "-p", str(port)]
        with run_process(programs / "postgres", *address, "-k", "", **options) as server:
            try:
                wait_until(lambda: subprocess.run([programs / "pg_isready", *address]).returncode == 0)
                yield f"postgresql://test:{password}@127.0.0.1:{port}/postgres"
            finally:
                server.send_signal(signal.SIGQUIT)
                server.wait()


def read_cursor(connection):
    try:
        return (connection.execute("SELECT cursor FROM tideline_cursor").fetchone() or [b""])[0]
    except psycopg.errors.UndefinedTable:
        return b""


def read_table(connection):
    rows = connection.execute("SELECT partition, item, integer_value, bytes_value FROM tideline_rows")
    return sorted(
        (partition, item, data if integer is None else integer) for partition, item, integer, data in rows
    )


def write_each_kind(client, number):
    transaction = Transaction().put("tokyo/a", f"bytes-{number}", b"\0\\\n\xff").put("tokyo/a", "empty", b"")
    futures = [
        client.submit(transaction.delete("tokyo/a", f"bytes-{number - 1}")),
        client.submit(Transaction().add("tokyo/a", "sum", number)),
        client.submit(Transaction().put("tokyo/a", "sum", -(2**62))),
        client.submit(Transaction().delete("tokyo/a", "sum")),
        client.submit(Transaction().add("tokyo/a", "sum", 2**61)),
    ]
    for future in futures:
        future.result().require_commit()


def test_the_table_stays_exact_through_crashes_of_the_mirror(database, tmp_path):
    with (
        run_cluster(tmp_path, "--archive", tmp_path / "archive", *CLUSTER_OPTIONS) as cluster,
        connect_client(cluster) as client,
        psycopg.connect(database, autocommit=True) as connection,
    ):
        command = [sys.executable, "-B", SOURCE_DIRECTORY / "examples/postgres_mirror/mirror.py", database]
        command += cluster.endpoints
        load_options = ["--dir", cluster.directory, "--accounts=2000", "--rate=500", "--duration=900"]
        batches = client.read_feed(FeedOptions(from_oldest=True))
        with run_process(PROGRAM, "bench", "payments", *load_options, stdout=subprocess.DEVNULL) as load:
            next(t for batch in batches for t in batch.transactions if t.changes[0].amount)
            batches.close()
            for number in range(10):
                with run_process(*command) as mirror, run_process(*command) as standby:
                    write_each_kind(client, number)
                    token = client.pin_snapshot().token
                    wait_until(lambda: read_cursor(connection) >= token or mirror.poll() or standby.poll())
                    time.sleep(random.uniform(0, 0.1))
                    assert mirror.poll() is None and standby.poll() is None
                if number == 5:
                    cluster.run_command("cluster", "fault", "kill", "virginia", "--drop-in-flight")
            assert load.poll() is None

        def is_table_exact():
            """Payments that were in flight may still commit between the two steps."""
            subprocess.run([*command, "--until-present"], check=True)
            cursor, snapshot = read_cursor(connection), client.pin_snapshot()
            later_batches = client.read_feed(FeedOptions(cursor=cursor, end_cursor=snapshot.token))
            if any(batch.transactions for batch in later_batches):
                return False
            rows = read_table(connection)
            assert len(rows) > 4000 and rows == sorted(snapshot.iterate_rows())
            return True

        wait_until(is_table_exact)
