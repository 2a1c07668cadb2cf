#!/usr/bin/python3
"""Records one machine during a benchmark: the events of trace.patch, CPU and disk times, and a UDP echo."""

import argparse
import array
import contextlib
import enum
import itertools
import multiprocessing
import os
import pickle
import re
import socket
import struct
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

# These three follow src/base/trace.h.
EVENT = struct.Struct("<QQQIBB2x")
HEADER_BYTES = 64
CAPACITY = 16 << 20
Kind = enum.IntEnum(
    "Kind",
    """CLIENT_SENT CLIENT_FINISHED FRONTEND_READ GATEWAY_STARTED PIECE_SUBMITTED PIECE_WAITING PIECE_EVALUATED
    VOTE_RELEASED VOTE_RECEIVED DECISION_APPLIED GATEWAY_DECIDED DEPENDENCY GATEWAY_FINISHED FRONTEND_ANSWERED
    EPOCH_SEALED EPOCH_RECEIVED EPOCH_PUBLISHED BATCH_SUBMITTED SYNC_FINISHED FRAME_SENT FRAME_WRITTEN
    BYTES_LOST FRAME_RECEIVED ITERATION_FINISHED""",
    start=0,
)
SAMPLE_INTERVAL_S = 0.05
ECHO_INTERVAL_S = 0.01
ECHO = struct.Struct("<qqq")
# Requests that arrive at the end of the interval must finish while the trace is on.
DRAIN_S = 2
# Reading the events takes several cores, so it must not start before the benchmark has ended.
READ_DELAY_S = 6


def get_time_us() -> int:
    return time.time_ns() // 1000


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def find_processes(trace_directory: Path) -> dict[int, str]:
    """Returns a role for each process with this trace directory: a node's name, "emulator" or "client"."""
    roles = {}
    setting = f"TIDELINE_TRACE_DIRECTORY={trace_directory}"
    for path in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (path / "cmdline").read_text().split("\0")
            if not (path / "exe").readlink().name.startswith("tideline"):
                continue
            if setting not in (path / "environ").read_text().split("\0"):
                continue
        except OSError:
            continue
        if "server" in arguments:
            roles[int(path.name)] = arguments[arguments.index("--node") + 1]
        else:
            roles[int(path.name)] = "emulator" if "emulator" in arguments else "client"
    return roles


def list_threads(roles: dict[int, str]) -> list[tuple[str, str, Path]]:
    """Returns the role, the name without its number, and the /proc directory of each thread."""
    threads = []
    for pid, role in roles.items():
        for path in Path(f"/proc/{pid}/task").iterdir():
            # The thread may have ended since the listing.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                threads.append((role, re.sub(r"-?\d+$", "", (path / "comm").read_text().strip()), path))
    return threads


def read_thread_times(path: Path) -> tuple[int, int] | None:
    """Returns the time on a CPU and in the run queue, in microseconds, or None if the thread has ended."""
    try:
        cpu_ns, queue_ns, _ = (path / "schedstat").read_text().split()
    except OSError:
        return None
    return int(cpu_ns) // 1000, int(queue_ns) // 1000


