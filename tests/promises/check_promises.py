"""Records a workload on a local cluster under faults, and checks the record against the documentation.

A failed run keeps the cluster's directory with history.jsonl. The seed determines the transactions and the
faults, but not their timing.
"""

import argparse
import random
import shlex
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from checks import CHECKS
from client import Client
from commands import COMMAND_CHECKS
from description import check_placement, check_standard_services
from expressions import has_expressions
from faults import FaultSchedule
from history import History
from hot_accounts import run_hot_groups
from limits import LIMIT_CHECKS, check_stream_limit
from local_cluster import LocalCluster
from passes import run_passes
from payments import run_payment_groups
from recovery import check_two_lost_disks, check_reboots
from relays import check_relays
from scans import check_scans_across_checkpoints
from security import CERTIFICATE_CHECKS, check_certificate_renewal, check_metrics
from stubs import api, make_look_up
from workload import Workload

# A run in which one of these never occurred did not test the corresponding promise, and fails.
REQUIRED_EVENTS = ["COMMITTED", "REJECTED", "ABORTED", "UNKNOWN", "ID_CONFLICT", "NOT_FOUND", "duplicate",
                   "provisional, then COMMITTED", "sent to an isolated site", "LOCAL snapshot",
                   "LOCAL snapshot with a token", "FRESH snapshot", "snapshot read sent to an isolated site",
                   "COMMITTED with expressions", "REJECTED with expressions", "ID_CONFLICT with id_partition",
                   "ID_CONFLICT with id_scope", "discarded rejection", "read of hot accounts", "sum",
                   "export"]
DEFAULT_CLUSTER_FLAGS = "--shards 10 --workers 2 --frontends 1 --memory 256MiB --round-trip-scale 0.1"


def run_faults(cluster: LocalCluster, workload: Workload, round_count: int) -> None:
    with ThreadPoolExecutor(2 * len(cluster.nodes) + 2) as pool:
        runners = [pool.submit(workload.run_groups, node) for node in cluster.nodes]
        runners += [pool.submit(run_payment_groups, workload, node) for node in workload.client.nodes[::2]]
        runners += [pool.submit(run_hot_groups, workload, workload.client.nodes[1]),
                    pool.submit(run_passes, cluster, workload)]
        try:
            schedule = FaultSchedule(cluster, workload)
            for _ in range(round_count):
                schedule.run_round()
                cluster.run_command("compare-replicas")
        except BaseException:
            workload.client.is_cancelled = True
            raise
        finally:
            workload.is_stopping = True
        for runner in runners:
            runner.result()


def read_final_state(workload: Workload) -> None:
    """Reads every key, and looks up every request id."""
    client, generator = workload.client, random.Random(workload.seed)
    look_ups = [make_look_up(request.sends[0].transaction) for request in client.history.collect_requests()
                if request.sends[0].is_write]
    client.execute_all(look_ups + [group.make_audit() for group in workload.groups], generator)


def count_events(history: History) -> Counter[str]:
    counts: Counter[str] = Counter(faults=len(history.faults), sends=len(history.sends))
    counts.update("sum" if record.item else "export" for record in history.passes)
    for send in history.sends:
        answer = send.final
        outcome = api.Outcome.Name(answer.outcome)
        counts["look-up " + outcome if send.is_look_up and send.is_confirmed else outcome] += 1
        counts["duplicate"] += answer.duplicate and not send.is_look_up
        if answer.outcome == api.ABORTED:
            counts[f"ABORTED as {api.AbortReason.Name(answer.abort_reason)}"] += 1
            if any(fault.name == "move-leader" and fault.contains(send) for fault in history.faults):
                counts[f"ABORTED as {api.AbortReason.Name(answer.abort_reason)} during move-leader"] += 1
        if answer.outcome == api.REJECTED and not send.is_look_up:
            counts[f"REJECTED as {api.RejectReason.Name(answer.reject_reason)}"] += 1
        if send.answers and send.answers[0].provisional:
            kind = "provisional" if send.answers[0].outcome == api.COMMITTED else "provisional rejection"
            counts[f"{kind}, then {outcome}"] += 1
        if send.has_snapshot:
            options = send.transaction.read_options
            suffix = " with a token" if options.token else ""
            counts[f"{api.ReadOptions.Mode.Name(options.mode)} snapshot{suffix}"] += 1
        if any(map(has_expressions, send.transaction.operations)):
            counts[f"{outcome} with expressions"] += 1
        if send.transaction.id_partition:
            counts[f"{outcome} with id_partition"] += 1
        if send.transaction.id_scope:
            counts[f"{outcome} with id_scope"] += 1
        counts["discarded rejection"] += send.is_discarded
        counts["read of hot accounts"] += send.is_hot_read and send.is_confirmed
        counts["unconfirmed send of a read of hot accounts"] += send.is_hot_read and not send.is_confirmed
        counts[("snapshot read " if send.is_snapshot_read else "") + "sent to an isolated site"] += any(
            fault.name == "isolate" and fault.target == send.node
            and fault.start_time < send.start_time < fault.end_time for fault in history.faults)
    return counts


