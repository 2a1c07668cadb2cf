#!/usr/bin/env python3
"""Measures a local cluster with deep stores: its throughput by depth and then the rebuild of a wiped node,
the catch-up of a node that was down, and its disks and memory under a retention.
The data goes to $TMPDIR."""

import argparse
import collections
import concurrent.futures
import contextlib
import re
import threading
import time
import urllib.request
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from run_benchmarks import SITES, Runner, evict_tables_until

MEBIBYTE = 1 << 20
DEPTH_FACTORS = (1, 3, 10)
# A node's memory is this fraction of its two shards at the greatest depth.
DATA_PER_MEMORY_BYTE = 30
MIN_MEMORY_MIB = 256
FILL_MEMORY_MIB = 4096
BYTES_PER_TRANSACTION = 110
MIN_REBUILD_BYTES_PER_SECOND = 150_000_000
MEMORY_METRICS = (
    "resident_memory_bytes",
    "store_row_cache_bytes",
    "store_resident_table_bytes",
    "store_write_buffer_bytes",
    "store_retained_version_bytes",
    "store_filter_bytes",
    "store_open_table_bytes",
    "log_memory_bytes",
)


def read_metrics(directory: Path, node_name: str = "") -> collections.Counter[str]:
    """Sums each metric over its labels, and over the running nodes whose names start with `node_name`."""
    totals: collections.Counter[str] = collections.Counter()
    for node in (directory / "cluster.toml").read_text().split("[[nodes]]")[1:]:
        if f'name = "{node_name}' not in node:
            continue
        address = re.findall(r'metrics_address = "(.*)"', node)[0]
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/metrics") as response:
            for name, value in re.findall(r"(?m)^tideline_(\w+)\S* (\d\S*)$", response.read().decode()):
                totals[name] += int(float(value))
    return totals


@contextlib.contextmanager
def evict_tables(directory: Path) -> Iterator[None]:
    stop_event = threading.Event()
    thread = threading.Thread(target=evict_tables_until, args=(stop_event, directory))
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def find_event_times(directory: Path, node_name: str, event: str) -> list[datetime]:
    log = (directory / "logs" / f"{node_name}.log").read_text()
    return [datetime.fromisoformat(text) for text in re.findall(rf'time=(\S+) .* event="{event}"', log)]


