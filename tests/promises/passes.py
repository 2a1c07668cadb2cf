"""Records `tideline sum` and `tideline export`, each of which reads one fresh snapshot of all shards."""

import base64
import json
import random
import time

from history import Pass
from local_cluster import LocalCluster
from model import State, compute_row_weight
from workload import BALANCE, COUNTER, Workload

NO_ROW_STATUS = 5


def decode_member(row: dict[str, str], name: str) -> bytes:
    return row[name].encode() if name in row else base64.b64decode(row[f"{name}_base64"])


def compute_export_total(output: str) -> int:
    _, *rows, trailer = map(json.loads, output.splitlines())
    state: State = {(decode_member(row, "partition"), decode_member(row, "item")):
                    int(row["integer"]) if "integer" in row else decode_member(row, "bytes") for row in rows}
    if not len(state) == len(rows) == trailer["row_count"]:
        raise RuntimeError(f"an export has {len(state)} keys, {len(rows)} rows and the trailer {trailer}")
    return sum(compute_row_weight(None, key, value) for key, value in state.items())


def record_pass(cluster: LocalCluster, workload: Workload, item: bytes | None, site: str) -> None:
    """Sums `item`, or exports all rows if that is None."""
    command = ["sum", item.decode()] if item else ["export"]
    start_time = time.monotonic()
    process = cluster.run_program(*command, "--dir", str(cluster.directory), "--site", site)
    end_time = time.monotonic()
    if process.returncode == 0:
        total = int(process.stdout) if item else compute_export_total(process.stdout)
        workload.client.history.passes.append(Pass(item, total, start_time, end_time))
    elif item and process.returncode == NO_ROW_STATUS:
        workload.client.history.passes.append(Pass(item, 0, start_time, end_time))
    else:
        print(f"tideline {' '.join(command)} failed: {process.stdout.splitlines()[-1:]}", flush=True)


def run_passes(cluster: LocalCluster, workload: Workload) -> None:
    """Transfers conserve the sum of BALANCE, while most writes change that of COUNTER."""
    generator = random.Random(f"{workload.seed}/passes")
    sites = [node["site"] for node in cluster.nodes.values()]
    while not workload.is_stopping:
        record_pass(cluster, workload, generator.choice([BALANCE, COUNTER, None]), generator.choice(sites))
        time.sleep(0.3)
