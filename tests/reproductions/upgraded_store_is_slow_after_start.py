"""Until a node has rewritten the tables of an earlier release, reads after a start wait for whole tables.

Input:    release 2334fa5 (TIDELINE_2334FA5) stores 100 MiB. The cluster is upgraded, and each read of a table
          takes 20 ms, which stands in for a large store. With --control the nodes first run until they
          have rewritten those tables, and are then restarted with slow reads.
Expected: a new leader confirms a read of four rows within 2 s: "a failover takes about a second".
Got:      the read waits until its table has been verified.
"""

import struct
import time

from harness import IS_CONTROL, SetupError, describe_result, exit_with_verdict, wait_until
from operator_tools import CURRENT_PROGRAM, SlowReadCluster, get_previous_program, select_program
from storage_common import write_random_rows
from tideline import Transaction

# Of read_delay_ms in fault_shim.c.
READ_DELAY_OFFSET = 16


def has_table_without_id(cluster):
    try:
        return any(not path.read_bytes().endswith(b"TIDETBL4") for path in cluster.directory.rglob("*.sst"))
    except FileNotFoundError:
        return True


def rewrite_tables(cluster):
    for node in cluster.nodes:
        cluster.stop_node(node)
    select_program(CURRENT_PROGRAM)
    cluster.require_health()
    if not wait_until(lambda: not has_table_without_id(cluster), 90, interval_seconds=1):
        raise SetupError("tables of release 2334fa5 remain after 90 s")


select_program(get_previous_program("2334fa5"))
with SlowReadCluster(shard_count=1) as cluster:
    write_random_rows(cluster.create_client(), range(800))
    if IS_CONTROL:
        rewrite_tables(cluster)
    for node in cluster.nodes:
        cluster.stop_node(node)
        with open(cluster.directory / f"{node}.control", "r+b") as control_file:
            control_file.seek(READ_DELAY_OFFSET)
            control_file.write(struct.pack("q", 20))
    select_program(CURRENT_PROGRAM)
    for node in cluster.nodes:
        cluster.start_node(node)
    client = cluster.create_client()
    while "1 of 1 shards have a leader" not in cluster.get_status_summary():
        time.sleep(0.1)
    # The delay also applies to the filters that a new leader loads.
    time.sleep(10)
    read = Transaction()
    for index in range(0, 800, 200):
        read.get(f"account-{index}", "document")
    start_time = time.monotonic()
    result = client.execute(read, timeout=30)
    seconds = time.monotonic() - start_time
exit_with_verdict(seconds > 2, f"the first read is {describe_result(result)} after {seconds:.1f} s")
