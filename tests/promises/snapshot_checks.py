"""The checks of what docs/guarantees.md promises of snapshots and of the order of the stamps."""

from collections import defaultdict
from collections.abc import Iterator

from history import HOT_GROUP_PREFIX, History, Request, Send
from model import apply_answer, compute_row_weight
from stamp_order import StampOrder, build_stamp_orders, find_excluded_clock, find_required_clock, get_clock
from stubs import api

DEFAULT_MAX_STALENESS_MS = 2000
TOKEN_SIZE = 17


def get_max_staleness(send: Send) -> float:
    """Returns seconds. A fresh snapshot has no staleness."""
    options = send.transaction.read_options
    is_local = options.mode == api.ReadOptions.LOCAL
    return (options.max_staleness_ms or DEFAULT_MAX_STALENESS_MS) / 1000 if is_local else 0


def iterate_snapshots(history: History, requests: list[Request]
                      ) -> Iterator[tuple[StampOrder, list[tuple[Send, list[int]]]]]:
    """Yields each key group's snapshots, with the prefixes that match each and that its end time allows."""
    sends_by_group = defaultdict(list)
    for send in history.sends:
        if send.has_snapshot:
            sends_by_group[send.group_name].append(send)
    for name, order in build_stamp_orders(requests).items():
        snapshots = []
        for send in sends_by_group[name]:
            clocks = order.list_matching_clocks(list(send.transaction.operations), send.final)
            excluded_clock = find_excluded_clock(order.writes, send.end_time)
            snapshots.append((send, [clock for clock in clocks if clock < excluded_clock]))
        yield order, snapshots


def check_stamp_order(history: History, requests: list[Request]) -> Iterator[str]:
    """The committed writes reproduce their answers in the order of their stamps."""
    for order in build_stamp_orders(requests).values():
        for step in order.steps:
            if apply_answer(step.previous_state, step.write.operations, step.write.answer) is None:
                yield f"{step.write}: the writes with lower stamps do not produce its answer"


def check_snapshot_prefixes(history: History, requests: list[Request]) -> Iterator[str]:
    """A snapshot has exactly the confirmed transactions up to one stamp, each whole."""
    for _, snapshots in iterate_snapshots(history, requests):
        for send, clocks in snapshots:
            if not clocks:
                yield f"{send}: the snapshot is no prefix of the committed writes"


def check_snapshot_staleness(history: History, requests: list[Request]) -> Iterator[str]:
    """A snapshot has what was confirmed max_staleness before its request."""
    for order, snapshots in iterate_snapshots(history, requests):
        for send, clocks in snapshots:
            required_clock = find_required_clock(order.writes, send.start_time - get_max_staleness(send))
            if clocks and max(clocks) < required_clock:
                yield (f"{send}: with a staleness bound of {get_max_staleness(send)} s, "
                       f"the snapshot lacks the write with clock {required_clock}")


def check_snapshot_tokens(history: History, requests: list[Request]) -> Iterator[str]:
    """A local read has all that was written or seen by the requests whose tokens are at most its own."""
    for send in history.sends:
        if (send.is_settled or send.has_snapshot) and len(send.final.token) != TOKEN_SIZE:
            yield f"{send}: the token has {len(send.final.token)} bytes, expected {TOKEN_SIZE}"
    for order, snapshots in iterate_snapshots(history, requests):
        if not snapshots:
            continue
        observations = [(send.final.token, min(clocks)) for send, clocks in snapshots if clocks]
        for request in order.requests:
            clock = order.find_observed_clock(request)
            observations += [(send.final.token, clock) for send in request.settling_sends]
        for send, clocks in snapshots:
            required_clock = max((clock for token, clock in observations
                                  if token <= send.transaction.read_options.token), default=0)
            if clocks and max(clocks) < required_clock:
                yield f"{send}: its token covers the write with clock {required_clock}, which it lacks"


def check_isolated_snapshots(history: History, requests: list[Request]) -> Iterator[str]:
    """A site that is cut off serves local reads for at most max_staleness, and no fresh snapshot."""
    for fault in history.faults:
        for send in history.sends if fault.name == "isolate" else []:
            if send.node == fault.target and fault.contains(send) and send.has_snapshot:
                if (delay := send.start_time - fault.start_time) > get_max_staleness(send):
                    yield (f"{send}: served {delay:.3f} s after the cut, "
                           f"with a staleness bound of {get_max_staleness(send)} s")


def check_passes(history: History, requests: list[Request]) -> Iterator[str]:
    """A sum or an export equals one prefix of all key groups, with all that was confirmed before it."""
    steps = sorted((step for order in build_stamp_orders(requests).values() for step in order.steps),
                   key=lambda step: bytes(step.write.answer.stamp))
    writes = [step.write for step in steps]
    for item in {record.item for record in history.passes}:
        total, totals_by_clock = 0, {0: 0}
        for step in steps:
            for sign, rows in ((1, step.state.items() - step.previous_state.items()),
                               (-1, step.previous_state.items() - step.state.items())):
                total += sign * sum(compute_row_weight(item, key, value) for key, value in rows)
            totals_by_clock[get_clock(step.write)] = total
        for record in (record for record in history.passes if record.item == item):
            required_clock = find_required_clock(writes, record.start_time)
            excluded_clock = find_excluded_clock(writes, record.end_time)
            if not any(required_clock <= clock < excluded_clock and total == record.total
                       for clock, total in totals_by_clock.items()):
                yield f"{record}: matches no prefix with a clock in [{required_clock}, {excluded_clock})"


def check_hot_reads(history: History, requests: list[Request]) -> Iterator[str]:
    """Every strict read of hot accounts finishes, and has whole transfers, all confirmed ones among them.

    Such a read has every key that its group's transfers write, so it conflicts with each of them, and its
    position in the order of the stamps respects real time.
    """
    is_finished: dict[tuple[bytes, bytes], bool] = defaultdict(bool)
    for send in history.sends:
        if send.is_hot_read:
            is_finished[send.group_name, send.transaction.request_id] |= send.is_confirmed
    yield from (f"the read {key} never finished" for key, value in is_finished.items() if not value)
    for name, order in build_stamp_orders(requests).items():
        for request in order.requests if name.startswith(HOT_GROUP_PREFIX) else []:
            if request.is_committed_write:
                continue
            required_clock = find_required_clock(order.writes, request.start_time)
            excluded_clock = find_excluded_clock(order.writes, request.end_time)
            if not any(required_clock <= clock < excluded_clock
                       for clock in order.list_matching_clocks(request.operations, request.answer)):
                yield f"{request}: matches no prefix with a clock in [{required_clock}, {excluded_clock})"


SNAPSHOT_CHECKS = [check_stamp_order, check_snapshot_prefixes, check_snapshot_staleness,
                   check_snapshot_tokens, check_isolated_snapshots, check_passes, check_hot_reads]
