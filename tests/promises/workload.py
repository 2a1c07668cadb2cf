"""Random transactions of every operation kind, on short-lived groups of contended partitions."""

import itertools
import random
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from client import Client
from history import WRITE_KINDS
from stubs import Message, Operation, api, make_look_up, make_operation

PARTITION_COUNT = 4
WORKERS_PER_GROUP = 5
STEPS_PER_WORKER = 12
INITIAL_BALANCE = 40
MAX_BOUNDED_BALANCE = 70

# The items of each partition. Only APPEND writes LIST, and only STAMPED_PUT writes under LEDGER.
BALANCE = b"balance"
COUNTER = b"counter"
LIST = b"list"
LEDGER, LEDGER_END = b"ledger/", b"ledger0"
ROWS, ROWS_END = b"row/", b"row0"


@dataclass
class KeyGroup:
    name: str
    # The node that gets most first sends.
    node: str
    partitions: list[bytes]

    def make_audit(self) -> Message:
        """Returns a transaction that reads every key of the group."""
        return api.Transaction(operations=[
            operation for partition in self.partitions for operation in [
                *(make_operation(Operation.GET, partition, item) for item in (BALANCE, COUNTER, LIST)),
                make_operation(Operation.SCAN, partition, LEDGER, end_item=LEDGER_END),
                make_operation(Operation.SCAN, partition, ROWS, end_item=ROWS_END)]])

    def make_snapshot_audits(self) -> list[Message]:
        """Returns a fresh read of the group, and local reads with several staleness bounds."""
        options = [api.ReadOptions(mode=api.ReadOptions.FRESH), *(
            api.ReadOptions(mode=api.ReadOptions.LOCAL, max_staleness_ms=bound) for bound in (100, 700, 0))]
        return [api.Transaction(operations=self.make_audit().operations, read_options=option)
                for option in options]


