"""Payments with expressions, retries that change their operations, and snapshot reads that follow them."""

import random
from concurrent.futures import ThreadPoolExecutor

from client import Client
from expressions import make_expression, make_reference
from history import list_id_partitions
from stubs import Message, Operation, api, make_look_up, make_operation
from workload import BALANCE, COUNTER, LEDGER, ROWS, STEPS_PER_WORKER, KeyGroup, Workload

# A worker has one request in flight, so this bounds the search for a serial order.
WORKERS_PER_GROUP = 4
HOLD, LIMIT = ROWS + b"hold", ROWS + b"limit"


def make_transfer(payer: bytes, payee: bytes, amount: int) -> list[Message]:
    return [make_operation(Operation.ADD, payer, BALANCE, amount=-amount, min=0),
            make_operation(Operation.ADD, payee, BALANCE, amount=amount)]


def make_limited_payment(payer: bytes, payee: bytes, amount: int) -> list[Message]:
    return [make_operation(Operation.GET, payer, LIMIT),
            make_operation(Operation.ADD, payer, COUNTER, amount=amount,
                           max_expression=make_reference(0, 25)),
            *make_transfer(payer, payee, amount)]


def make_authorization(payer: bytes, payee: bytes, amount: int) -> list[Message]:
    """Stores holds, which move no money, and a limit that is `amount` above what `payer` has spent."""
    return [make_operation(Operation.GET, payer, COUNTER),
            make_operation(Operation.PUT, payer, LIMIT,
                           value_expression=make_expression("add", make_reference(0, 0), amount)),
            *(make_operation(Operation.PUT, account, HOLD, integer_value=amount)
              for account in (payer, payee))]


