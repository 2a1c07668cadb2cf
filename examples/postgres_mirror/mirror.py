#!/usr/bin/env python3
"""Keeps the PostgreSQL table tideline_rows equal to the rows of a Tideline cluster.

The first run copies a snapshot. Each batch of the change feed is then applied in one PostgreSQL transaction,
together with its cursor. So the table always equals a snapshot of the cluster, wherever this program crashes.
"""

import argparse
from collections.abc import Iterable
from typing import Any

import psycopg

from tideline import Client, ClientOptions, FeedBatch, FeedOptions, Value

Connection = psycopg.Connection[tuple[Any, ...]]
# The partition, item, integer and bytes of a row.
Row = tuple[bytes, bytes, int | None, bytes | None]

SCHEMA = """
CREATE TABLE IF NOT EXISTS tideline_rows (
    partition bytea, item bytea, integer_value bigint, bytes_value bytea, PRIMARY KEY (partition, item));
CREATE TABLE IF NOT EXISTS tideline_cursor (cursor bytea NOT NULL);
CREATE TEMPORARY TABLE changes (
    partition bytea, item bytea, integer_value numeric, bytes_value bytea, is_add boolean)
    ON COMMIT DELETE ROWS;
"""
MERGE_CHANGES = """
MERGE INTO tideline_rows AS old USING changes AS new ON (old.partition, old.item) = (new.partition, new.item)
WHEN MATCHED AND new.is_add THEN UPDATE SET integer_value = old.integer_value + new.integer_value
WHEN MATCHED AND new.integer_value IS NULL AND new.bytes_value IS NULL THEN DELETE
WHEN MATCHED THEN UPDATE SET integer_value = new.integer_value, bytes_value = new.bytes_value
WHEN NOT MATCHED AND (new.integer_value IS NOT NULL OR new.bytes_value IS NOT NULL)
    THEN INSERT VALUES (new.partition, new.item, new.integer_value, new.bytes_value)
"""
# The key of an advisory lock, which the database releases when the connection ends.
MIRROR_LOCK = 0x746964656C696E65


def make_row(partition: bytes, item: bytes, value: Value) -> Row:
    return (partition, item, value, None) if isinstance(value, int) else (partition, item, None, value)


def copy_rows(connection: Connection, statement: Any, rows: Iterable[tuple[Any, ...]]) -> None:
    with connection.cursor().copy(statement) as copy:
        for row in rows:
            copy.write_row(row)


def load_cursor(connection: Connection, client: Client) -> bytes:
    """Return the stored cursor. Without one, first copy a snapshot, whose token is a cursor."""
    if stored := connection.execute("SELECT cursor FROM tideline_cursor").fetchone():
        return bytes(stored[0])
    snapshot = client.pin_snapshot()
    with connection.transaction():
        connection.execute("TRUNCATE tideline_rows")
        copy_rows(
            connection, "COPY tideline_rows FROM STDIN", (make_row(*row) for row in snapshot.iterate_rows())
        )
        connection.execute("INSERT INTO tideline_cursor VALUES (%s)", [snapshot.token])
    return snapshot.token


def combine_changes(batch: FeedBatch) -> list[tuple[Any, ...]]:
    """Return one row of the table `changes` for each key that `batch` writes."""
    # The key's new value, or the sum of its amounts if the batch only adds to it.
    effects: dict[tuple[bytes, bytes], tuple[Any, bool]] = {}
    for transaction in batch.transactions:
        for partition, item, value, amount, _ in transaction.changes:
            if amount is None:
                effects[partition, item] = (value, False)
            else:
                total, is_add = effects.get((partition, item), (0, True))
                effects[partition, item] = ((total or 0) + amount, is_add)
    return [(*make_row(*key, value), is_add) for key, (value, is_add) in effects.items()]


def apply_batch(connection: Connection, batch: FeedBatch) -> None:
    with connection.transaction():
        copy_rows(connection, "COPY changes FROM STDIN", combine_changes(batch))
        connection.execute(MERGE_CHANGES)
        connection.execute("UPDATE tideline_cursor SET cursor = %s", [batch.cursor])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "database", help="PostgreSQL connection string, such as postgresql://localhost/warehouse"
    )
    parser.add_argument("endpoints", nargs="+", metavar="HOST:PORT", help="Tideline nodes, nearest first")
    parser.add_argument("--until-present", action="store_true", help="exit once the table has caught up")
    arguments = parser.parse_args()
    with (
        psycopg.connect(arguments.database, autocommit=True) as connection,
        Client(arguments.endpoints, ClientOptions(timeout=120)) as client,
    ):
        # A second mirror waits here, as does a restarted one until its predecessor's last commit has ended.
        connection.execute("SELECT pg_advisory_lock(%s)", [MIRROR_LOCK])
        connection.execute(SCHEMA)
        options = FeedOptions(cursor=load_cursor(connection, client), until_present=arguments.until_present)
        for batch in client.read_feed(options):
            apply_batch(connection, batch)


if __name__ == "__main__":
    main()
