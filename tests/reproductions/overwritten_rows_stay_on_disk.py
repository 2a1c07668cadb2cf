"""Large values that are overwritten with small ones stay on the disks of an idle shard.

Input:    three nodes and one shard. 200 values of 1 MiB are written and checkpointed. Each is then
          overwritten with an empty value, and the cluster is idle for 60 s. With --control the rows are
          deleted instead.
Expected: docs/formats.md, "Deleted and overwritten rows": a shard that has had no write for 7.5 to 15 s
          merges its runs if the garbage exceeds half the live rows by 256 KiB.
Got:      the tables of every replica still take about 200 MiB, for 200 empty values.
"""

from harness import IS_CONTROL, MIB, ServerCluster, SetupError, execute_all, exit_with_verdict, wait_until
from storage_common import measure_files_mib, write_random_rows
from tideline import Transaction

ROW_COUNT = 200

with ServerCluster(shard_count=1) as cluster:

    def measure_tables_mib():
        return [
            round(measure_files_mib(cluster.get_data_directory(node), "data/shard-*/*.sst"))
            for node in cluster.nodes
        ]

    client = cluster.create_client()
    write_random_rows(client, range(ROW_COUNT), value_bytes=MIB, max_in_flight=4)
    if not wait_until(lambda: min(measure_tables_mib()) >= ROW_COUNT, 30):
        raise SetupError(f"the rows were not checkpointed: tables of {measure_tables_mib()} MiB")
    execute_all(
        client,
        (
            (
                Transaction().delete(f"account-{index}", "document")
                if IS_CONTROL
                else Transaction().put(f"account-{index}", "document", b"")
            )
            for index in range(ROW_COUNT)
        ),
    )
    is_freed = wait_until(lambda: max(measure_tables_mib()) < 10, 60, 1)
    exit_with_verdict(
        not is_freed,
        (
            f"the replicas have tables of {measure_tables_mib()} MiB for {ROW_COUNT} rows "
            f"that are {'deleted' if IS_CONTROL else 'empty'}"
        ),
    )