def make_capture(payer: bytes, payee: bytes, amount: int) -> list[Message]:
    """Pays the hold less a rebate of a third, if the hold covers half of `amount`."""
    held = make_reference(0)
    captured = make_expression("add", held, make_expression("multiply_divide", held, -1, 3))
    return [make_operation(Operation.GET, payer, HOLD),
            make_operation(Operation.CHECK_CONDITION, payer,
                           condition=make_expression("less_or_equal", amount // 2, held)),
            make_operation(Operation.DELETE, payer, HOLD),
            make_operation(Operation.ADD, payer, BALANCE, min=0,
                           amount_expression=make_expression("subtract", 0, captured)),
            make_operation(Operation.ADD, payee, BALANCE, amount_expression=captured)]


def make_sweep(payer: bytes, payee: bytes, reserve: int) -> list[Message]:
    """The payee's shard may reject what the exporter has already executed."""
    excess = make_expression("subtract", make_reference(0), reserve)
    guard = make_expression("less", 0, excess)
    return [make_operation(Operation.GET, payer, BALANCE),
            make_operation(Operation.ADD, payer, BALANCE, guard=guard,
                           amount_expression=make_expression("subtract", 0, excess)),
            make_operation(Operation.ADD, payee, BALANCE, guard=guard, amount_expression=excess, max=90)]


def make_running_balances(payer: bytes, payee: bytes, amount: int) -> list[Message]:
    """The last row combines the gets of both partitions."""
    return [*make_transfer(payer, payee, amount),
            make_operation(Operation.GET, payer, BALANCE),
            make_operation(Operation.GET, payee, BALANCE),
            make_operation(Operation.STAMPED_PUT, payer, LEDGER, value_expression=make_reference(2)),
            make_operation(Operation.STAMPED_PUT, payee, LEDGER, value_expression=make_reference(3)),
            make_operation(Operation.STAMPED_PUT, payee, LEDGER,
                           value_expression=make_expression("max", make_reference(2), make_reference(3)))]


RECIPES = [make_limited_payment, make_authorization, make_capture, make_sweep, make_running_balances]


class PaymentWorker:
    def __init__(self, client: Client, group: KeyGroup, name: str, seed: int) -> None:
        self._client, self._group, self._name = client, group, name
        self._generator = random.Random(f"{seed}/{group.name}/{name}")
        self._retry_generator = random.Random(self._generator.random())

    def run_steps(self) -> None:
        builders = [self._build_recipe, self._build_reordered_forms, self._build_unrelated_forms,
                    self._build_attempts, self._build_other_payer_forms,
                    self._build_forms_with_other_id_partitions, self._build_scoped_forms]
        for step in range(STEPS_PER_WORKER):
            forms = self._generator.choices(builders, weights=[6, 2, 2, 1, 2, 2, 2])[0]()
            for form in forms:
                form.request_id = f"<{self._name}.{step}>".encode()
            self._send_discarding_forms(forms)
            token = self._settle_forms(forms)
            # The second read has the token of the first, and so must not go back in time.
            for _ in range(self._generator.randrange(3)):
                token = self._read_snapshot(token) or token

    def _choose_payment(self) -> tuple[bytes, bytes, int]:
        payer, payee = self._generator.sample(self._group.partitions, 2)
        return payer, payee, self._generator.randint(1, 30)

    def _build_recipe(self) -> list[Message]:
        return [api.Transaction(operations=self._generator.choice(RECIPES)(*self._choose_payment()))]

    def _build_reordered_forms(self) -> list[Message]:
        """The forms may start in different partitions, but they write the same ones."""
        payer, payee, amount = self._choose_payment()
        transfer = make_transfer(payer, payee, amount)
        checked_partition = self._generator.choice(self._group.partitions)
        check = make_operation(Operation.CHECK_EXISTS, checked_partition, BALANCE)
        forms = [transfer, transfer[::-1], [check, *transfer], make_transfer(payer, payee, amount + 1)[::-1]]
        return [api.Transaction(operations=form) for form in self._generator.sample(forms, 3)]

    def _build_other_payer_forms(self) -> list[Message]:
        """The forms may share only the payee, which is not their first partition."""
        payee, *payers = self._generator.sample(self._group.partitions, 3)
        amount = self._generator.randint(1, 30)
        return [api.Transaction(operations=make_transfer(payer, payee, amount)) for payer in payers]

    def _build_forms_with_other_id_partitions(self) -> list[Message]:
        """The forms share only the payee. One or both name their payer as id_partition."""
        forms = self._build_other_payer_forms()
        for form in forms[self._generator.randrange(2):]:
            form.id_partition = form.operations[0].partition
        return forms

    def _build_scoped_forms(self) -> list[Message]:
        """The forms have one id_partition. One or both declare that as the scope of their id."""
        forms = self._build_unrelated_forms()
        for form in self._generator.sample(forms, self._generator.randint(1, 2)):
            form.id_scope = api.ID_SCOPE_PARTITION
        return forms

    def _build_unrelated_forms(self) -> list[Message]:
        """The forms may share no partition but id_partition, which may have no operation."""
        id_partition = self._generator.choice(self._group.partitions)
        return [api.Transaction(id_partition=id_partition, operations=recipe(*self._choose_payment()))
                for recipe in self._generator.sample([make_transfer, *RECIPES], 2)]

    def _build_attempts(self) -> list[Message]:
        """The forms of an optimistic loop. The first is often rejected."""
        payer, payee, amount = self._choose_payment()
        return [api.Transaction(id_partition=payer, discard_rejection=True, operations=operations)
                for operations in (make_capture(payer, payee, amount), make_transfer(payer, payee, amount))]

    def _send_discarding_forms(self, forms: list[Message]) -> None:
        """Then clears discard_rejection, since a discarded rejection does not settle the request."""
        for form in forms:
            if form.discard_rejection:
                self._client.execute(form, self._retry_generator)
                form.discard_rejection = False

    def _settle_forms(self, forms: list[Message]) -> bytes:
        """Sends all forms of one request id until each is settled, and returns the token of one answer."""
        generator = self._retry_generator
        thread_count = generator.choice([1, len(forms), len(forms)])
        timeout = generator.choices([generator.uniform(0.002, 0.04), 1, 10], weights=[1, 5, 4])[0]
        with ThreadPoolExecutor(thread_count) as pool:
            futures = [pool.submit(self._client.execute, form, random.Random(generator.random()), "", timeout)
                       for form in forms]
        answers = [future.result() for future in futures]
        for form, answer in zip(forms, answers):
            if len(forms) > 1 and answer.outcome != api.ID_CONFLICT:
                look_up = make_look_up(form)
                look_up.operations[0].partition = generator.choice(list_id_partitions(form))
                self._client.execute(look_up, generator)
        return bytes(generator.choice(answers).token)

    def _read_snapshot(self, token: bytes) -> bytes:
        """Sends one snapshot read to any node, and returns its token, or b"" after a failure."""
        generator = self._retry_generator
        read = self._group.make_audit()
        if generator.random() < 0.2:
            read.operations.append(
                make_operation(Operation.CHECK_ABSENT, generator.choice(self._group.partitions), HOLD))
        read.read_options.CopyFrom(generator.choice([
            api.ReadOptions(mode=api.ReadOptions.LOCAL, token=token),
            api.ReadOptions(mode=api.ReadOptions.LOCAL, token=token, max_staleness_ms=60_000),
            api.ReadOptions(mode=api.ReadOptions.LOCAL, max_staleness_ms=generator.choice([0, 20, 100, 500])),
            api.ReadOptions(mode=api.ReadOptions.FRESH)]))
        node, timeout = generator.choice(self._client.nodes), generator.choice([0.5, 0.5, 4])
        return bytes(self._client.send_batch(node, [read], timeout)[0].final.token)


def run_payment_groups(workload: Workload, node: str) -> None:
    for group in workload.iterate_groups(f"payments.{node}", node):
        workers = [PaymentWorker(workload.client, group, str(index), workload.seed)
                   for index in range(WORKERS_PER_GROUP)]
        with ThreadPoolExecutor(len(workers)) as pool:
            list(pool.map(PaymentWorker.run_steps, workers))
