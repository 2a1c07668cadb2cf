"""The record of a run: every send with its answers, and every fault. Times are time.monotonic()."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from google.protobuf.json_format import MessageToDict  # type: ignore[import]

from stubs import Message, Operation, api

WRITE_KINDS = (Operation.PUT, Operation.DELETE, Operation.APPEND, Operation.ADD, Operation.STAMPED_PUT)
CONFIRMED_OUTCOMES = (api.COMMITTED, api.REJECTED)


@dataclass
class Send:
    """One transmission. A LookUp call is recorded as the equivalent LOOK_UP transaction."""

    node: str
    transaction: Message
    start_time: float
    is_unary: bool = False
    answers: list[Message] = field(default_factory=list)
    # When the final answer arrived, or else when the call ended.
    end_time: float = float("inf")
    status: str = "OK"

    @property
    def final(self) -> Message:
        """The final answer. The retry rule treats a missing one as UNKNOWN."""
        finals = [answer for answer in self.answers if not answer.provisional]
        return finals[0] if finals else api.Answer(outcome=api.UNKNOWN)

    @property
    def is_confirmed(self) -> bool:
        return self.final.outcome in CONFIRMED_OUTCOMES

    @property
    def is_look_up(self) -> bool:
        return bool(self.transaction.operations[0].kind == Operation.LOOK_UP)

    @property
    def is_write(self) -> bool:
        return any(operation.kind in WRITE_KINDS for operation in self.transaction.operations)

    def __str__(self) -> str:
        partition = self.transaction.operations[0].partition
        return f"send {self.transaction.tag} to {self.node} ({partition!r}, {self.transaction.request_id!r})"


@dataclass
class Request:
    """The sends of one request id, or the single send of a read-only transaction."""

    sends: list[Send]
    look_ups: list[Send] = field(default_factory=list)
    # Later sends of the request id with other operations.
    conflicting_sends: list[Send] = field(default_factory=list)

    @cached_property
    def operations(self) -> list[Message]:
        return list(self.sends[0].transaction.operations)

    @cached_property
    def confirmations(self) -> list[Send]:
        confirmed = [send for send in self.sends + self.look_ups if send.is_confirmed]
        return sorted(confirmed, key=lambda send: send.end_time)

    @cached_property
    def answer(self) -> Message:
        return self.confirmations[0].final

    @cached_property
    def storing_sends(self) -> list[Send]:
        """The sends that may have stored the outcome."""
        originals = [send for send in self.sends if send.is_confirmed and not send.final.duplicate]
        return originals or [send for send in self.sends if send.final.outcome == api.UNKNOWN]

    @cached_property
    def start_time(self) -> float:
        return min(send.start_time for send in self.storing_sends or self.sends)

    @cached_property
    def end_time(self) -> float:
        return self.confirmations[0].end_time

    def __str__(self) -> str:
        return str(self.sends[0])


@dataclass
class Fault:
    """The fault was in effect during the whole of [start_time, end_time]."""

    name: str
    # A node, a site or "all".
    target: str
    start_time: float
    end_time: float

    def contains(self, send: Send) -> bool:
        return self.start_time < send.start_time and send.end_time < self.end_time


@dataclass
class History:
    sends: list[Send] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)

    def collect_requests(self) -> list[Request]:
        requests: dict[tuple[bytes, bytes], Request] = {}
        reads = []
        for send in sorted(self.sends, key=lambda send: send.start_time):
            first = send.transaction.operations[0]
            key = (first.partition, first.item if send.is_look_up else send.transaction.request_id)
            if send.is_look_up:
                requests[key].look_ups.append(send)
            elif not send.is_write:
                reads.append(Request([send]))
            elif key not in requests:
                requests[key] = Request([send])
            elif list(send.transaction.operations) == requests[key].operations:
                requests[key].sends.append(send)
            else:
                requests[key].conflicting_sends.append(send)
        return [*requests.values(), *reads]

    def save(self, path: Path) -> None:
        """Writes one JSON object per line."""
        with path.open("w") as output:
            for record in [*self.faults, *self.sends]:
                print(json.dumps(vars(record), default=MessageToDict), file=output)


def group_confirmed_requests(requests: list[Request]) -> dict[bytes, list[Request]]:
    """Splits by key group. A partition is named SITE/GROUP/INDEX, and a transaction stays in one group."""
    groups = defaultdict(list)
    for request in requests:
        if request.confirmations:
            groups[request.operations[0].partition.split(b"/")[1]].append(request)
    return groups
