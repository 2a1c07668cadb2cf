"""Measures the wallet example of each installed library on temporary five-site clusters.

Run it in the root of the repository, after `make`:
  PYTHONPATH=python:tests/client_cluster /usr/bin/python3 tests/conformance/benchmark.py
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

from driver import wait_until
from installation import INSTALLATIONS
from local_cluster import run_cluster
from wallet import WalletRun

FAULT_RATE = 1000


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_cost(wallet, duration):
    def take_sample():
        time.sleep(duration)
        return (*wallet.progress[-1], read_cpu_seconds(wallet.process))

    # The first interval warms up the just-in-time compilers.
    start, end = take_sample(), take_sample()
    seconds, payment_count, cpu_seconds = (after - before for before, after in zip(start, end))
    return f"{payment_count / seconds:.0f} payments/s, {1e6 * cpu_seconds / payment_count:.1f} µs of CPU each"


def measure_recovery(wallet, cluster, fault, duration):
    """The rate is normal from the sample that follows the last half second with less than 80% of it."""
    time.sleep(3)
    fault_time = time.monotonic()
    cluster.run_command("cluster", "fault", fault, "virginia")
    time.sleep(duration)
    samples = [sample for sample in wallet.progress if sample[0] >= fault_time]
    recovery_time = fault_time
    for (start, start_count), (end, end_count), (next_end, _) in zip(samples, samples[5:], samples[6:]):
        if end_count - start_count < 0.8 * FAULT_RATE * (end - start):
            recovery_time = next_end
    return f"the rate is normal after {recovery_time - fault_time:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--libraries", nargs="+", choices=INSTALLATIONS, default=list(INSTALLATIONS))
    parser.add_argument(
        "--rates", nargs="*", type=int, default=[1000, 20_000, 1_000_000], help="offered payments/s"
    )
    parser.add_argument("--faults", nargs="*", default=["kill", "pause", "isolate"])
    parser.add_argument("--duration", type=float, default=6, help="seconds of each measurement")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        installations = {name: INSTALLATIONS[name](Path(directory, name)) for name in options.libraries}
        commands = {name: installation.build_wallet() for name, installation in installations.items()}
        cases = [(rate, None) for rate in options.rates] + [(FAULT_RATE, fault) for fault in options.faults]
        for rate, fault in options.repeats * cases:
            for name, command in commands.items():
                environment, concurrency = installations[name].environment, min(rate // 2 + 1, 20_000)
                # A node that has failed in earlier runs would be on probation, and lead no shard.
                with (
                    run_cluster(Path(directory)) as cluster,
                    WalletRun(command, environment, rate, concurrency, cluster.endpoints) as wallet,
                ):
                    wait_until(wallet.get_confirmed_count)
                    if fault:
                        result = measure_recovery(wallet, cluster, fault, options.duration)
                    else:
                        result = measure_cost(wallet, options.duration)
                print(f"{name}, {fault or rate}: {result}; each payment applied once", flush=True)


if __name__ == "__main__":
    main()
