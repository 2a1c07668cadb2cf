#!/usr/bin/env python3
"""Runs the benchmarks of docs/benchmarks.md, writes their JSON results, and prints one line for each."""

import argparse
import contextlib
import fnmatch
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

PEAK = "--rate 250000"
SITES = ("virginia", "oregon", "frankfurt", "tokyo", "singapore")
DESIGNS = {"default": "", "one-site": "--leader-site virginia"}
# The arguments of `tideline bench`. The durations of the fastest runs are those that fill 70 GB.
CASES = {
    "long/peak": f"payments {PEAK} --duration 300",
    "long/random-ids": f"payments {PEAK} --duration 300 --request-ids random",
    "long/600k": "payments --rate 600000 --duration 300",
    "long/1000k": "payments --rate 1000000 --duration 210",
    "capacity": "payments --rate 1000000 --find-capacity",
    "workload/merchant": "merchant --rate 100000 --duration 15",
    **{
        f"workload/{name}": f"{name} {PEAK} --duration 15"
        for name in ("chain", "fees", "zipf", "transfers", "opaque", "reports")
    },
    **{f"workload/{name}": name for name in ("hot-group", "hot-pair")},
    "workload/interactive": "interactive --rate 20000 --duration 15",
    "workload/tls": f"payments {PEAK} --duration 15 --tls",
    **{
        f"fault/{name}": f"payments {PEAK} --fault {name}"
        for name in ("slow-shard", "leader-crash", "leader-cutoff", "site-loss", "packet-loss")
    },
    **{
        f"fault/merchant-{name}": f"payments {PEAK} --fault {name} --fault-merchant"
        for name in ("slow-shard", "leader-crash", "leader-cutoff")
    },
    **{f"fault/{name}": f"payments {PEAK} --fault {name}" for name in ("site-rejoin", "cold-start")},
    **{
        f"fault/node-crash-{site}": f"payments {PEAK} --fault node-crash --fault-site {site}"
        for site in SITES
    },
    "fault/chain-leader-crash": f"chain {PEAK} --fault leader-crash",
    "fault/overload": "payments --rate 1000000 --fault overload",
    **{
        f"design/{design}-{name}": f"payments {PEAK} --accounts 10000000 {arguments} {options}"
        for design, options in DESIGNS.items()
        for name, arguments in (
            ("healthy", "--duration 5"),
            ("slow-shard", "--duration 12 --fault slow-shard --fault-duration 6"),
            ("leader-crash", "--duration 12 --fault leader-crash --fault-duration 6"),
        )
    },
}
HISTORY_BUDGET_BYTES = 1 << 30
IDLE_SECONDS = 20


def format_quantiles(quantiles: dict[str, Any]) -> str:
    return "/".join(f"{value:.1f}" if isinstance(value, float) else "inf" for value in quantiles.values())


def format_result(result: dict[str, Any]) -> str:
    cpu = result["cpu_us_per_transaction"]
    fields = [
        f"{result['confirmed_per_second']:.0f}/s",
        f"provisional {format_quantiles(result['provisional_ms'])}",
        f"excess {format_quantiles(result['excess_ms'])}",
        f"cpu {cpu['servers']:.1f}/{cpu['emulator']:.1f}/{cpu['clients']:.1f}",
        f"{result['peak_memory_bytes']['servers'] / 1e9:.1f} GB",
        f"bytes written {result['bytes_written_per_transaction_with_final_flush']}",
        f"elections {result['election_count']}",
    ]
    if result.get("fault"):
        others = result["others"]
        abandoned_counts = [str(site["counts"]["abandoned"]) for site in result["client_sites"].values()]
        fields += [
            f"others {others['excess_before_fault_ms']['p99']}>{others['excess_ms']['p99']}",
            f"rollbacks {others['rollback_count']}/{result['rollback_count']}",
            f"recovery {result['recovery_ms']}",
            f"abandoned {'/'.join(abandoned_counts)}",
            f"normal {result['normal_latency_after_ms']}",
        ]
    return ", ".join(fields)


