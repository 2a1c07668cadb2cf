"""Strict reads of several accounts, while overlapping batches of transfers keep all of them locked."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from threading import Event

from client import Client
from history import HOT_GROUP_PREFIX
from stubs import Operation, api, make_operation
from workload import COUNTER, KeyGroup, Workload

WRITER_COUNT = 3
BATCH_SIZE = 4
READER_COUNT = 2
READS_PER_READER = 8


def write_transfers(client: Client, group: KeyGroup, name: str, seed: int, has_ended: Event) -> None:
    """The amounts are large, so that the counters identify the set of transfers. No bound is reachable."""
    generator = random.Random(f"{seed}/{group.name}/{name}")
    request_ids = (f"<{name}.{index}>".encode() for index in itertools.count())
    while not has_ended.is_set():
        batch = []
        for request_id in itertools.islice(request_ids, BATCH_SIZE):
            (payer, payee), amount = generator.sample(group.partitions, 2), generator.randint(1, 1 << 30)
            batch.append(api.Transaction(request_id=request_id, operations=[
                make_operation(Operation.ADD, payer, COUNTER, amount=-amount, min=-(1 << 62)),
                make_operation(Operation.ADD, payee, COUNTER, amount=amount)]))
        client.execute_all(batch, random.Random(generator.random()), timeout=1.5)


def read_accounts(client: Client, group: KeyGroup, name: str, seed: int) -> None:
    """The cluster ignores the id of a read. In the record it links the sends of one request."""
    generator = random.Random(f"{seed}/{group.name}/{name}")
    for index in range(READS_PER_READER):
        read = api.Transaction(request_id=f"<{name}.{index}>".encode(), operations=[
            make_operation(Operation.GET, partition, COUNTER)
            for partition in generator.sample(group.partitions, len(group.partitions))])
        # check_hot_reads reports a read that timed out.
        with suppress(TimeoutError):
            client.execute(read, random.Random(generator.random()))


def run_hot_groups(workload: Workload, node: str) -> None:
    """The writers of a group stop only after its readers, so a read cannot finish by outlasting them."""
    client, seed = workload.client, workload.seed
    for group in workload.iterate_groups(HOT_GROUP_PREFIX.decode(), node):
        has_ended = Event()
        with ThreadPoolExecutor(WRITER_COUNT + READER_COUNT) as pool:
            writers = [pool.submit(write_transfers, client, group, f"writer{index}", seed, has_ended)
                       for index in range(WRITER_COUNT)]
            readers = [pool.submit(read_accounts, client, group, f"reader{index}", seed)
                       for index in range(READER_COUNT)]
            wait(readers)
            has_ended.set()
        for future in writers + readers:
            future.result()