def read_cpu_times() -> list[list[int]]:
    """Returns user, nice, system, idle, iowait, irq, softirq and steal of each CPU, in microseconds."""
    lines = re.findall(r"^cpu\d+ (.*)", Path("/proc/stat").read_text(), re.MULTILINE)
    return [[int(field) * 10**6 // os.sysconf("SC_CLK_TCK") for field in line.split()[:8]] for line in lines]


def sample_machine(roles: dict[int, str], end_time: float) -> dict[str, Any]:
    threads = list_threads(roles)
    workers = [(role, path) for role, name, path in threads if name == "worker"]
    samples = []
    first_times = [read_thread_times(path) for _, _, path in threads]
    while time.time() < end_time:
        queue_times = [(read_thread_times(path) or (0, 0))[1] for _, path in workers]
        samples.append((get_time_us(), read_cpu_times(), queue_times))
        time.sleep(SAMPLE_INTERVAL_S)
    totals = []
    for (role, name, path), first in zip(threads, first_times):
        if first and (last := read_thread_times(path)):
            totals.append((role, name, last[0] - first[0], last[1] - first[1]))
    return {"samples": samples, "worker_roles": [role for role, _ in workers], "threads": totals}


def run_echo(peers: list[str], port: int, end_time: float) -> list[tuple[str, int, int, int]]:
    """Returns the peer and three times of each round trip. Half go to peers[0], the reference clock."""
    connection = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    connection.bind(("", port))
    addresses = [(socket.gethostbyname(peer), port) for peer in peers]
    round_trips = []

    def receive_datagrams() -> None:
        while True:
            datagram, sender = connection.recvfrom(ECHO.size)
            index, send_time, peer_time = ECHO.unpack(datagram)
            if peer_time == 0:
                connection.sendto(ECHO.pack(index, send_time, get_time_us()), sender)
            else:
                round_trips.append((peers[index], send_time, peer_time, get_time_us()))

    threading.Thread(target=receive_datagrams, daemon=True).start()
    for index in itertools.cycle(entry for peer in range(len(peers)) for entry in (0, peer)):
        if time.time() >= end_time:
            break
        connection.sendto(ECHO.pack(index, get_time_us(), 0), addresses[index])
        time.sleep(ECHO_INTERVAL_S)
    return list(round_trips)


def swap_event_count(path: Path, event_count: int) -> int:
    with path.open("r+b", buffering=0) as file:
        previous_count = int.from_bytes(file.read(8), "little")
        os.pwrite(file.fileno(), event_count.to_bytes(8, "little"), 0)
    return previous_count


def read_events(path: Path, event_count: int) -> dict[str, Any]:
    """Returns the events of requests as a list, and the others as columns by kind and target or worker."""
    if event_count >= CAPACITY:
        raise SystemExit(f"{path} overflowed its {CAPACITY} events; shorten --duration")
    with path.open("rb") as file:
        content = file.read(HEADER_BYTES + event_count * EVENT.size)[HEADER_BYTES:]
    requests = []
    series: dict[tuple[int, int], array.array[int]] = defaultdict(lambda: array.array("Q"))
    first_series_kind = int(Kind.EPOCH_SEALED)
    worker_kinds = {int(Kind.BATCH_SUBMITTED), int(Kind.ITERATION_FINISHED)}
    for event in EVENT.iter_unpack(content):
        time_us, key, value, target, kind, worker = event
        if kind < first_series_kind:
            requests.append(event)
        else:
            series[kind, worker if kind in worker_kinds else target].extend((time_us, key, value, worker))
    columns = {name: [rows[column::4] for column in range(4)] for name, rows in series.items()}
    return {"requests": requests, "series": columns}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trace-directory", type=Path, required=True, help="TIDELINE_TRACE_DIRECTORY")
    parser.add_argument("--start-time", type=float, default=time.time(), help="Unix time; default: now")
    parser.add_argument("--duration", type=float, required=True, help="seconds")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--host", default="local", help="this machine's name in --peers")
    parser.add_argument("--peers", nargs="*", default=[], help="all machines, in the same order on each")
    parser.add_argument("--echo-port", type=int, default=7499)
    options = parser.parse_args()
    end_time = options.start_time + options.duration
    sleep_until(options.start_time)
    roles = find_processes(options.trace_directory)
    paths = {pid: path for pid in roles if (path := options.trace_directory / f"{pid}.trace").exists()}
    with multiprocessing.Pool(max(len(paths), 1)) as pool:
        echo_arguments = (options.peers, options.echo_port, end_time)
        echo = pool.apply_async(run_echo, echo_arguments) if options.peers else None
        for path in paths.values():
            swap_event_count(path, 0)
        record = sample_machine(roles, end_time)
        sleep_until(end_time + DRAIN_S)
        event_counts = [swap_event_count(path, CAPACITY) for path in paths.values()]
        record["echo"] = echo.get() if echo else []
        time.sleep(READ_DELAY_S)
        events = pool.starmap(read_events, zip(paths.values(), event_counts))
    record.update(host=options.host, processes=list(zip([roles[pid] for pid in paths], events)))
    record["reference_host"] = options.peers[0] if options.peers else options.host
    options.output.write_bytes(pickle.dumps(record))


if __name__ == "__main__":
    main()
