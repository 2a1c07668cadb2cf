#!/usr/bin/python3
"""Prints the tables of where-the-time-goes.md from the output of follow_requests.py. Times are in ms."""

import argparse
import gzip
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from record_machine import DRAIN_S

PHASES = ["client", "gateway queue", "origin", "row reads", "locks", "retries", "other waits", "decider"]
PHASES += ["sealing", "link", "sync", "publication", "answer"]
Record = dict[str, Any]


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * share), len(ordered) - 1)] if ordered else 0


def format_spread(values: Iterable[float], scale: float = 1e-3, digit_count: int = 1) -> str:
    """Returns the values of the median server, of the one at 90%, and of the last."""
    ordered = list(values)
    return "; ".join(f"{get_quantile(ordered, share) * scale:.{digit_count}f}" for share in (0.5, 0.899, 1))


def print_table(header: list[str], rows: Iterable[list[Any]]) -> None:
    print("\n| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        cells = (f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row)
        print("| " + " | ".join(cells) + " |")


def get_duration(segment: Record) -> int:
    return sum(segment["steps"].values())


def compute_means(requests: list[Record], is_by_phase: bool) -> dict[str, float]:
    means: dict[str, float] = defaultdict(float)
    for request in requests:
        for segment in request["path"]:
            for step, duration in segment["steps"].items():
                means[segment["phase"] if is_by_phase else step] += duration / len(requests) / 1000
        delay = sum(segment.get("delay", 0) for segment in request["path"])
        means["route above the floor"] += (delay - request["floor"]) / len(requests) / 1000
    means["total"] = sum(means.values())
    return means


def print_phases(requests: list[Record], typical: list[Record], slowest: list[Record]) -> None:
    durations: dict[str, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
    for request in requests:
        sums: Counter[tuple[str, str]] = Counter()
        for segment in request["path"]:
            if segment["steps"].keys() != {"generator"}:
                sums[segment["phase"], segment["servers"][0]] += get_duration(segment)
        for (phase, server), duration in sums.items():
            durations[phase][server].append(duration)
        durations["total"][request["path"][1]["servers"][0]].append(request["excess"])
    means = [compute_means(group, is_by_phase=True) for group in (typical, slowest)]
    rows = []
    for phase in [*PHASES, "route above the floor", "total"]:
        share = sum(any(segment["phase"] == phase for segment in request["path"]) for request in requests)
        row = [phase, f"{share / len(requests):.1%}", means[0][phase], means[1][phase]]
        servers = durations[phase].values()
        rows.append(row + [format_spread(get_quantile(entry, q) for entry in servers) for q in (0.5, 0.99)])
    print_table(["Phase", "On the path of", "Typical", "Slowest 1%", "p50 by server", "p99 by server"], rows)
    means = [compute_means(group, is_by_phase=False) for group in (typical, slowest)]
    steps = sorted(means[0].keys() | means[1].keys(), key=lambda step: (step == "total", step))
    print_table(["Step", "Typical", "Slowest 1%"], ([step, means[0][step], means[1][step]] for step in steps))


def print_causes(slowest: list[Record]) -> None:
    """Classifies each slow request by its longest segment, and by the stalls that cover half of that."""
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    servers: Counter[str] = Counter()
    for request in slowest:
        segment = max(request["path"], key=get_duration)
        count = counts[max(segment["steps"], key=segment["steps"].get)]
        count["all"] += 1
        count["duration"] += get_duration(segment)
        for field in ("stalls", "control_stalls"):
            for index, name in enumerate(("steal", "queue")):
                stall = max((entry[index] for entry in segment.get(field, [])), default=0)
                count[f"{field} {name}"] += 2 * stall >= get_duration(segment)
        # A connection or a link is charged to the end that had more steal time.
        stalls = segment.get("stalls", [[0]])
        servers[segment["servers"][max(range(len(stalls)), key=lambda index: stalls[index][0])]] += 1
    rows = []
    counts["all"] = sum(counts.values(), Counter())
    for step, count in sorted(counts.items(), key=lambda entry: -entry[1]["all"]):
        total = count["all"]
        shares = [
            f"{count[f'stalls {name}'] / total:.0%} ({count[f'control_stalls {name}'] / total:.0%})"
            for name in ("steal", "queue")
        ]
        rows.append([step, f"{total / len(slowest):.0%}", count["duration"] / total / 1e3, *shares])
    print_table(["Longest step", "Of the slowest", "Mean", "Steal (control)", "Run queue (control)"], rows)
    print("\nIts server:", ", ".join(f"{name} {n / len(slowest):.0%}" for name, n in servers.most_common(8)))
    intervals = Counter(request["time"] // 250_000 for request in slowest)
    worst_share = sum(count for _, count in intervals.most_common(10)) / len(slowest)
    print(f"They arrived in {len(intervals)} intervals of 250 ms; the worst ten have {worst_share:.0%}.")


def print_steal(requests: list[Record], slowest: list[Record], machines: list[Record]) -> None:
    """Groups the requests by the highest mean steal time, in whole cores, of a machine on their path."""
    steal_cores = {
        name: machine["cpu_times"][-1] // machine["duration"]
        for machine in machines
        for name in [*machine["servers"], f"client on {machine['host']}"]
    }
    groups = defaultdict(list)
    for request in requests:
        names = (name for segment in request["path"] for name in segment["servers"])
        groups[max(steal_cores[name] for name in names)].append(request["excess"])
    rows = []
    for core_count, excesses in sorted(groups.items()):
        slow_count = sum(excess >= slowest[0]["excess"] for excess in excesses)
        shares = [f"{len(excesses) / len(requests):.0%}", f"{slow_count / len(slowest):.0%}"]
        rows.append([core_count, *shares, *(get_quantile(excesses, share) / 1000 for share in (0.5, 0.99))])
    print_table(["Steal from, cores", "Of all", "Of the slowest", "Excess p50", "Excess p99"], rows)
    counts = Counter(request["class"] for request in slowest)
    print("\nThe slowest, by the index of their class in the workload:", dict(counts.most_common()))


def print_machines(machines: list[Record], sites: dict[str, str]) -> None:
    rows = []
    for machine in machines:
        user, nice, system, idle, iowait, irq, softirq, steal = machine["cpu_times"]
        own_time = sum(thread[2] for thread in machine["threads"])
        times = [user + nice, system, irq + softirq, own_time, iowait, idle, steal]
        name = ", ".join(machine["servers"]) or machine["host"]
        rows.append([name, *(time / machine["duration"] for time in times)])
    print_table(["Cores of", "User", "System", "Interrupts", "Tideline", "I/O wait", "Idle", "Steal"], rows)
    cores: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(lambda: [0.0, 0.0, 0.0]))
    for machine in machines:
        for role, name, cpu_time, queue_time in machine["threads"]:
            entry = cores[name if role in sites else role][role if role in sites else machine["host"]]
            entry[0] += cpu_time / machine["duration"]
            entry[1] += queue_time / machine["duration"]
            entry[2] = max(entry[2], cpu_time / machine["duration"])
    rows = []
    for name, by_server in cores.items():
        columns = list(zip(*by_server.values()))
        if sum(columns[0]) >= 0.02:
            spread = format_spread(columns[0], 1, 2)
            rows.append([name, sum(columns[0]), spread, sum(columns[1]), max(columns[2])])
    header = ["Threads", "Cores in all", "Cores by server", "Run queue, in all", "Busiest thread"]
    print_table(header, sorted(rows, key=lambda row: -row[1]))
    rows = []
    for machine in machines:
        duration = machine["duration"] + DRAIN_S * 10**6
        for name, server in machine["servers"].items():
            iterations = server["long_iterations"]
            rows.append([
                name,
                "; ".join(f"{time / 1000:.1f}" for time in server["sync"][:3]),
                f"{server['sync'][3] / duration:.0%}",
                max(server["worker_cpu_times"]) / duration,
                duration / server["iteration_count"] * len(server["worker_cpu_times"]) / 1000,
                f"{len(iterations)} ({sum(2 * cpu_time >= total for _, cpu_time, total in iterations)})",
            ])
    header = ["Server", "Sync p50; p99; max", "In a sync", "Busiest worker, cores", "Period of a worker"]
    print_table([*header, "Iterations from 10 ms (mostly on the CPU)"], rows)
    host_sites = {machine["host"]: sites[name] for machine in machines for name in machine["servers"]}
    excesses = [
        time - min(times)
        for machine in machines
        if machine["servers"]
        for peer, times in machine["round_trips"].items()
        if peer in host_sites and host_sites[peer] != host_sites[machine["host"]]
        # The reference clock gets half of all probes, so each peer contributes the same number.
        for time in times[:: round(len(times) / min(map(len, machine["round_trips"].values())))]
    ]
    if excesses:
        quantiles = "; ".join(f"{get_quantile(excesses, share) / 1000:.1f}" for share in (0.5, 0.99))
        print(f"\nEcho between sites above its minimum, p50; p99: {quantiles}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path)
    result = json.loads(gzip.decompress(parser.parse_args().input.read_bytes()))
    ordered = sorted(result["requests"], key=lambda request: request["excess"])
    count = len(ordered)
    quantiles = [ordered[int(count * share)]["excess"] / 1000 for share in (0.5, 0.9, 0.99, 0.999)]
    print(f"{count} samples; excess p50, p90, p99, p99.9: {quantiles}; without a path: {result['failures']}")
    requests, typical, slowest = (
        [request for request in group if request["path"]]
        for group in (ordered, ordered[count * 45 // 100 : count * 55 // 100], ordered[count * 99 // 100 :])
    )
    print(f"{len(slowest)} of the slowest {count - count * 99 // 100} have a path.")
    print_phases(requests, typical, slowest)
    print_causes(slowest)
    print_steal(requests, slowest, result["machines"])
    print_machines(result["machines"], result["sites"])


if __name__ == "__main__":
    main()
