"""Checks that the shadow rows of release 0.2.0 still stop a second payment after the migration.

That release left one in each written partition of a send with an id_partition. Its program wrote the fixture:

    /usr/bin/python3 tests/promises/check_shadow_rows.py PROGRAM --generate
"""

import argparse
import random
import signal
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path

from generate_fixture import CLUSTER_FLAGS, UPGRADE_FLAGS, make_fillers
from local_cluster import LocalCluster
from stubs import Message, Operation, api, make_look_up, make_operation

FIXTURE = Path(__file__).parent / "fixtures" / "shadow_rows" / "d5f339d.tar.xz"
# The first is in a table, and the second in the log's tail. Each has its own shop, and so its own shard.
SHOPS = {b"checkpointed": b"tokyo/shop", b"logged": b"frankfurt/shop"}
PAYER, OTHER_PAYER = b"virginia/payer", b"oregon/payer"


def make_payment(request_id: bytes, payer: bytes, **fields: object) -> Message:
    return api.Transaction(request_id=request_id, **fields, operations=[
        make_operation(Operation.ADD, payer, b"balance", amount=-1),
        make_operation(Operation.ADD, SHOPS[request_id], b"balance", amount=1)])


def generate_fixture(cluster: LocalCluster) -> None:
    cluster.start(CLUSTER_FLAGS)
    client, generator = cluster.create_client(), random.Random(1)
    client.execute(make_payment(b"checkpointed", PAYER, id_partition=PAYER), generator)
    for round_index in range(3):
        client.execute_all(make_fillers(b"%d" % round_index), generator)
    client.execute(make_payment(b"logged", PAYER, id_partition=PAYER), generator)
    cluster.inject_fault("kill", "all")
    cluster.run_command("cluster", "down", "--force")
    subprocess.run(["tar", "--create", "--use-compress-program=xz -9e", "--file", FIXTURE,
                    "--directory", cluster.directory, "local-cluster", "cluster.toml", "data"], check=True)


def check_sends(cluster: LocalCluster, is_restarted: bool) -> Iterator[str]:
    cluster.start(UPGRADE_FLAGS)
    cluster.wait_until_healthy()
    client, generator = cluster.create_client(), random.Random(1)
    for request_id, shop in SHOPS.items():
        credit = api.Transaction(request_id=request_id, operations=[
            make_operation(Operation.ADD, shop, b"balance", amount=1)])
        scoped_payment = make_payment(request_id, OTHER_PAYER, id_partition=OTHER_PAYER,
                                      id_scope=api.ID_SCOPE_PARTITION)
        # Each case has the expected outcome and `duplicate`.
        cases = {
            "a resend": (make_payment(request_id, PAYER, id_partition=PAYER), ("COMMITTED", True)),
            "a retry from a card": (make_payment(request_id, b"singapore/card"), ("ID_CONFLICT", False)),
            "a retry that touches only the shop": (credit, ("ID_CONFLICT", False)),
            "a look-up at the shop": (make_look_up(credit), ("NOT_FOUND", False)),
            "another payer with the partition scope": (scoped_payment, ("COMMITTED", is_restarted))}
        for description, (transaction, expected) in cases.items():
            answer = client.execute(transaction, generator)
            if (actual := (api.Outcome.Name(answer.outcome), answer.duplicate)) != expected:
                yield f"{request_id!r}: {description} has the answer {actual}, expected {expected}"
        read = api.Transaction(operations=[make_operation(Operation.GET, shop, b"balance")])
        if (balance := client.execute(read, generator).results[0].integer_value) != 2:
            yield f"{shop!r} has the balance {balance}, expected 2"
    # After the restart, the new program's tables have the rows.
    for round_index in range(3):
        client.execute_all(make_fillers(b"%d/%d" % (is_restarted, round_index)), generator)
    cluster.run_command("cluster", "down", "--force")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path, help="the path of the tideline program")
    parser.add_argument("--generate", action="store_true", help="write the fixture instead of checking it")
    arguments = parser.parse_args()
    # SystemExit unwinds this function, which stops the cluster.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="tideline-shadow-rows-") as directory:
        cluster = LocalCluster(arguments.program.resolve(), Path(directory))
        try:
            if arguments.generate:
                generate_fixture(cluster)
                return 0
            with tarfile.open(FIXTURE) as tar_file:
                tar_file.extractall(directory)
            violations = [*check_sends(cluster, is_restarted=False), *check_sends(cluster, is_restarted=True)]
        finally:
            cluster.run_command("cluster", "down", "--force")
    print(f"{len(violations)} violations", *violations, sep="\n  ")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
