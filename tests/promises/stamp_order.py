"""Replays the committed writes in the order of their stamps, which is the serial order of snapshots.

A prefix of that order is identified by a clock: it has the writes whose stamps have at most that clock.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from history import Request, group_confirmed_requests
from model import State, apply_answer, evaluate_operations
from stubs import Message, api


def get_clock(write: Request) -> int:
    return int.from_bytes(write.answer.stamp[:8], "big")


@dataclass
class Step:
    write: Request
    # The states of the write's key group.
    previous_state: State
    state: State


def replay_writes(group: list[Request]) -> list[Step]:
    steps = []
    state: State = {}
    for write in sorted((request for request in group if request.is_committed_write),
                        key=lambda write: bytes(write.answer.stamp)):
        next_state = evaluate_operations(state, write.operations, write.answer.stamp).state
        steps.append(Step(write, state, next_state))
        state = next_state
    return steps


def find_required_clock(writes: Iterable[Request], end_time: float) -> int:
    """Returns the least prefix with all of `writes` that were confirmed before `end_time`."""
    return max((get_clock(write) for write in writes if write.end_time < end_time), default=0)


def find_excluded_clock(writes: Iterable[Request], start_time: float) -> int:
    """Returns the least prefix with one of `writes` that was first sent after `start_time`."""
    return min((get_clock(write) for write in writes if write.start_time > start_time), default=1 << 64)


class StampOrder:
    """The prefixes of one key group."""

    def __init__(self, group: list[Request]) -> None:
        self.requests = group
        self.steps = replay_writes(group)
        self.writes = [step.write for step in self.steps]
        self._states_by_clock: dict[int, State] = {0: {}}
        self._states_by_clock |= {get_clock(step.write): step.state for step in self.steps}

    def list_matching_clocks(self, operations: list[Message], answer: Message) -> list[int]:
        """Returns the prefixes in which a read or a rejected transaction gets `answer`."""
        return [clock for clock, state in self._states_by_clock.items()
                if apply_answer(state, operations, answer) is not None]

    def find_observed_clock(self, request: Request) -> int:
        """Returns a lower bound of the prefix that has all that a confirmed request wrote or saw."""
        if request.is_committed_write:
            return get_clock(request)
        clocks = self.list_matching_clocks(request.operations, request.answer)
        # A rejection need not fit the order of the stamps.
        return min(clocks, default=0) if request.answer.outcome == api.COMMITTED else 0


def build_stamp_orders(requests: list[Request]) -> dict[bytes, StampOrder]:
    return {name: StampOrder(group) for name, group in group_confirmed_requests(requests).items()}
