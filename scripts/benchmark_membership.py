#!/usr/bin/env python3
"""Changes the nodes of a local cluster under `payments`, and prints the time and the latency of each step.

grow: five nodes grow to ten, every shard splits, and the cluster shrinks to five again.
repair: a site is destroyed and its copies are replaced. Then a second site is destroyed.

It fails unless every arrival is confirmed, the audit passes and resends of earlier requests are duplicates.
"""

import argparse
import json
import math
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SITES = ("virginia", "oregon", "frankfurt", "tokyo", "singapore")
WARM_UP_SECONDS = 3
# The generators start this long after `tideline bench` has announced the run.
GENERATOR_START_SECONDS = 1.5
STEADY_SECONDS = 5
STEP_TIMEOUT = "10m"
REPAIR_DELAY = "10s"


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.cluster = directory / "cluster"
        self.result_file = directory / "result.json"
        self.start_time = 0.0
        # The name, start and end of each step, in seconds of the measured time.
        self.steps: list[tuple[str, float, float]] = []

    def run_tideline(self, *arguments: str, check: bool = True) -> str:
        command = [self.arguments.program, *arguments, f"--dir={self.cluster}"]
        return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout

    def fetch_status(self) -> Any:
        return json.loads(self.run_tideline("status", "--json", check=False))

    def send_deposits(self) -> None:
        """Sends a deposit for each site and step so far. Only those of the next step are new."""
        step_count = len(self.steps) + 1
        for site in SITES:
            for step in range(step_count):
                self.run_tideline("add", f"{site}/resent", "count", "1", f"--id={site}-{step}")
            if (count := int(self.run_tideline("get", f"{site}/resent", "count"))) != step_count:
                raise SystemExit(f"{step_count} request ids of {site} were applied {count} times")

    def run_step(self, name: str, action: Callable[[], object]) -> None:
        start = time.monotonic() - self.start_time
        action()
        end = time.monotonic() - self.start_time
        self.steps.append((name, start, end))
        print(f"  {name}: complete at {end:.0f} s", flush=True)
        self.send_deposits()

    def add_nodes(self) -> None:
        for site in SITES:
            self.run_tideline("cluster", "add-node", site)
        self.run_tideline("status", f"--wait={STEP_TIMEOUT}", "--settled")

    def remove_nodes(self) -> None:
        for site in SITES:
            self.run_tideline("drain-node", f"{site}-2", "--no-wait")
        for site in SITES:
            self.run_tideline("remove-node", f"{site}-2", f"--timeout={STEP_TIMEOUT}")

    def print_balance(self) -> None:
        """The first node of each site also serves all of the site's clients."""
        earlier_cpu_ms = {node["name"]: node["cpu_time_ms"] for node in self.fetch_status()["nodes"]}
        time.sleep(STEADY_SECONDS)
        status = self.fetch_status()
        cpu_ms = {
            node["name"]: node["cpu_time_ms"] - earlier_cpu_ms[node["name"]] for node in status["nodes"]
        }
        placements = [shard["replicas"] for shard in status["topology"]["shards"]]
        for site in SITES:
            names = [f"{site}-1", f"{site}-2"]
            leaders = [sum(replicas[0] == name for replicas in placements) for name in names]
            copies = [sum(name in replicas for replicas in placements) for name in names]
            cores = [round(cpu_ms[name] / STEADY_SECONDS / 1000, 2) for name in names]
            print(f"  {site}: leaders {leaders}, copies {copies}, cores {cores}", flush=True)

    def destroy_site(self, site: str) -> None:
        """Returns once every shard has three complete copies at other sites."""
        self.run_tideline("cluster", "fault", "kill", site)
        shutil.rmtree(self.cluster / "data" / f"{site}-1")
        while True:
            status = self.fetch_status()
            if status["moves"]["is_settled"] and all(
                len(shard["replicas"]) == 3 for shard in status["shards"]
            ):
                return
            time.sleep(0.5)

    def run_grow(self) -> None:
        self.run_step("grow", self.add_nodes)
        self.run_step("ten nodes", self.print_balance)
        self.run_step("split", lambda: self.run_tideline("split-shard", "--all", f"--timeout={STEP_TIMEOUT}"))
        self.run_step("shrink", self.remove_nodes)

    def run_repair(self) -> None:
        self.run_step("first site", lambda: self.destroy_site("virginia"))
        self.run_step("second site", lambda: self.destroy_site("oregon"))

    def run_payments(self, run_steps: Callable[[], None]) -> None:
        options = [f"--{name}={getattr(self.arguments, name)}" for name in ("rate", "accounts", "duration")]
        options += [f"--warm-up={WARM_UP_SECONDS}", f"--json={self.result_file}"]
        # With --dir, the run would end by requiring that every original node runs.
        options += [f"--config={self.cluster / 'cluster.toml'}"]
        with subprocess.Popen(
            [self.arguments.program, "bench", "payments", *options], stdout=subprocess.PIPE
        ) as bench:
            try:
                assert bench.stdout is not None
                if any(line.startswith(b"Running") for line in bench.stdout):
                    self.start_time = time.monotonic() + GENERATOR_START_SECONDS + WARM_UP_SECONDS
                    self.send_deposits()
                    self.run_step(
                        "before",
                        lambda: time.sleep(max(self.start_time + STEADY_SECONDS - time.monotonic(), 0)),
                    )
                    run_steps()
                output = bench.communicate()[0].decode()
            finally:
                bench.terminate()
        if bench.returncode != 0:
            raise SystemExit(f"`tideline bench` has failed:\n{output}")

    def print_result(self) -> None:
        result = json.loads(self.result_file.read_text())
        for name, start, end in self.steps:
            p99s = sorted(p99 for seconds, p99 in list_excess_p99s(result) if start <= seconds < end)
            excess = (
                f"median {p99s[len(p99s) // 2]:.1f} ms, highest {p99s[-1]:.1f} ms" if p99s else "not measured"
            )
            print(f"  {name}: {end - start:.1f} s; p99 excess per 250 ms: {excess}")
        excess = " ".join(f"{name} {value}" for name, value in result["excess_ms"].items())
        print(f"  whole run: {result['confirmed_per_second']:.0f}/s; excess in ms: {excess}")
        if not result["all_confirmed"]:
            counts = {name: result["counts"][name] for name in ("abandoned", "unknown_outcomes", "dropped")}
            raise SystemExit(f"unconfirmed arrivals: {counts}; causes: {result['failed_sends_by_cause']}")
        if self.steps[-1][2] > self.arguments.duration:
            raise SystemExit("the steps have outlasted the load; raise --duration")

    def run_case(self, case: str) -> None:
        try:
            self.run_tideline(
                "cluster", "up", f"--repair-delay={REPAIR_DELAY}", *self.arguments.cluster_option
            )
            self.run_payments(getattr(self, f"run_{case}"))
            self.print_result()
        finally:
            self.run_tideline("cluster", "down", "--force")


def parse_latency(value: float | str) -> float:
    return math.inf if value == "infinite" else float(value)


def list_excess_p99s(result: Any) -> list[tuple[float, float]]:
    series = [entry for entry in result["time_series"] if entry["excess_p99_ms"] is not None]
    return [(entry["time_s"], parse_latency(entry["excess_p99_ms"])) for entry in series]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+", choices=["grow", "repair"])
    parser.add_argument("--program", default="build/tideline")
    parser.add_argument("--rate", type=int, default=250_000)
    parser.add_argument("--accounts", type=int, default=40_000_000)
    parser.add_argument(
        "--duration", type=int, default=400, help="seconds of load, which must cover all steps"
    )
    parser.add_argument(
        "--cluster-option", action="append", default=[], help="an option of `tideline cluster up`"
    )
    arguments = parser.parse_args()
    for case in arguments.cases:
        print(case, flush=True)
        with tempfile.TemporaryDirectory() as directory:
            Benchmark(arguments, Path(directory)).run_case(case)


if __name__ == "__main__":
    main()