def report_violations(name: str, violations: Iterator[str]) -> int:
    start_time = time.monotonic()
    messages = list(violations)
    print(f"{name}: {len(messages)} violations ({time.monotonic() - start_time:.1f} s)",
          *messages[:10], sep="\n  ", flush=True)
    return len(messages)


def check_cluster(cluster: LocalCluster, client: Client, seed: int, round_count: int) -> int:
    """Returns the number of violations."""
    workload = Workload(client, {name: node["site"] for name, node in cluster.nodes.items()}, seed)
    run_faults(cluster, workload, round_count)
    read_final_state(workload)
    counts = count_events(client.history)
    requests = client.history.collect_requests()
    counts["strict requests"] = len(requests)
    print(*(f"{count:8} {event}" for event, count in sorted(counts.items())), sep="\n")
    checks = {check.__name__: check(client.history, requests) for check in CHECKS}
    checks["coverage"] = (f"no event `{event}`" for event in REQUIRED_EVENTS if not counts[event])
    violation_count = sum(report_violations(name, violations) for name, violations in checks.items())
    return violation_count + run_probes(cluster, client, [group.partitions[0] for group in workload.groups])


def report_in_sequence(probes: list[Any]) -> int:
    """Each of `probes` is a generator of violations."""
    return sum(report_violations(probe.__name__, probe) for probe in probes)


def run_probes(cluster: LocalCluster, client: Client, partitions: list[bytes]) -> int:
    """Runs the checks that need no history, and returns the number of violations."""
    independent_sequences = [
        [check(client) for check in LIMIT_CHECKS],
        [*(check(cluster) for check in COMMAND_CHECKS + CERTIFICATE_CHECKS), check_placement(cluster, client),
         check_metrics(cluster, partitions), check_standard_services(cluster)],
    ]
    with ThreadPoolExecutor(len(independent_sequences)) as pool:
        violation_count = sum(pool.map(report_in_sequence, independent_sequences))
    cluster.wait_until_healthy()
    cluster.run_command("compare-replicas")
    exclusive_probes = [check_stream_limit(cluster), check_scans_across_checkpoints(cluster, client),
                        check_relays(cluster, client), check_certificate_renewal(cluster),
                        check_reboots(cluster, client), check_two_lost_disks(cluster, client)]
    return violation_count + report_in_sequence(exclusive_probes)


def run_seed(arguments: argparse.Namespace, seed: int) -> bool:
    directory = Path(tempfile.mkdtemp(prefix="tideline-promises-"))
    print(f"seed {seed} in {directory}", flush=True)
    cluster = LocalCluster(arguments.program.resolve(), directory)
    history, has_passed = History(), False
    try:
        cluster.start(["--tls", *shlex.split(arguments.cluster_flags)])
        client = cluster.create_client()
        history = client.history
        has_passed = check_cluster(cluster, client, seed, arguments.rounds) == 0
    finally:
        if not has_passed:
            history.save(directory / "history.jsonl")
        print(f"seed {seed} " + ("passed" if has_passed else f"FAILED; see {directory}"), flush=True)
        cluster.run_command("cluster", "down")
    if has_passed:
        shutil.rmtree(directory)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", type=Path, help="the path of the tideline program")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=1, help="the number of seeds, each on a new cluster")
    parser.add_argument("--rounds", type=int, default=1, help="the repetitions of all faults per seed")
    parser.add_argument("--cluster-flags", help="the flags of `tideline cluster up`, with one node per site",
                        default=DEFAULT_CLUSTER_FLAGS)
    arguments = parser.parse_args()
    # SystemExit unwinds run_seed, which stops the cluster.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    results = [run_seed(arguments, seed) for seed in range(arguments.seed, arguments.seed + arguments.count)]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
