#!/usr/bin/env python3
"""Runs the benchmarks of docs/performance/results.md, writes their JSON, and prints one line for each."""

import argparse
import concurrent.futures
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
from typing import Any, NamedTuple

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
    **{
        f"workload/{name}": f"{name} {PEAK} --duration 15"
        for name in ("limits", "local-reads", "zipf-local-reads")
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
SUM_TRAFFIC = f"transfers {PEAK} --accounts 40000000 --duration 30"
# The arguments of `tideline bench` while `tideline sum` runs. The first site, whose copies serve the sums,
# leads the shard that crashes.
SUM_CASES = {
    "sum/healthy": SUM_TRAFFIC,
    "sum/leader-crash": f"{SUM_TRAFFIC} --fault leader-crash --fault-shard 0",
}
# The load also creates the fee and merchant accounts.
SPECIAL_ACCOUNT_COUNT = 110
INITIAL_BALANCE = 1_000_000_000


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
    if "snapshot_reads" in result:
        local_reads = result["snapshot_reads"]["local"]
        fields += [
            f"local reads {format_quantiles(local_reads['confirmation_ms'])}",
            f"staleness {format_quantiles(local_reads.get('staleness_ms', {}))}",
            f"write excess {format_quantiles(result['writes']['excess_ms'])}",
        ]
    for name, group in result.get("hot_accounts", {}).items():
        fields.append(
            f"{name} {format_quantiles(group['confirmation_ms'])} with at most {group['max_attempts']} "
            f"attempts and {group['counts']['abandoned']} abandoned"
        )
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


class SumRun(NamedTuple):
    total: int
    seconds: float


class Runner:
    def __init__(self, program: Path, output_directory: Path) -> None:
        self.program = program
        self.output_directory = output_directory

    def run_command(self, arguments: str, *paths: Path) -> None:
        with (self.output_directory / "output.log").open("a") as log:
            subprocess.run([self.program, *arguments.split(), *paths], stdout=log, stderr=log, check=True)

    def get_result_path(self, name: str) -> Path:
        return self.output_directory / f"{name.replace('/', '-')}.json"

    def run_case(self, name: str, arguments: str) -> dict[str, Any]:
        self.run_command(f"bench {arguments} --json", self.get_result_path(name))
        result: dict[str, Any] = json.loads(self.get_result_path(name).read_text())
        print(f"{name}: {format_result(result)}", flush=True)
        return result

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

    def run_sums(self, directory: Path, log_offset: int, run: concurrent.futures.Future[Any]) -> list[SumRun]:
        """Runs one sum after another during the traffic of `run`, whose output begins at log_offset."""
        sums = []
        while not run.done():
            output = (self.output_directory / "output.log").read_bytes()[log_offset:]
            if b"\nFlushing " in output:
                break
            if b"\nRunning " not in output:
                time.sleep(0.1)
                continue
            start_time = time.monotonic()
            total = subprocess.check_output([self.program, "sum", "balance", "--dir", directory])
            sums.append(SumRun(int(total), round(time.monotonic() - start_time, 2)))
        return sums

    def measure_sum(self, name: str) -> None:
        """Runs a case without sums and then with them, on one cluster, and checks every total."""
        has_fault = "--fault" in SUM_CASES[name]
        with self.start_cluster("--isolated-shard 0" if has_fault else "") as directory:
            arguments = f"{SUM_CASES[name]} --dir {directory}"
            baseline = self.run_case(f"{name}-baseline", arguments)
            log_offset = (self.output_directory / "output.log").stat().st_size
            with concurrent.futures.ThreadPoolExecutor() as executor:
                run = executor.submit(self.run_case, f"{name}-transfers", arguments)
                sums = self.run_sums(directory, log_offset, run)
        result = run.result()
        expected_total = (result["accounts"] + SPECIAL_ACCOUNT_COUNT) * INITIAL_BALANCE
        # The crash itself delays the transfers of its shard.
        without_sums, with_sums = ((each["others"] if has_fault else each) for each in (baseline, result))
        summary = {
            "expected_total": expected_total,
            "totals": [each.total for each in sums],
            "seconds": [each.seconds for each in sums],
            "excess_p99_ms_without_sums": without_sums["excess_ms"]["p99"],
            "excess_p99_ms_with_sums": with_sums["excess_ms"]["p99"],
        }
        self.get_result_path(name).write_text(json.dumps(summary, indent=2) + "\n")
        if set(summary["totals"]) != {expected_total}:
            raise SystemExit(f"{name}: expected the total {expected_total}, found {summary['totals']}")
        print(
            f"{name}: {len(sums)} exact sums in at most {max(summary['seconds'])} s each, p99 excess "
            f"{summary['excess_p99_ms_without_sums']}>{summary['excess_p99_ms_with_sums']}"
        )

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
    names = [*CASES, *SUM_CASES, "history", "idle"]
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
                if name in CASES:
                    runner.run_case(name, CASES[name])
                elif name in SUM_CASES:
                    runner.measure_sum(name)
                else:
                    procedures[name]()
            except subprocess.CalledProcessError as error:
                raise SystemExit(f"{name}: {error} See {options.output_directory / 'output.log'}.") from error


if __name__ == "__main__":
    main()
