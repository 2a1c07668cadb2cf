#!/usr/bin/python3
"""Finds the critical path of each sampled request in the outputs of record_machine.py, and writes JSON.

A path is a list of adjacent segments from the scheduled arrival to the final answer. Each has a phase, a
server, and its time by step, without the configured one-way delays. All times are in microseconds.
"""

import argparse
import gc
import gzip
import json
import multiprocessing
import os
import pickle
import random
import tomllib
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

from record_machine import Kind

CONTROL_LANE, TRANSACTION_LANE, REPLICATION_LANE = range(3)
# By WaitCause.
WAIT_PHASES = {1: "locks", 2: "row reads"}
MAX_CLOCK_ERROR_US = 3000
STEAL_INDEX = 7
# Shorter segments are below the resolution of /proc/stat.
MIN_EXPLAINED_US = 10_000

Segment = dict[str, Any]


class IncompletePath(Exception):
    pass


class Machine:
    def __init__(self, record: dict[str, Any]) -> None:
        self.record = record
        self.sample_times = [sample[0] for sample in record["samples"]]
        # The fastest round trip of the first and of the last third give the clock's offset and drift.
        trips = [trip[1:] for trip in record["echo"] if trip[0] == record["reference_host"]]
        self.offset_time, self.offset, self.drift = 0, 0.0, 0.0
        if record["host"] != record["reference_host"]:
            thirds = trips[: len(trips) // 3], trips[-len(trips) // 3 :]
            first, last = (min(third, key=lambda trip: trip[2] - trip[0]) for third in thirds)
            first_offset, last_offset = (trip[1] - (trip[0] + trip[2]) / 2 for trip in (first, last))
            self.offset_time, self.offset = first[0], first_offset
            self.drift = (last_offset - first_offset) / (last[0] - first[0])

    def get_offset(self, time: int) -> int:
        return round(self.offset + self.drift * (time - self.offset_time))

    def measure_stalls(self, role: str, start: int, end: int) -> tuple[int, int]:
        """Returns the most steal time of one CPU, and run-queue time of one worker, around an interval."""
        offset = self.get_offset(start)
        samples = self.record["samples"]
        first = samples[max(bisect_left(self.sample_times, start - offset) - 1, 0)]
        # The kernel accounts for both only when the stall has ended.
        last = samples[min(bisect_left(self.sample_times, end - offset + 10_000), len(samples) - 1)]
        workers = zip(self.record["worker_roles"], first[2], last[2])
        return (
            max(after[STEAL_INDEX] - before[STEAL_INDEX] for before, after in zip(first[1], last[1])),
            max((after - before for name, before, after in workers if name == role), default=0),
        )


class Event(NamedTuple):
    time: int
    key: int
    value: int
    target: int
    kind: int
    worker: int
    process: "Process"


class Process:
    def __init__(self, name: str, machine: Machine, series: dict[tuple[int, int], Any]) -> None:
        self.name, self.machine, self.series = name, machine, series

    def get_event(self, kind: int, target: int, index: int) -> Event:
        times, keys, values, workers = self.series[kind, target]
        if index >= len(times):
            raise IncompletePath(f"no {Kind(kind).name}")
        time = times[index] + self.machine.get_offset(times[index])
        return Event(time, keys[index], values[index], target, kind, workers[index], self)

    def find_index(self, kind: int, target: int, time: int) -> int:
        if (kind, target) not in self.series:
            raise IncompletePath(f"no {Kind(kind).name}")
        return bisect_left(self.series[kind, target][0], time - self.machine.get_offset(time))

    def find_by_time(self, kind: int, target: int, time: int) -> Event:
        return self.get_event(kind, target, self.find_index(kind, target, time))

    def find_by_key(self, kind: int, target: int, key: int) -> Event:
        """Returns the first event with at least `key`, in a series whose keys ascend."""
        if (kind, target) not in self.series:
            raise IncompletePath(f"no {Kind(kind).name}")
        return self.get_event(kind, target, bisect_left(self.series[kind, target][1], key))

    def find_frame(self, kind: int, stream: int, frame_hash: int, time: int) -> Event:
        index = self.find_index(kind, stream, time)
        try:
            return self.get_event(kind, stream, self.series[kind, stream][1].index(frame_hash, index))
        except ValueError:
            raise IncompletePath(f"no {Kind(kind).name}") from None


def make_segment(phase: str, step: str, process: Process, start: int, end: int) -> Segment:
    return {"phase": phase, "process": process, "start": start, "end": end, "steps": {step: end - start}}


def make_worker_segment(phase: str, worker_event: Event, start: int, end: int) -> Segment:
    """Divides an interval by what the worker of `worker_event` did during it."""
    process, worker = worker_event.process, worker_event.worker
    cpu_time = iteration_time = longest_iteration = 0.0
    index = process.find_index(Kind.ITERATION_FINISHED, worker, start)
    while True:
        iteration = process.get_event(Kind.ITERATION_FINISHED, worker, index)
        if iteration.time - iteration.value >= end:
            break
        overlap = max(min(iteration.time, end) - max(iteration.time - iteration.value, start), 0)
        iteration_time += overlap
        cpu_time += overlap * min(iteration.key / max(iteration.value, 1), 1)
        longest_iteration = max(longest_iteration, iteration.value)
        index += 1
    segment = make_segment(phase, "worker: between iterations", process, start + round(iteration_time), end)
    segment["steps"]["worker: computing"] = round(cpu_time)
    segment["steps"]["worker: off the CPU"] = round(iteration_time) - round(cpu_time)
    return segment | {"start": start, "worker": worker, "longest_iteration": longest_iteration}


def find_last(
    events: list[Event], kinds: tuple[int, ...], time: int, shard: int | None = None
) -> Event | None:
    for event in reversed(events):
        if event.kind in kinds and event.time <= time and shard in (None, event.target):
            return event
    return None


def require_event(event: Event | None, description: str) -> Event:
    if event is None:
        raise IncompletePath(f"no {description}")
    return event


class Cluster:
    def __init__(self, config: dict[str, Any], machines: list[Machine]) -> None:
        self.node_ids = {node["name"]: index for index, node in enumerate(config["nodes"])}
        self.sites = {node["name"]: node["site"] for node in config["nodes"]}
        self.delays: dict[frozenset[str], int] = defaultdict(int)
        for site in config["sites"]:
            for other, text in site.get("round_trips", {}).items():
                self.delays[frozenset((site["name"], other))] = round(float(text.removesuffix("ms")) * 500)
        self.holders: dict[int, list[Process]] = defaultdict(list)
        self.events: dict[int, list[Event]] = defaultdict(list)
        for machine in machines:
            for role, content in machine.record["processes"]:
                name = role if role in self.sites else f"client on {machine.record['host']}"
                process = Process(name, machine, content["series"])
                for kind, shard in process.series:
                    if kind == Kind.EPOCH_PUBLISHED:
                        self.holders[shard].append(process)
                for time, *fields in content["requests"]:
                    event = Event._make((time + machine.get_offset(time), *fields, process))
                    self.events[event.key].append(event)
        for events in self.events.values():
            events.sort(key=lambda event: event.time)

    def trace_transit(self, phase: str, source: Event, receiver: Process, lane: int) -> list[Segment]:
        """Follows a message from its creation until the receiver's transport has read its frame."""
        sender = source.process
        iteration_end = sender.find_by_time(Kind.ITERATION_FINISHED, source.worker, source.time).time
        segments = [make_worker_segment(phase, source, source.time, iteration_end)]
        if sender is receiver:
            return segments
        delay = self.delays[frozenset((self.sites[sender.name], self.sites[receiver.name]))]
        stream = 8 * self.node_ids[receiver.name] + lane
        sent = sender.find_by_time(Kind.FRAME_SENT, stream, iteration_end)
        written = sender.find_frame(Kind.FRAME_WRITTEN, stream, sent.key, sent.time - 1)
        earliest_time = written.time + delay - MAX_CLOCK_ERROR_US
        source_stream = 8 * self.node_ids[sender.name] + lane
        read = receiver.find_frame(Kind.FRAME_RECEIVED, source_stream, sent.key, earliest_time)
        arrival_time = read.time - read.value
        step = "network"
        if (Kind.BYTES_LOST, stream) in sender.series:
            first, last = (sender.find_index(Kind.BYTES_LOST, stream, e.time) for e in (written, read))
            step = "network, with a loss" if last > first else step
        network = make_segment(phase, step, receiver, written.time + delay, arrival_time)
        return segments + [
            make_segment(phase, "frame held", sender, iteration_end, sent.time),
            make_segment(phase, "link's rate limit", sender, sent.time, written.time),
            network | {"sender": sender, "start": written.time, "delay": delay},
            make_segment(phase, "socket queue", receiver, arrival_time, read.time),
        ]

    def trace_hop(
        self, phase: str, source: Event, target: Event, lane: int = TRANSACTION_LANE
    ) -> list[Segment]:
        if source.process is target.process and source.worker == target.worker:
            return [make_worker_segment(phase, target, source.time, target.time)]
        segments = self.trace_transit(phase, source, target.process, lane)
        return segments + [make_worker_segment(phase, target, segments[-1]["end"], target.time)]

    def trace_copy(self, seal: Event, holder: Process, gateway: Process) -> list[Segment]:
        """Follows an epoch through one replica, until its publication reaches the gateway's node."""
        received, segments = seal, []
        if holder is not seal.process:
            received = holder.find_by_key(Kind.EPOCH_RECEIVED, seal.target, seal.key)
            if received.key != seal.key:
                raise IncompletePath("no EPOCH_RECEIVED")
            segments = self.trace_hop("link", seal, received, REPLICATION_LANE)
        batch = holder.find_by_time(Kind.BATCH_SUBMITTED, received.worker, received.time)
        sync = holder.find_by_key(Kind.SYNC_FINISHED, 0, batch.key)
        published = holder.find_by_key(Kind.EPOCH_PUBLISHED, seal.target, seal.key)
        segments += [
            make_worker_segment("sync", received, received.time, batch.time),
            make_segment("sync", "log queue", holder, batch.time, sync.time - sync.value),
            make_segment("sync", "disk: log", holder, sync.time - sync.value, sync.time),
            make_worker_segment("publication", published, sync.time, published.time),
        ]
        return segments + self.trace_transit("publication", published, gateway, CONTROL_LANE)

    def trace_durability(self, dependency: Event) -> tuple[Event, list[Segment]]:
        """Returns the sealing of a position, and its path through the second replica to be heard from."""
        shard, index = dependency.target, dependency.value
        leaders = [holder for holder in self.holders[shard] if (Kind.EPOCH_SEALED, shard) in holder.series]
        seals = [
            leader.find_by_key(Kind.EPOCH_SEALED, shard, index)
            for leader in leaders
            if leader.series[Kind.EPOCH_SEALED, shard][1][-1] >= index
        ]
        seal = require_event(next((seal for seal in seals if seal.key == index), None), "EPOCH_SEALED")
        paths = []
        for holder in self.holders[shard]:
            try:
                paths.append(self.trace_copy(seal, holder, dependency.process))
            except IncompletePath:
                # A copy that is moving does not publish all the time.
                continue
        if len(paths) < 2:
            raise IncompletePath("fewer than two publications")
        return seal, sorted(paths, key=lambda path: path[-1]["end"])[1]

    def trace_execution(self, events: list[Event], last: Event, start: Event) -> list[Segment]:
        """Follows a send from `start` at its gateway to `last`: an evaluation, a vote or a decision."""
        origin = require_event(next((e for e in events if e.kind == Kind.PIECE_SUBMITTED), None), "origin")
        if last.kind == Kind.VOTE_RELEASED:
            cause = require_event(find_last(events, (Kind.PIECE_EVALUATED,), last.time, last.target), "vote")
            withheld = make_segment("other waits", "withheld vote", last.process, cause.time, last.time)
            return self.trace_execution(events, cause, start) + [withheld]
        if last.kind == Kind.DECISION_APPLIED:
            vote = require_event(find_last(events, (Kind.VOTE_RECEIVED,), last.time), "VOTE_RECEIVED")
            decider_events = [e for e in events if (e.process, e.worker) == (vote.process, vote.worker)]
            cause = require_event(find_last(decider_events, (Kind.PIECE_EVALUATED,), last.time), "decision")
            return self.trace_execution(events, cause, start) + self.trace_hop("decider", cause, last)
        earlier = events[: events.index(last)]
        piece = find_last(earlier, (Kind.PIECE_SUBMITTED,), last.time, last.target)
        submitted = require_event(piece, "PIECE_SUBMITTED")
        earlier = events[: events.index(submitted)]
        senders = (Kind.PIECE_EVALUATED, Kind.VOTE_RELEASED)
        phase = "decider"
        if earlier and earlier[-1].kind == Kind.VOTE_RECEIVED and earlier[-1].process is submitted.process:
            vote = earlier[-1]
            cause = require_event(find_last(earlier, senders, vote.time, vote.target), "vote")
            segments = self.trace_execution(events, cause, start) + self.trace_hop(phase, cause, submitted)
        elif submitted.target != origin.target:
            cause = require_event(find_last(earlier, senders, submitted.time, origin.target), "origin")
            segments = self.trace_execution(events, cause, start) + self.trace_hop(phase, cause, submitted)
        else:
            phase = "origin"
            segments = self.trace_hop(phase, start, origin)
            if submitted is not origin:
                segments.append(make_segment("retries", "retry", origin.process, origin.time, submitted.time))
        waits = [e for e in events if e.kind == Kind.PIECE_WAITING and e.target == last.target]
        points = [wait for wait in waits if submitted.time <= wait.time <= last.time] + [last]
        segments.append(make_worker_segment(phase, last, submitted.time, points[0].time))
        for wait, following in zip(points, points[1:]):
            name = WAIT_PHASES.get(wait.value, "other waits")
            segments.append(make_segment(name, name, last.process, wait.time, following.time))
        return segments

    def trace_send(self, start: Event) -> list[Segment]:
        events = self.events[start.value]
        finished = require_event(find_last(events, (Kind.GATEWAY_FINISHED,), 2**63), "GATEWAY_FINISHED")
        decided = require_event(find_last(events, (Kind.GATEWAY_DECIDED,), 2**63), "GATEWAY_DECIDED")
        executions = (Kind.PIECE_EVALUATED, Kind.DECISION_APPLIED)
        paths = [self.trace_durability(event) for event in events if event.kind == Kind.DEPENDENCY]
        seal, path = max(paths, key=lambda entry: entry[1][-1]["end"], default=(None, []))
        awaits_replication = seal is not None and path[-1]["end"] > decided.time
        if seal is not None and awaits_replication:
            if cause := find_last(events, executions, seal.time, seal.target):
                return [
                    *self.trace_execution(events, cause, start),
                    make_worker_segment("sealing", seal, cause.time, seal.time),
                    *path,
                    make_worker_segment("publication", finished, path[-1]["end"], finished.time),
                ]
        # A decider reports directly, unless the origin is on the gateway's node.
        reports = [e for e in events if e.kind != Kind.DECISION_APPLIED or e.process is decided.process]
        cause = require_event(find_last(reports, executions, decided.time), "report")
        segments = self.trace_execution(events, cause, start) + self.trace_hop("decider", cause, decided)
        if awaits_replication:
            wait = make_segment("other waits", "earlier write", decided.process, decided.time, finished.time)
            return segments + [wait]
        return segments + [make_worker_segment("publication", finished, decided.time, finished.time)]

    def trace_request(self, events: list[Event], sent: Event, finished: Event) -> list[Segment]:
        # The workload resends 1% of the writes after their answers.
        events = events[: events.index(finished)]
        answered = require_event(find_last(events, (Kind.FRONTEND_ANSWERED,), finished.time), "answer")
        reads = [event for event in events if event.kind == Kind.FRONTEND_READ]
        starts = [event for event in events if event.kind == Kind.GATEWAY_STARTED]
        if not reads or not starts:
            raise IncompletePath("no GATEWAY_STARTED")
        segments = [
            make_segment("client", "generator", sent.process, sent.time - sent.value, sent.time),
            make_segment("client", "connection", reads[0].process, sent.time, reads[0].time)
            | {"sender": sent.process},
            make_worker_segment("gateway queue", starts[0], reads[0].time, starts[0].time),
        ]
        if len(starts) > 1:
            first, last = starts[0], starts[-1]
            segments.append(make_segment("retries", "retry", first.process, first.time, last.time))
        segments += self.trace_send(starts[-1])
        return segments + [
            make_segment("answer", "front end", answered.process, segments[-1]["end"], answered.time),
            make_segment("answer", "connection", answered.process, answered.time, finished.time)
            | {"sender": sent.process},
        ]


def export_segment(segment: Segment) -> Segment:
    """Replaces processes by names, and adds the stalls of their machines, then and at a random time."""
    processes = [segment.pop("process")] + ([segment.pop("sender")] if "sender" in segment else [])
    segment["servers"] = [process.name for process in processes]
    if sum(segment["steps"].values()) >= MIN_EXPLAINED_US:
        start, end = segment["start"], segment["end"]
        shift = random.choice(processes[0].machine.sample_times) - start
        segment["stalls"] = [entry.machine.measure_stalls(entry.name, start, end) for entry in processes]
        segment["control_stalls"] = [
            entry.machine.measure_stalls(entry.name, start + shift, end + shift) for entry in processes
        ]
    return segment


def summarize_machine(machine: Machine) -> dict[str, Any]:
    record = machine.record
    first, last = record["samples"][0], record["samples"][-1]
    round_trips = defaultdict(list)
    for peer, send_time, _, receive_time in record["echo"]:
        round_trips[peer].append(receive_time - send_time)
    servers = {}
    for role, content in record["processes"]:
        series = content["series"]
        if (Kind.SYNC_FINISHED, 0) not in series:
            continue
        iterations = [columns for (kind, _), columns in series.items() if kind == Kind.ITERATION_FINISHED]
        syncs = sorted(series[Kind.SYNC_FINISHED, 0][2])
        servers[role] = {
            "sync": [syncs[len(syncs) // 2], syncs[len(syncs) * 99 // 100], syncs[-1], sum(syncs)],
            "worker_cpu_times": [sum(columns[1]) for columns in iterations],
            "iteration_count": sum(len(columns[0]) for columns in iterations),
            # The end, the CPU time and the duration.
            "long_iterations": [
                entry for columns in iterations for entry in zip(*columns[:3]) if entry[2] >= MIN_EXPLAINED_US
            ],
        }
    return {
        "host": record["host"],
        "start": first[0] + machine.get_offset(first[0]),
        "duration": last[0] - first[0],
        "cpu_times": [sum(b[field] - a[field] for a, b in zip(first[1], last[1])) for field in range(8)],
        "core_count": len(first[1]),
        "threads": record["threads"],
        "round_trips": round_trips,
        "clock": [machine.offset, machine.drift],
        "servers": servers,
    }


shared_clusters: list[Cluster] = []


def follow_request(key: int) -> dict[str, Any]:
    cluster = shared_clusters[0]
    events = cluster.events[key]
    sent = next(event for event in events if event.kind == Kind.CLIENT_SENT)
    finished = find_last(events, (Kind.CLIENT_FINISHED,), 2**63)
    if finished is None or not finished.target:
        return {"failure": "not confirmed"}
    arrival_time = sent.time - sent.value
    request = {"class": sent.target, "time": arrival_time, "floor": finished.value}
    request["excess"] = finished.time - arrival_time - finished.value
    try:
        path = cluster.trace_request(events, sent, finished)
    except IncompletePath as error:
        return request | {"path": [], "failure": str(error)}
    return request | {"path": [export_segment(segment) for segment in path]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the cluster file")
    parser.add_argument("--output", type=Path, required=True, help="a .json.gz file for print_tables.py")
    parser.add_argument("records", type=Path, nargs="+")
    options = parser.parse_args()
    # Collections would scan the millions of events again and again.
    gc.disable()
    machines = [Machine(pickle.loads(path.read_bytes())) for path in options.records]
    cluster = Cluster(tomllib.loads(options.config.read_text()), machines)
    summaries = [summarize_machine(machine) for machine in machines]
    # A request in the first second may depend on epochs from before the trace.
    start = max(summary["start"] for summary in summaries) + 10**6
    end = min(summary["start"] + summary["duration"] for summary in summaries)
    keys = [
        key
        for key, events in cluster.events.items()
        if any(event.kind == Kind.CLIENT_SENT and start <= event.time < end for event in events)
    ]
    # The forked processes inherit the cluster, which is too large to be sent to them.
    shared_clusters.append(cluster)
    with multiprocessing.get_context("fork").Pool(min(os.cpu_count() or 1, 8)) as pool:
        outcomes = pool.map(follow_request, keys)
    requests = [request for request in outcomes if "excess" in request]
    failures = Counter(request["failure"] for request in outcomes if "failure" in request)
    result = {"requests": requests, "failures": failures, "machines": summaries, "sites": cluster.sites}
    options.output.write_bytes(gzip.compress(json.dumps(result).encode(), compresslevel=3))


if __name__ == "__main__":
    main()
