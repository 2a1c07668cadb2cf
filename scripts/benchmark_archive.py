#!/usr/bin/env python3
"""Measures continuous backup, the change feed, restore and import on local clusters.

Each case starts its own cluster, and prints its figures. docs/performance/results.md has the targets.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import IO, Any

WARM_UP_SECONDS = 10
SAMPLE_INTERVAL_SECONDS = 0.5
READ_BYTES = 1 << 16
CONSUMER_LIFETIME_SECONDS = 3
# About 111,000 of 40 million accounts.
SAMPLE_PREFIX = "virginia/~12"
SPLIT_SHARDS = ("0", "1", "2", "3", "4")
CONSUMER_COUNT = 24
SITES = ("virginia", "oregon", "frankfurt", "tokyo", "singapore")
TIME_PATTERN = re.compile(rb'\{"stamp":"([0-9a-f]{16})')


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_memory_mebibytes(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


Rows = dict[tuple[str, str], Any]


def get_key(row: Any) -> tuple[str, str]:
    return row["partition"], row.get("item") or row["item_base64"]


def apply_feed(rows: Rows, path: Path) -> int:
    """Applies the changes under SAMPLE_PREFIX to `rows`, and returns their count."""
    with path.open() as file:
        changes = [change for line in file for change in json.loads(line).get("changes", [])]
    changes = [change for change in changes if change["partition"].startswith(SAMPLE_PREFIX)]
    for change in changes:
        key = get_key(change)
        if "amount" in change:
            rows[key] = dict(rows[key], integer=str(int(rows[key]["integer"]) + int(change["amount"])))
        else:
            rows[key] = change
    return len(changes)


class FeedMeter:
    """Counts the transactions that `tideline feed` prints, and samples the time since their stamps."""

    def __init__(self, output: IO[bytes]) -> None:
        self.delays: list[float] = []
        self.transaction_count = 0
        self.last_stamp_time = time.time()
        self.thread = threading.Thread(target=self._read_output, args=[output], daemon=True)
        self.thread.start()

    def _read_output(self, output: IO[bytes]) -> None:
        while chunk := os.read(output.fileno(), READ_BYTES):
            self.transaction_count += chunk.count(b"]}\n")
            if match := TIME_PATTERN.search(chunk, len(chunk) // 2):
                self.last_stamp_time = int(match[1], 16) / 1e6
                self.delays.append(time.time() - self.last_stamp_time)


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.archive = directory / "archive"
        self.run_start = datetime.now().astimezone()

    def run_tideline(self, *arguments: str | Path) -> str:
        command = [self.arguments.program, *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def time_tideline(self, *arguments: str | Path) -> float:
        start_time = time.monotonic()
        self.run_tideline(*arguments)
        return time.monotonic() - start_time

    @contextlib.contextmanager
    def start_tideline(self, *arguments: str | Path) -> Iterator[subprocess.Popen[bytes]]:
        with subprocess.Popen([self.arguments.program, *arguments], stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def run_cluster(self, name: str, *options: str | Path) -> Iterator[Path]:
        cluster = self.directory / name
        try:
            self.run_tideline("cluster", "up", "--dir", cluster, *options)
            yield cluster
        finally:
            self.run_tideline("cluster", "down", "--force", "--dir", cluster)

    def change_topology(self, cluster: Path) -> None:
        if self.arguments.change_topology:
            time.sleep(WARM_UP_SECONDS)
            self.run_tideline("cluster", "add-node", "oregon", "--dir", cluster)
            self.run_tideline("drain-node", "oregon-1", "--timeout=5m", "--dir", cluster)
            self.run_tideline("split-shard", *SPLIT_SHARDS, "--timeout=5m", "--dir", cluster)
            seconds = (datetime.now().astimezone() - self.run_start).total_seconds() - WARM_UP_SECONDS
            print(f"  replaced a node and split {len(SPLIT_SHARDS)} shards in {seconds:.0f} s")

    def run_payments(self, cluster: Path, observe_run: Callable[[float], None]) -> None:
        """`observe_run` is called at the start of the warm-up, with the monotonic time of its end."""
        options = [f"--{name}={getattr(self.arguments, name)}" for name in ("rate", "accounts", "duration")]
        options += [f"--warm-up={WARM_UP_SECONDS}", f"--json={self.directory}/result.json"]
        options += [f"--fault={self.arguments.fault}"] if self.arguments.fault else []
        with self.start_tideline("bench", "payments", "--dir", cluster, *options) as bench:
            assert bench.stdout is not None
            if any(line.startswith(b"Running") for line in bench.stdout):
                self.run_start = datetime.now().astimezone()
                with concurrent.futures.ThreadPoolExecutor() as executor:
                    topology_change = executor.submit(self.change_topology, cluster)
                    observe_run(time.monotonic() + WARM_UP_SECONDS + 1.5)
                topology_change.result()
            bench.communicate()
            if bench.returncode != 0:
                raise SystemExit("`tideline bench` has failed")
        result = json.loads((self.directory / "result.json").read_text())
        excess = " ".join(f"{name} {value}" for name, value in result["excess_ms"].items())
        cpu = result["cpu_us_per_transaction"]["servers"]
        print(f"  {result['confirmed_per_second']:.0f}/s; excess in ms: {excess}; node CPU {cpu:.1f} us")

    def read_restorable_age(self) -> float:
        intervals = json.loads(self.run_tideline("archive", "status", self.archive, "--json"))["restorable"]
        return time.time() - datetime.fromisoformat(intervals[-1]["last"]).timestamp()

    def observe_archivers(self, cluster: Path, start_time: float, feed_options: list[str] | None) -> None:
        process_ids = [int(path.read_text()) for path in cluster.glob("run/archiver-*.pid")]
        with contextlib.ExitStack() as stack:
            if feed_options is not None:
                feed = stack.enter_context(self.start_tideline("feed", "--dir", cluster, *feed_options))
                assert feed.stdout is not None
                meter = FeedMeter(feed.stdout)
                stack.callback(meter.thread.join)
                stack.callback(feed.kill)
            time.sleep(start_time - time.monotonic())
            cpu_seconds = -sum(map(read_cpu_seconds, process_ids))
            if feed_options is not None:
                meter.delays, meter.transaction_count, feed_seconds = [], 0, -read_cpu_seconds(feed.pid)
            ages = []
            while (elapsed := time.monotonic() - start_time) < self.arguments.duration - 1:
                ages.append(self.read_restorable_age())
                time.sleep(SAMPLE_INTERVAL_SECONDS)
            cpu_seconds += sum(map(read_cpu_seconds, process_ids))
            print(f"  archivers: {cpu_seconds / elapsed:.2f} cores; restorable age at most {max(ages):.1f} s")
            if feed_options is not None:
                quantiles = statistics.quantiles(meter.delays, n=100)
                feed_seconds += read_cpu_seconds(feed.pid)
                print(
                    f"  feed: {meter.transaction_count / elapsed:.0f}/s; delay p50 {quantiles[49]:.3f} s, "
                    f"p99 {quantiles[98]:.3f} s; consumer {feed_seconds / elapsed:.2f} cores"
                )

    def run_plain(self) -> None:
        with self.run_cluster("source") as cluster:
            self.run_payments(cluster, lambda start_time: None)

    @contextlib.contextmanager
    def run_archived(self, feed_options: list[str] | None) -> Iterator[Path]:
        with self.run_cluster("source", "--archive", self.archive) as cluster:
            self.run_payments(
                cluster, lambda start_time: self.observe_archivers(cluster, start_time, feed_options)
            )
            yield cluster

    def run_backup(self) -> None:
        """The archive has an empty base, so the restore replays the load of the accounts too."""
        with self.run_archived(None):
            pass
        seconds = self.time_tideline("restore", "--from", self.archive, "--dir", self.directory / "restored")
        print(f"  restore from the log: {seconds:.1f} s")

    def run_ordered(self) -> None:
        with self.run_archived([]) as cluster:
            start = self.run_start.isoformat()
            start_time = time.monotonic()
            with self.start_tideline("feed", "--dir", cluster, "--from", start, "--until=now") as feed:
                assert feed.stdout is not None
                meter = FeedMeter(feed.stdout)
                meter.thread.join()
            print(f"  catching up: {meter.transaction_count / (time.monotonic() - start_time):.0f}/s")

    def run_unordered(self) -> None:
        with self.run_archived(["--unordered"]) as cluster:
            backup_seconds = self.time_tideline("backup", "--dir", cluster, "--to", self.directory / "backup")
        seconds = self.time_tideline(
            "restore", "--from", self.directory / "backup", "--dir", self.directory / "restored"
        )
        print(f"  backup: {backup_seconds:.1f} s; restore from it: {seconds:.1f} s")

    def start_live_feeds(self, cluster: Path) -> None:
        """An archiver reads all shards only from its first consumer on, and for 30 s after its last."""
        with contextlib.ExitStack() as stack:
            for site in SITES:
                options = [f"--site={site}", "--prefix=unused/"]
                stack.enter_context(self.start_tideline("feed", "--dir", cluster, *options))
            time.sleep(CONSUMER_LIFETIME_SECONDS)

    def observe_consumers(self, cluster: Path, start_time: float) -> None:
        if not self.arguments.cold_archivers:
            self.start_live_feeds(cluster)
        with contextlib.ExitStack() as stack:
            feeds, meters = [], []
            for index in range(CONSUMER_COUNT):
                options = [f"--consumer={index}/{CONSUMER_COUNT}", f"--site={SITES[index % len(SITES)]}"]
                feed = stack.enter_context(self.start_tideline("feed", "--dir", cluster, *options))
                assert feed.stdout is not None
                feeds.append(feed)
                meters.append(FeedMeter(feed.stdout))
                stack.callback(meters[-1].thread.join)
                stack.callback(feed.kill)
            time.sleep(start_time - time.monotonic())
            site_lags: dict[str, list[float]] = {site: [] for site in SITES}
            ages, descriptor_counts = [], []
            first_cpu_seconds = read_cpu_seconds(os.getpid())
            while time.monotonic() < start_time + self.arguments.duration - 2:
                for index, site in enumerate(SITES):
                    stamp_time = min(meter.last_stamp_time for meter in meters[index :: len(SITES)])
                    site_lags[site].append(time.time() - stamp_time)
                ages.append(self.read_restorable_age())
                process_ids = [int(path.read_text()) for path in cluster.glob("run/archiver-*.pid")]
                descriptor_counts += [len(os.listdir(f"/proc/{process_id}/fd")) for process_id in process_ids]
                time.sleep(SAMPLE_INTERVAL_SECONDS)
            if any(feed.poll() is not None for feed in feeds):
                raise SystemExit("a consumer has exited")
            for site, lags in site_lags.items():
                print(f"  lags at {site}, in s:", " ".join(f"{lag:.1f}" for lag in lags[::4]))
            lags = [max(sample) for sample in zip(*site_lags.values())]
            print(
                f"  CPU seconds: archivers {sum(map(read_cpu_seconds, process_ids)):.0f}, "
                f"consumers {sum(read_cpu_seconds(feed.pid) for feed in feeds):.0f}, "
                f"this script {read_cpu_seconds(os.getpid()) - first_cpu_seconds:.0f}"
            )
            memory = max(map(read_peak_memory_mebibytes, process_ids))
            print(
                f"  lag of the last of {CONSUMER_COUNT} consumers: p50 {statistics.median(lags):.1f} s, "
                f"at most {max(lags):.1f} s; restorable age at most {max(ages):.1f} s; "
                f"an archiver has at most {memory} MiB and {max(descriptor_counts)} descriptors"
            )

    def run_consumers(self) -> None:
        """The consumers share the feed, and read from the archivers of all sites."""
        with self.run_cluster("source", "--archive", self.archive) as cluster:
            self.run_payments(cluster, lambda start_time: self.observe_consumers(cluster, start_time))

    def export_sample(self, cluster: Path) -> tuple[str, Rows]:
        """Returns the cursor of a snapshot, and its rows under SAMPLE_PREFIX."""
        cursor_file = self.directory / "cursor"
        options = [f"--prefix={SAMPLE_PREFIX}", f"--cursor-file={cursor_file}", "--timeout=120"]
        lines = self.run_tideline("export", "--dir", cluster, *options).splitlines()[1:-1]
        return cursor_file.read_text().strip(), {get_key(row): row for row in map(json.loads, lines)}

    def run_replay(self) -> None:
        """Compares an export during the load with a replay of the feed, and with a restore to its instant."""
        output_file = self.directory / "feed.jsonl"
        feed = ["feed", f"--prefix={SAMPLE_PREFIX}", f"--output={output_file}", "--timeout=120"]
        deposit = ["add", "tokyo/resent", "count", "1", "--id=resent"]
        exports: list[tuple[str, Rows]] = []

        def restart_consumers(start_time: float) -> None:
            self.run_tideline(*deposit, "--dir", cluster)
            exports.append(self.export_sample(cluster))
            while time.monotonic() < start_time + self.arguments.duration * 3 / 4:
                with self.start_tideline(*feed, "--dir", cluster, "--from", exports[0][0]):
                    time.sleep(CONSUMER_LIFETIME_SECONDS)
            exports.append(self.export_sample(cluster))

        with self.run_cluster("source", "--archive", self.archive) as cluster:
            self.run_payments(cluster, restart_consumers)
            (start_cursor, rows), (end_cursor, expected_rows) = exports
            self.run_tideline(*feed, "--dir", cluster, "--from", start_cursor, "--until", end_cursor)
            end_time = time.monotonic()
            while self.read_restorable_age() > time.monotonic() - end_time:
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        change_count = apply_feed(rows, output_file)
        if change_count == 0 or rows != expected_rows:
            raise SystemExit(f"the replay of {change_count} changes differs from the export")
        print(f"  the replay of {change_count} changes equals the export of {len(rows)} rows", flush=True)
        shutil.rmtree(cluster)
        options = [f"--from={self.archive}", f"--at={end_cursor}"]
        seconds = self.time_tideline("restore", *options, "--dir", self.directory / "restored")
        with self.run_cluster("restored") as cluster:
            if self.export_sample(cluster)[1] != expected_rows:
                raise SystemExit("the restored rows differ from the export")
            self.run_tideline(*deposit, "--dir", cluster)
            if int(self.run_tideline("get", "tokyo/resent", "count", "--dir", cluster)) != 1:
                raise SystemExit("the restored cluster has applied a resend")
        print(f"  the restore to that instant took {seconds:.1f} s, and equals the export")

    def run_import(self) -> None:
        """It loads a quarter of the accounts, each with two rows."""
        account_count = self.arguments.accounts // 4
        with open(self.directory / "rows.jsonl", "w") as file:
            file.write('{"format":"tideline-export","version":1,"partition_prefix":""}\n')
            for number in range(account_count):
                start = f'{{"partition":"{SITES[number % 5]}/{number * 7919 % 10**9}","item":'
                file.write(
                    f'{start}"balance","integer":"{number}"}}\n{start}"name","bytes":"user {number}"}}\n'
                )
            file.write(f'{{"row_count":{2 * account_count}}}\n')
        with self.run_cluster("target") as cluster:
            seconds = self.time_tideline("import", self.directory / "rows.jsonl", "--dir", cluster)
        print(f"  {2 * account_count} rows in {seconds:.1f} s: {2 * account_count / seconds:.0f} rows/s")


def main() -> None:
    cases = ["plain", "backup", "ordered", "unordered", "consumers", "replay", "import"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--program", default="build/tideline")
    parser.add_argument("--rate", type=int, default=250_000)
    parser.add_argument("--accounts", type=int, default=40_000_000)
    parser.add_argument("--duration", type=int, default=20, help="measured seconds")
    parser.add_argument("--fault", help="a fault of `tideline bench`, such as site-loss")
    parser.add_argument(
        "--change-topology", action="store_true", help="add a node, drain one and split shards under load"
    )
    parser.add_argument("--cold-archivers", action="store_true", help="in `consumers`, let none precede them")
    arguments = parser.parse_args()
    for case in arguments.cases:
        print(case, flush=True)
        with tempfile.TemporaryDirectory() as directory:
            getattr(Benchmark(arguments, Path(directory)), f"run_{case}")()


if __name__ == "__main__":
    main()