def list_tables(directory: Path) -> Iterator[tuple[Path, os.stat_result]]:
    for path in directory.glob("**/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            yield path, path.stat()


def evict_tables_until(stop_event: threading.Event, directory: Path) -> None:
    """Keeps the tables that exist now out of the page cache."""
    start_time = time.time()
    while True:
        for path, status in list_tables(directory):
            if status.st_mtime < start_time:
                with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if stop_event.wait(1):
            return


def list_process_directories(cluster_directory: Path, pattern: str) -> list[Path]:
    return [Path("/proc", path.read_text().split()[0]) for path in (cluster_directory / "run").glob(pattern)]


class Runner:
    def __init__(self, program: Path, output_directory: Path) -> None:
        self.program = program
        self.output_directory = output_directory

    def run_command(self, arguments: str, *paths: Path) -> None:
        with (self.output_directory / "output.log").open("a") as log:
            subprocess.run([self.program, *arguments.split(), *paths], stdout=log, stderr=log, check=True)

    def run_case(self, name: str, arguments: str) -> None:
        path = self.output_directory / f"{name.replace('/', '-')}.json"
        self.run_command(f"bench {arguments} --json", path)
        print(f"{name}: {format_result(json.loads(path.read_text()))}", flush=True)

    @contextlib.contextmanager
    def start_cluster(self, options: str = "") -> Iterator[Path]:
        with tempfile.TemporaryDirectory() as directory:
            self.run_command(f"cluster up {options} --dir", Path(directory))
            try:
                yield Path(directory)
            finally:
                self.run_command("cluster down --dir", Path(directory))

    def measure_idle(self) -> None:
        with self.start_cluster() as directory:

            def read_cpu_seconds() -> float:
                processes = list_process_directories(directory, "*.pid")
                fields = [(process / "stat").read_text().rsplit(")")[-1].split() for process in processes]
                return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")

            start_seconds = read_cpu_seconds()
            time.sleep(IDLE_SECONDS)
            print(f"idle: {(read_cpu_seconds() - start_seconds) / IDLE_SECONDS:.2f} cores", flush=True)

    def measure_history(self) -> None:
        with self.start_cluster(f"--memory {HISTORY_BUDGET_BYTES // 2**20}MiB") as directory:

            def get_min_table_bytes() -> int:
                nodes = (directory / "data").iterdir()
                return min(sum(status.st_size for _, status in list_tables(node)) for node in nodes)

            workload = f"payments --accounts 4000000 --dir {directory}"
            while get_min_table_bytes() < 10 * HISTORY_BUDGET_BYTES:
                self.run_case("history/fill", f"{workload} --rate 700000 --duration 45")
            for index in range(2):
                self.run_case(f"history/cached-{index}", f"{workload} {PEAK} --duration 20")
            stop_event = threading.Event()
            eviction = threading.Thread(target=evict_tables_until, args=(stop_event, directory))
            eviction.start()
            try:
                for index in range(2):
                    self.run_case(f"history/evicted-{index}", f"{workload} {PEAK} --duration 20")
            finally:
                stop_event.set()
                eviction.join()
            nodes = list_process_directories(directory, "*-1.pid")
            statuses = [(node / "status").read_text() for node in nodes]
            peak_kib = max(int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) for status in statuses)
            self.run_command("cluster fault kill virginia --dir", directory)
            start_time = time.monotonic()
            self.run_command("cluster fault start virginia --dir", directory)
            self.run_command("status --wait 1m --dir", directory)
            print(
                f"history: {get_min_table_bytes() >> 20} MiB of tables and a peak of "
                f"{peak_kib >> 10} MiB per node, restart in {time.monotonic() - start_time:.1f} s"
            )


def main() -> None:
    names = [*CASES, "history", "idle"]
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"The cases are {', '.join(names)}.")
    parser.add_argument("patterns", nargs="+", help="cases to run, such as 'fault/*'")
    parser.add_argument("--program", type=Path, default=Path("build/tideline"))
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmarks"))
    options = parser.parse_args()
    for pattern in options.patterns:
        if not fnmatch.filter(names, pattern):
            parser.error(f"no case matches {pattern!r}")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    runner = Runner(options.program.resolve(), options.output_directory)
    procedures = {"history": runner.measure_history, "idle": runner.measure_idle}
    for pattern in options.patterns:
        for name in fnmatch.filter(names, pattern):
            try:
                procedures[name]() if name in procedures else runner.run_case(name, CASES[name])
            except subprocess.CalledProcessError as error:
                raise SystemExit(f"{name}: {error} See {options.output_directory / 'output.log'}.") from error


if __name__ == "__main__":
    main()