class DepthRunner(Runner):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.program.resolve(), options.output_directory)
        self.options = options
        # A repair would replace the copies of a node that is down.
        self.two_shards = (
            f"--shards 2 --memory {FILL_MEMORY_MIB}MiB --log-retention {options.log_retention} "
            "--repair-delay 24h"
        )

    def run_load(self, name: str, directory: Path, arguments: str) -> dict[str, Any]:
        return self.run_case(name, f"{arguments} --accounts {self.options.accounts} --dir {directory}")

    def restart_cluster(self, directory: Path, memory_mib: int) -> None:
        self.run_command("cluster down --dir", directory)
        self.run_command(f"cluster up --memory {memory_mib}MiB --dir", directory)

    def fill_shards(self, directory: Path, shard_mib: int, request_ids: str) -> int:
        """Returns the MiB of the mean replica."""
        rate = self.options.fill_rate
        while (size_mib := read_metrics(directory)["store_table_bytes"] // 6 // MEBIBYTE) < shard_mib * 0.95:
            seconds = 2 * (shard_mib - size_mib) * MEBIBYTE // BYTES_PER_TRANSACTION // rate + 1
            arguments = f"opaque --rate {rate} --duration {seconds} --request-ids {request_ids}"
            self.run_load("fill", directory, arguments)
        return size_mib

    def measure_peak(self, name: str, directory: Path, request_ids: str) -> float:
        """Returns the confirmed transactions per second, with little memory and no cached tables."""
        memory_mib = max(2 * self.options.shard_mib // DATA_PER_MEMORY_BYTE, MIN_MEMORY_MIB)
        self.restart_cluster(directory, memory_mib)
        arguments = f"opaque --rate {self.options.peak_rate} --duration 10 --request-ids {request_ids}"
        with evict_tables(directory):
            rate = float(self.run_load(name, directory, arguments)["confirmed_per_second"])
        self.restart_cluster(directory, FILL_MEMORY_MIB)
        return rate

    def measure_depth(self, request_ids: str) -> None:
        with self.start_cluster(self.two_shards) as directory:
            empty_rate = self.measure_peak(f"{request_ids}/empty", directory, request_ids)
            if empty_rate > 0.95 * self.options.peak_rate:
                print("an empty store confirms all of --peak-rate, so the following shares are upper bounds")
            for factor in DEPTH_FACTORS:
                target_mib = self.options.shard_mib * factor // DEPTH_FACTORS[-1]
                size_mib = self.fill_shards(directory, target_mib, request_ids)
                rate = self.measure_peak(f"{request_ids}/depth-{factor}", directory, request_ids)
                snapshot_count = sum(
                    len(find_event_times(directory, f"{site}-1", "installed a snapshot")) for site in SITES
                )
                print(f"{request_ids} at {size_mib} MiB: {rate / empty_rate:.0%}, {snapshot_count} snapshots")
            self.measure_rebuild(directory, request_ids)

    def measure_rebuild(self, directory: Path, request_ids: str) -> None:
        """Frankfurt has a copy of one shard, at round trips of 90 and 145 ms from the other two."""
        table_bytes = read_metrics(directory, "frankfurt")["store_table_bytes"]
        seconds = table_bytes // MIN_REBUILD_BYTES_PER_SECOND + 10
        load = f"opaque --rate {self.options.rate or 50_000} --duration {seconds} --request-ids {request_ids}"
        output_path = self.output_directory / "output.log"
        output_offset = output_path.stat().st_size
        with concurrent.futures.ThreadPoolExecutor() as executor:
            run = executor.submit(self.run_load, "rebuild", directory, load)
            while not run.done() and b"\nRunning " not in output_path.read_bytes()[output_offset:]:
                time.sleep(0.1)
            self.run_command("cluster fault wipe-disk frankfurt --dir", directory)
            self.run_command("cluster fault start frankfurt --dir", directory)
            sites = run.result()["client_sites"]
        self.run_command("status --wait 2h --dir", directory)
        start_time = find_event_times(directory, "frankfurt-1", "started to receive a snapshot")[0]
        end_time = find_event_times(directory, "frankfurt-1", "installed a snapshot")[-1]
        transfer_seconds = (end_time - start_time).total_seconds()
        print(
            f"rebuild: {table_bytes / 1e6:.0f} MB at {table_bytes / 1e6 / transfer_seconds:.0f} MB/s, "
            "p99 excess",
            *(f"{site} {sites[site]['excess_ms']['p99']} ms" for site in ("virginia", "oregon")),
        )

    def measure_outage(self) -> None:
        with self.start_cluster(self.two_shards) as directory:
            # A node prefers a snapshot that is smaller than the missed log.
            self.fill_shards(directory, self.options.shard_mib, "uuidv7")
            fault = f"--fault node-crash --fault-site oregon --fault-duration {self.options.seconds or 1200}"
            self.run_load("outage", directory, f"opaque --rate {self.options.rate or 50_000} {fault}")
            self.run_command("status --wait 2h --dir", directory)
            metrics = read_metrics(directory, "oregon")
            print(
                f"outage: since its start, the node received {metrics['peer_received_bytes_total'] >> 20} "
                f"MiB, logged {metrics['log_written_bytes_total'] >> 20} MiB and installed "
                f"{metrics['store_snapshots_installed_total']} snapshots"
            )

    def measure_retention(self) -> None:
        retention = self.options.retention
        seconds = self.options.seconds or 1800
        load = f"payments --rate {self.options.rate or 250_000} --duration {seconds} --request-ids random"
        names = ("store_table_bytes", "log_retained_bytes", *MEMORY_METRICS)
        with self.start_cluster() as directory, concurrent.futures.ThreadPoolExecutor() as executor:
            self.run_command(
                f"retention set --request-ids {retention} --history h/={retention} --confirm --dir", directory
            )
            run = executor.submit(self.run_load, "retention", directory, load)
            print("MiB on all nodes:", *(name.removesuffix("_bytes") for name in names))
            while concurrent.futures.wait([run], seconds / 12).not_done:
                metrics = read_metrics(directory)
                print(*(metrics[name] // MEBIBYTE for name in names), flush=True)
            run.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=("uuidv7", "random", "outage", "retention"))
    parser.add_argument("--program", type=Path, default=Path("build/tideline"))
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmarks"))
    parser.add_argument("--shard-mib", type=int, default=6144, help="greatest size of each of the two shards")
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--peak-rate", type=int, default=400_000, help="more than two shards confirm")
    parser.add_argument("--fill-rate", type=int, default=250_000)
    parser.add_argument("--rate", type=int, help="default: 50000, or 250000 under a retention")
    parser.add_argument("--seconds", type=int, help="of an outage (default: 1200) or a retention (1800)")
    parser.add_argument("--log-retention", default="256MiB", help="of the clusters with two shards")
    parser.add_argument("--retention", default="2m")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    runner = DepthRunner(options)
    procedures = {"outage": runner.measure_outage, "retention": runner.measure_retention}
    for case in options.cases:
        procedures[case]() if case in procedures else runner.measure_depth(case)


if __name__ == "__main__":
    main()
