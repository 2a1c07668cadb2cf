"""A large table of release 2334fa5 that has the content of an older table of the same size is served.

Input:    release 2334fa5 (TIDELINE_2334FA5) checkpoints a balance of 100, and then one of 120, each in a
          table of about 1 MiB. All nodes stop. Virginia's newer table gets the content of the older one, as
          after a misdirected write. The cluster is upgraded and started, and a client deposits 1.
          With --control the table keeps its content.
Expected: damaged data is never returned: the balance is 121.
Got:      the balance is 101, also on the two intact replicas.
"""

import os
import time

import grpc
from harness import IS_CONTROL, ServerCluster, SetupError, exit_with_verdict, wait_until
from operator_tools import CURRENT_PROGRAM, get_previous_program, select_program
from tideline import Transaction

ACCOUNT = "virginia/alice"
DOCUMENTS = [os.urandom(16 << 10) for _ in range(64)]


def checkpoint_balance(cluster, client, balance):
    """Put `balance` and DOCUMENTS, and return the table in which virginia-1 stores them."""
    directory = cluster.get_data_directory("virginia-1") / "data" / "shard-0"
    old_tables = set(directory.glob("*.sst"))
    checkpoint_count = cluster.get_metrics()["store_checkpoints_total"]
    transaction = Transaction().put(ACCOUNT, "balance", balance)
    for index, document in enumerate(DOCUMENTS):
        transaction.put(ACCOUNT, f"document-{balance}-{index}", document)
    client.execute(transaction).require_commit()
    time.sleep(0.5)
    with grpc.insecure_channel(cluster.get_endpoints("virginia-1")[0]) as channel:
        channel.unary_unary("/tideline.v1.Admin/RequestFlush")(b"", timeout=10)
    wait_until(lambda: cluster.get_metrics()["store_checkpoints_total"] > checkpoint_count, 20)
    tables = [path for path in set(directory.glob("*.sst")) - old_tables if path.stat().st_size > 512 << 10]
    if len(tables) != 1:
        raise SetupError(f"found {len(tables)} new large tables, expected 1")
    return tables[0]


select_program(get_previous_program("2334fa5"))
with ServerCluster(shard_count=1) as cluster:
    client = cluster.create_client()
    older_content = checkpoint_balance(cluster, client, 100).read_bytes()
    newer_table = checkpoint_balance(cluster, client, 120)
    cluster.stop_cluster()
    if newer_table.stat().st_size != len(older_content):
        raise SetupError(f"the tables have {len(older_content)} and {newer_table.stat().st_size} bytes")
    if not IS_CONTROL:
        newer_table.write_bytes(older_content)
    select_program(CURRENT_PROGRAM)
    cluster.require_health()
    client.execute(Transaction().add(ACCOUNT, "balance", 1)).require_commit()
    cluster.stop_node("virginia-1")
    balance = client.execute(Transaction().get(ACCOUNT, "balance")).require_commit().values[0]
exit_with_verdict(balance != 121, f"the balance on the intact replicas is {balance}, expected 121")