class Worker:
    """Runs one request at a time. The seed and the names determine its transactions."""

    def __init__(self, client: Client, group: KeyGroup, name: str, seed: int) -> None:
        self._client, self._group, self._name = client, group, name
        self._generator = random.Random(f"{seed}/{group.name}/{name}")
        self._retry_generator = random.Random(self._generator.random())
        self._request_id = b""

    def run_steps(self, step_count: int) -> None:
        builders: list[Callable[[], list[Message]]] = [
            self._build_transfer, self._build_mixed, self._build_read, self._build_conditional_write,
            lambda: list(self._group.make_audit().operations)]
        for step in range(step_count):
            # Other groups use the same ids, which are unique only within a partition.
            self._request_id = f"<{self._name}.{step}>".encode()
            self._run_request(self._generator.choices(builders, weights=[7, 5, 4, 2, 1])[0]())

    def _run_request(self, operations: list[Message]) -> Message:
        generator = self._retry_generator
        transaction = api.Transaction(request_id=self._request_id, operations=operations,
                                      final_only=generator.random() < 0.1)
        # After a short timeout the resend races with the first send. A long one outlasts a fault.
        timeout = generator.choices([generator.uniform(0.002, 0.04), 1, 10], weights=[1, 5, 4])[0]
        node = self._group.node if generator.random() < 0.6 else ""
        answer = self._client.execute(transaction, generator, node, timeout, generator.random() < 0.4)
        if answer.outcome != api.ABORTED and any(operation.kind in WRITE_KINDS for operation in operations):
            self._repeat_request(transaction)
        return answer

    def _repeat_request(self, transaction: Message) -> None:
        """Sometimes looks up a settled write, resends it, or reuses its id for other operations."""
        choice = self._retry_generator.randrange(20)
        if choice == 0:
            transaction.operations.append(
                make_operation(Operation.ADD, self._group.partitions[0], BALANCE, amount=1))
        if choice < 4:
            repetition = make_look_up(transaction) if choice == 1 else transaction
            self._client.execute(repetition, self._retry_generator)

    def _build_transfer(self) -> list[Message]:
        source, target = self._generator.sample(self._group.partitions, 2)
        amount = self._generator.randint(1, INITIAL_BALANCE)
        # A credit without a bound needs no answer from its shard, so its provisional answer is local.
        bound = {"max": MAX_BOUNDED_BALANCE} if self._generator.random() < 0.4 else {}
        operations = [make_operation(Operation.ADD, source, BALANCE, amount=-amount, min=0),
                      make_operation(Operation.ADD, target, BALANCE, amount=amount, **bound)]
        if self._generator.random() < 0.7:
            operations += [make_operation(Operation.STAMPED_PUT, source, LEDGER, integer_value=-amount),
                           make_operation(Operation.STAMPED_PUT, target, LEDGER, integer_value=amount)]
        return operations

    def _build_read(self) -> list[Message]:
        return [self._make_read() for _ in range(self._generator.randint(1, 3))]

    def _build_mixed(self) -> list[Message]:
        makers = [self._make_read, self._make_write, self._make_check]
        chosen = self._generator.choices(makers, weights=[4, 5, 1], k=self._generator.randint(1, 4))
        operations = [make() for make in chosen]
        for partition in self._generator.sample(self._group.partitions, self._generator.randint(0, 2)):
            operations.insert(self._generator.randint(0, len(operations)),
                              make_operation(Operation.APPEND, partition, LIST, bytes_value=self._request_id))
        return operations

    def _build_conditional_write(self) -> list[Message]:
        """Reads a range and a balance, and returns a write that checks both, as an optimistic loop does."""
        first, second = self._generator.sample(self._group.partitions, 2)
        answer = self._run_request([make_operation(Operation.SCAN, first, ROWS, end_item=ROWS_END),
                                    make_operation(Operation.GET, second, BALANCE)])
        rows, balance = answer.results or [api.Result(), api.Result()]
        return [make_operation(Operation.CHECK_RANGE, first, ROWS, end_item=ROWS_END,
                               expected_entries=rows.entries),
                make_operation(Operation.CHECK_EQUALS, second, BALANCE, integer_value=balance.integer_value),
                self._make_write()]

    def _choose_row(self) -> tuple[bytes, bytes]:
        return self._generator.choice(self._group.partitions), ROWS + b"%d" % self._generator.randrange(2)

    def _make_read(self) -> Message:
        partition, row = self._choose_row()
        return self._generator.choice([
            *(make_operation(Operation.GET, partition, item) for item in (BALANCE, COUNTER, LIST, row)),
            make_operation(Operation.SCAN, partition, LEDGER, end_item=LEDGER_END),
            make_operation(Operation.SCAN, partition, LEDGER, end_item=LEDGER_END, reverse=True, limit=2),
            make_operation(Operation.SCAN, partition, ROWS, limit=self._generator.randrange(2))])

    def _make_write(self) -> Message:
        partition, row = self._choose_row()
        amount = self._generator.randint(-(1 << 30), 1 << 30)
        return self._generator.choice([
            make_operation(Operation.PUT, partition, row, bytes_value=self._request_id),
            make_operation(Operation.PUT, partition, row, integer_value=amount),
            make_operation(Operation.DELETE, partition, row),
            make_operation(Operation.ADD, partition, row, amount=amount, must_exist=amount % 2 == 0),
            make_operation(Operation.ADD, partition, COUNTER, amount=amount),
            make_operation(Operation.ADD, partition, COUNTER, amount=amount << 32),
            make_operation(Operation.STAMPED_PUT, partition, LEDGER, bytes_value=self._request_id)])

    def _make_check(self) -> Message:
        kind = self._generator.choice([Operation.CHECK_EXISTS, Operation.CHECK_ABSENT])
        return make_operation(kind, *self._choose_row())


class Workload:
    def __init__(self, client: Client, sites_by_node: dict[str, str], seed: int) -> None:
        self.client, self.seed = client, seed
        self.groups: list[KeyGroup] = []
        self.is_stopping = False
        self._sites_by_node = sites_by_node

    def create_group(self, name: str, node: str, is_local: bool, first_node: str = "") -> KeyGroup:
        """Commits the initial balances. With is_local, all partitions have their home at node's site."""
        generator = random.Random(f"{self.seed}/{name}")
        homes = [node if is_local else generator.choice(self.client.nodes) for _ in range(PARTITION_COUNT)]
        group = KeyGroup(name, node, [f"{self._sites_by_node[home]}/{name}/{index}".encode()
                                      for index, home in enumerate(homes)])
        self.client.execute(api.Transaction(request_id=b"create", operations=[
            make_operation(Operation.PUT, partition, BALANCE, integer_value=INITIAL_BALANCE)
            for partition in group.partitions]), generator, first_node)
        self.groups.append(group)
        return group

    def iterate_groups(self, prefix: str, node: str) -> Iterator[KeyGroup]:
        """Creates one group after another, until is_stopping is set."""
        for index in itertools.takewhile(lambda _: not self.is_stopping, itertools.count()):
            yield self.create_group(f"{prefix}.{index}", node, is_local=index % 3 == 2)

    def run_groups(self, node: str) -> None:
        """Sends mostly through `node`."""
        for group in self.iterate_groups(node, node):
            workers = [Worker(self.client, group, str(index), self.seed)
                       for index in range(WORKERS_PER_GROUP)]
            with ThreadPoolExecutor(len(workers)) as pool:
                list(pool.map(lambda worker: worker.run_steps(STEPS_PER_WORKER), workers))
