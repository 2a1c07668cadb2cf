"""Compares scans with the reference model, on a partition whose rows several checkpoints have written."""

import itertools
import random
import re
import time
from collections.abc import Iterator

from client import Client, iterate_attempts
from limits import MIB, make_put, make_transaction
from local_cluster import LocalCluster
from model import State, evaluate_operations, get_results
from stubs import Message, Operation, make_operation
from workload import LEDGER, LEDGER_END, ROWS, ROWS_END

PARTITION = b"scans"
ROUND_COUNT = 8


def count_checkpoints(cluster: LocalCluster) -> list[float]:
    pattern = re.compile(r"^tideline_store_checkpoints_total (\S+)", re.MULTILINE)
    return [float(pattern.findall(cluster.fetch_metrics(node))[0]) for node in cluster.nodes]


def force_checkpoint(cluster: LocalCluster, client: Client, generator: random.Random) -> None:
    """Fills the write buffer of PARTITION's shard, until three nodes have written a checkpoint."""
    initial_counts = count_checkpoints(cluster)
    for _ in iterate_attempts("a checkpoint on three nodes"):
        filler = make_transaction(*(make_put(item, MIB, PARTITION) for item in (b"y", b"z")))
        client.execute(filler, generator)
        time.sleep(0.2)
        if sum(count > initial for count, initial in zip(count_checkpoints(cluster), initial_counts)) >= 3:
            return


def make_writes(state: State, round_index: int, generator: random.Random) -> list[Message]:
    """Deletes the oldest or the newest ledger item and one row, and adds three of each."""
    ledger = sorted(item for _, item in state if item.startswith(LEDGER))
    deleted_row, *rows = (ROWS + b"%d" % index for index in generator.sample(range(6), 4))
    deleted_items = [deleted_row, *(ledger[:1] if round_index % 2 else ledger[-1:])]
    return [*(make_operation(Operation.DELETE, PARTITION, item) for item in deleted_items),
            *(make_operation(Operation.PUT, PARTITION, row, integer_value=round_index) for row in rows),
            *[make_operation(Operation.STAMPED_PUT, PARTITION, LEDGER, integer_value=round_index)] * 3]


def make_scans(state: State, generator: random.Random) -> list[Message]:
    bounds = sorted([LEDGER, LEDGER_END, ROWS_END, *generator.sample([item for _, item in state], 4)])
    return [make_operation(Operation.SCAN, PARTITION, begin, end_item=end, reverse=is_reverse, limit=limit)
            for begin, end in itertools.combinations(bounds, 2)
            for is_reverse in (False, True) for limit in (1, 4, 100)]


def check_scans_across_checkpoints(cluster: LocalCluster, client: Client) -> Iterator[str]:
    generator = random.Random(1)
    state: State = {}
    for round_index in range(ROUND_COUNT):
        writes = make_writes(state, round_index, generator)
        stamp = client.execute(make_transaction(*writes), generator).stamp
        state = evaluate_operations(state, writes, stamp).state
        force_checkpoint(cluster, client, generator)
        scans = make_scans(state, generator)
        results = get_results(scans, client.execute(make_transaction(*scans), generator))
        for index, expected in evaluate_operations(state, scans, b"").results.items():
            if results.get(index) != expected:
                yield f"round {round_index}: {scans[index]} is {results.get(index)}, expected {expected}"
