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
# The key groups with this prefix have too many concurrent requests for the search of a serial order.
HOT_GROUP_PREFIX = b"hot"


def list_id_partitions(transaction: Message) -> list[bytes]:
    """Returns the partitions in which a look-up finds the id of a write, by the manual."""
    if transaction.id_scope == api.ID_SCOPE_PARTITION:
        return [transaction.id_partition]
    if transaction.id_partition:
        return list_digest_partitions(transaction)
    return list_digest_partitions(transaction) + [
        operation.partition for operation in transaction.operations if operation.kind in WRITE_KINDS]


def list_digest_partitions(transaction: Message) -> list[bytes]:
    """Returns the partitions that can each show a write to be a duplicate."""
    return list(filter(None, [transaction.operations[0].partition, transaction.id_partition]))


def convert_to_json(value: Message | bytes) -> object:
    return value.decode() if isinstance(value, bytes) else MessageToDict(value)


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
        return self.final.outcome in CONFIRMED_OUTCOMES and not self.is_snapshot_read

    @property
    def is_settled(self) -> bool:
        """An id conflict reports a stored outcome, and so promises as much as a confirmation."""
        return self.is_confirmed or self.final.outcome == api.ID_CONFLICT

    @property
    def is_discarded(self) -> bool:
        is_new_rejection = self.final.outcome == api.REJECTED and not self.final.duplicate
        return bool(self.transaction.discard_rejection and is_new_rejection)

    @property
    def is_snapshot_read(self) -> bool:
        return bool(self.transaction.read_options.mode != api.ReadOptions.STRICT)

    @property
    def has_snapshot(self) -> bool:
        return self.is_snapshot_read and self.final.outcome in (api.SNAPSHOT, api.REJECTED)

    @property
    def is_hot_read(self) -> bool:
        has_id = bool(self.transaction.request_id)
        return has_id and self.group_name.startswith(HOT_GROUP_PREFIX) and not self.is_write

    @property
    def group_name(self) -> bytes:
        """A partition is named SITE/GROUP/INDEX, and a transaction stays in one key group."""
        return bytes(self.transaction.operations[0].partition.split(b"/")[1])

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
    """The sends of one request id, or one send that stores nothing: a read or a discarded rejection."""

    sends: list[Send]
    look_ups: list[Send] = field(default_factory=list)
    # The sends of the request id with other operations than those that were confirmed first.
    conflicting_sends: list[Send] = field(default_factory=list)

    @cached_property
    def operations(self) -> list[Message]:
        return list(self.sends[0].transaction.operations)

    @cached_property
    def confirmations(self) -> list[Send]:
        confirmed = [send for send in self.sends + self.look_ups if send.is_confirmed]
        return sorted(confirmed, key=lambda send: send.end_time)

    @cached_property
    def settling_sends(self) -> list[Send]:
        return self.confirmations + [send for send in self.conflicting_sends if send.is_settled]

    @cached_property
    def is_committed_write(self) -> bool:
        return bool(self.confirmations and self.sends[0].is_write and self.answer.outcome == api.COMMITTED)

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
        return min(send.end_time for send in self.settling_sends)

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
class Pass:
    """A successful `tideline sum` of `item`, or with None an export. See model.compute_row_weight."""

    item: bytes | None
    total: int
    start_time: float
    end_time: float


def build_request(sends: list[Send]) -> Request:
    """`sends` are all sends and look-ups of one id, by start time. The first confirmed form owns the id."""
    writes = [send for send in sends if not send.is_look_up]
    owner = min((send for send in writes if send.is_confirmed), key=lambda send: send.end_time,
                default=writes[0])
    request = Request([], [send for send in sends if send.is_look_up])
    for send in writes:
        is_same_form = send.transaction.operations == owner.transaction.operations
        (request.sends if is_same_form else request.conflicting_sends).append(send)
    return request


@dataclass
class History:
    sends: list[Send] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    passes: list[Pass] = field(default_factory=list)

    def collect_requests(self) -> list[Request]:
        """Omits snapshot reads. The workloads use an id for one request of a key group."""
        sends_by_id = defaultdict(list)
        reads = []
        for send in sorted(self.sends, key=lambda send: send.start_time):
            if send.is_look_up:
                sends_by_id[send.group_name, send.transaction.operations[0].item].append(send)
            elif send.is_write and not send.is_discarded:
                sends_by_id[send.group_name, send.transaction.request_id].append(send)
            elif not send.is_snapshot_read:
                reads.append(Request([send]))
        return [*map(build_request, sends_by_id.values()), *reads]

    def save(self, path: Path) -> None:
        """Writes one JSON object per line."""
        with path.open("w") as output:
            for record in [*self.faults, *self.passes, *self.sends]:
                print(json.dumps(vars(record), default=convert_to_json), file=output)


def group_confirmed_requests(requests: list[Request]) -> dict[bytes, list[Request]]:
    groups = defaultdict(list)
    for request in requests:
        if request.confirmations:
            groups[request.sends[0].group_name].append(request)
    return groups
