"""After large transactions, recycled log segments keep their size, and the log stays far above log_retention.

Input:    three nodes, one shard, memory_budget = 256MiB and log_retention = 64MiB. In each of 12 rounds, two
          transactions of 7 MiB are followed by 240 of 128 KiB. Then 128 MiB of small ones follow, and the
          cluster is idle for 40 s. No node lags or restarts. With --control all transactions have 128 KiB.
Expected: the log keeps to log_retention (docs/formats.md, "The log"), and log_retained_bytes is the "Size of
          the log on disk".
Got:      data/log grows by about 6 MiB in each round and ends at about 140 MiB, while log_retained_bytes
          reports 62 MiB.
"""

import time

from harness import IS_CONTROL, MIB, ServerCluster, exit_with_verdict
from storage_common import measure_files_mib, write_random_rows

RETENTION_MIB = 64

with ServerCluster(shard_count=1, log_retention=f"{RETENTION_MIB}MiB") as cluster:

    def measure_log_mib():
        return measure_files_mib(cluster.get_data_directory("virginia-1"), "data/log/*")

    client = cluster.create_client()
    for _ in range(12):
        write_random_rows(
            client, range(56 * 2), rows_per_transaction=1 if IS_CONTROL else 56, max_in_flight=1
        )
        write_random_rows(client, range(8 * 30), max_in_flight=4)
        print(f"data/log takes {measure_log_mib():.0f} MiB")
    write_random_rows(client, range(8 * 2 * RETENTION_MIB), max_in_flight=4)
    time.sleep(40)
    reported_mib = cluster.get_metrics()["log_retained_bytes"] / MIB
    exit_with_verdict(
        measure_log_mib() > 1.25 * RETENTION_MIB,
        f"""data/log takes {measure_log_mib():.0f} MiB;
        log_retention is {RETENTION_MIB} MiB, and log_retained_bytes reports {reported_mib:.0f} MiB""",
    )
