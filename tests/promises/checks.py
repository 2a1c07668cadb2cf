"""One function per promise. Each yields a message for every violation in a recorded history."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterator

from history import (
    HOT_GROUP_PREFIX,
    History,
    Request,
    group_confirmed_requests,
    list_digest_partitions,
    list_id_partitions,
)
from model import get_results
from serializability import find_order_violations
from snapshot_checks import SNAPSHOT_CHECKS
from stubs import Message, Operation, api
from workload import BALANCE, INITIAL_BALANCE, LEDGER, PARTITION_COUNT

STAMP_SIZE = 14
# The causes that tideline.proto lists for each abort reason. The key 0 stands for the outcome UNKNOWN.
CAUSES_BY_ABORT_REASON = {
    api.ROLLED_BACK: "DEPENDENCY_LOST",
    api.CONFLICT: "LOCK_CONFLICT LOCK_TIMEOUT DEPENDENCY_TIMEOUT",
    api.OVERLOADED: """READ_TIMEOUT WORKER_QUEUE SHARD_BACKLOG STORE_BACKLOG LOG_SYNC_DELAY DISK_FULL
        REQUEST_MEMORY WRITE_MEMORY RESULT_MEMORY SNAPSHOT_MEMORY""",
    api.UNAVAILABLE: """NO_LEADER LEADER_CHANGED VOTE_TIMEOUT NODE_STOPPING TOO_STALE TOKEN_TIMEOUT NO_REPLICA
        SNAPSHOT_EXPIRED TIME_UNKNOWN""",
    0: "RESULT_MEMORY LEADER_CHANGED SEND_TIMEOUT NODE_STOPPING",
}


def summarize_answer(request: Request, answer: Message) -> tuple[object, ...]:
    return (answer.outcome, answer.stamp, answer.reject_reason, answer.failed_operation,
            get_results(request.operations, answer))


def iterate_results(requests: list[Request]) -> Iterator[tuple[Request, Message, Message]]:
    """Yields the request, the operation and the result of every confirmed GET and SCAN."""
    for request in requests:
        for result in request.answer.results if request.confirmations else []:
            yield request, request.operations[result.operation_index], result


def check_answer_sequences(history: History, requests: list[Request]) -> Iterator[str]:
    """A send gets at most one provisional answer, and then one final answer unless its call fails."""
    for send in history.sends:
        sequence = [answer.provisional for answer in send.answers]
        is_final_only = send.is_unary or send.transaction.final_only or send.is_snapshot_read
        allowed = [[False]] if is_final_only else [[False], [True, False]]
        if send.status != "OK":
            allowed += [complete[:-1] for complete in allowed]
        if sequence not in allowed:
            yield f"{send}: provisional flags {sequence} with status {send.status}"
        for answer in send.answers:
            if answer.outcome in (api.OUTCOME_UNSPECIFIED, api.INVALID):
                yield f"{send}: outcome {answer.outcome} for a valid transaction: {answer.error_message}"
            if answer.outcome == (api.COMMITTED if send.is_snapshot_read else api.SNAPSHOT):
                yield f"{send}: outcome {answer.outcome} in read mode {send.transaction.read_options.mode}"
            if answer.provisional and answer.outcome not in (api.COMMITTED, api.REJECTED):
                yield f"{send}: provisional outcome {answer.outcome}"
            if answer.outcome == api.REJECTED and answer.results:
                yield f"{send}: a rejection has results"
            if answer.outcome == api.ABORTED and not answer.abort_reason:
                yield f"{send}: ABORTED without abort_reason"
            if answer.abort_reason == api.OVERLOADED and not answer.retry_after_ms:
                yield f"{send}: OVERLOADED without retry_after_ms"


def check_provisional_results(history: History, requests: list[Request]) -> Iterator[str]:
    """A send that commits returns exactly its provisional results."""
    for send in history.sends:
        if send.final.outcome == api.COMMITTED and send.answers[0].provisional:
            if send.answers[0].outcome != api.COMMITTED or send.answers[0].results != send.final.results:
                yield f"{send}: the final COMMITTED differs from the provisional answer"


def check_withdrawals(history: History, requests: list[Request]) -> Iterator[str]:
    """A provisional answer is confirmed, aborted, left unknown, or overruled by another shard."""
    for send in history.sends:
        if not (send.answers and send.answers[0].provisional):
            continue
        transaction, provisional = send.transaction, send.answers[0]
        partitions = {operation.partition for operation in transaction.operations}
        allowed = [provisional.outcome, api.ABORTED, api.UNKNOWN]
        if len(partitions | {transaction.id_partition} - {b""}) > 1:
            allowed += [api.REJECTED, api.ID_CONFLICT]
        if send.final.outcome not in allowed:
            yield (f"{send}: {api.Outcome.Name(send.final.outcome)} after a provisional "
                   f"{api.Outcome.Name(provisional.outcome)}")


def check_causes(history: History, requests: list[Request]) -> Iterator[str]:
    """Every ABORTED or UNKNOWN answer names a cause that belongs to its abort reason."""
    for send in history.sends:
        for answer in send.answers:
            if answer.outcome in (api.ABORTED, api.UNKNOWN):
                cause = api.Cause.Name(answer.cause).removeprefix("CAUSE_")
                if cause not in CAUSES_BY_ABORT_REASON[answer.abort_reason].split():
                    yield (f"{send}: {api.Outcome.Name(answer.outcome)} with "
                           f"{api.AbortReason.Name(answer.abort_reason)} has the cause {cause}")


def check_stable_outcomes(history: History, requests: list[Request]) -> Iterator[str]:
    """One send stores the outcome of an id. Every resend and look-up returns it, at any later time."""
    for request in requests:
        for send in request.sends:
            if send.final.outcome in (api.ID_CONFLICT, api.NOT_FOUND):
                yield f"{send}: outcome {send.final.outcome} for the original operations"
        if not request.confirmations:
            continue
        if sum(send.is_confirmed and not send.final.duplicate for send in request.sends) > 1:
            yield f"{request}: several sends were confirmed without `duplicate`"
        for send in request.confirmations[1:]:
            if summarize_answer(request, send.final) != summarize_answer(request, request.answer):
                yield f"{send}: the answer differs from that of {request.confirmations[0]}"
        for send in request.look_ups:
            if send.final.outcome == api.NOT_FOUND and send.start_time > request.end_time:
                yield f"{send}: NOT_FOUND after the confirmation of {request}"


def check_id_conflicts(history: History, requests: list[Request]) -> Iterator[str]:
    """A stored id with other operations is never executed, and is answered with the stored outcome."""
    for request in requests:
        for send in request.conflicting_sends:
            if send.final.outcome not in (api.ID_CONFLICT, api.ABORTED, api.UNKNOWN):
                yield f"{send}: outcome {send.final.outcome}, expected ID_CONFLICT"
            if send.final.outcome == api.ID_CONFLICT and not (request.confirmations and summarize_answer(
                    request, send.final.stored_answer) == summarize_answer(request, request.answer)):
                yield f"{send}: stored_answer is not the outcome of {request}"


def check_definite_aborts(history: History, requests: list[Request]) -> Iterator[str]:
    """An ABORTED send stores no outcome. check_strict_serializability detects its other effects."""
    for request in requests:
        if request.confirmations and not any(
                send.start_time < request.end_time for send in request.storing_sends):
            yield f"{request}: an outcome is stored, but every send that could have stored it was ABORTED"


def check_strict_serializability(history: History, requests: list[Request]) -> Iterator[str]:
    """Confirmed transactions fit one serial order in real time, and no other transaction has an effect."""
    for name, group in group_confirmed_requests(requests).items():
        if not name.startswith(HOT_GROUP_PREFIX):
            yield from find_order_violations(group)


def check_balances(history: History, requests: list[Request]) -> Iterator[str]:
    """Transfers are atomic and never overdraw."""
    balances: dict[int, list[int]] = {}
    for request, operation, result in iterate_results(requests):
        if operation.item == BALANCE:
            balances.setdefault(id(request), []).append(result.integer_value)
            if result.integer_value < 0:
                yield f"{request}: balance {result.integer_value} is below the bound 0"
    for request in requests:
        values = balances.get(id(request), [])
        if len(values) == PARTITION_COUNT and sum(values) != PARTITION_COUNT * INITIAL_BALANCE:
            yield f"{request}: the balances {values} do not sum to {PARTITION_COUNT * INITIAL_BALANCE}"


def check_stamps(history: History, requests: list[Request]) -> Iterator[str]:
    """A stamp identifies one commit, and a stamped row follows every row that a scan has returned."""
    stamps = [request.answer.stamp for request in requests if request.is_committed_write]
    for stamp, commit_count in Counter(stamps).items():
        if len(stamp) != STAMP_SIZE or commit_count > 1:
            yield f"stamp {stamp.hex()} has {len(stamp)} bytes and {commit_count} commits"
    scans = [(request, operation, sorted(entry.item for entry in result.entries))
             for request, operation, result in iterate_results(requests) if operation.item == LEDGER]
    all_items: dict[bytes, set[bytes]] = {}
    for _, operation, items in scans:
        all_items.setdefault(operation.partition, set()).update(items)
    for request, operation, items in scans:
        lower_bound = items[0] if items and operation.reverse else b""
        if items and items != sorted(
                item for item in all_items[operation.partition] if lower_bound <= item <= items[-1]):
            yield f"{request}: a row of {operation.partition!r} was later inserted before a returned row"


def check_isolated_sites(history: History, requests: list[Request]) -> Iterator[str]:
    """A site that is cut off confirms nothing that was sent after the cut."""
    for fault in history.faults:
        for send in history.sends if fault.name == "isolate" else []:
            if send.node == fault.target and fault.contains(send) and send.is_settled:
                yield f"{send}: confirmed {send.start_time - fault.start_time:.3f} s after the cut"


def get_site(partition: bytes) -> str:
    return partition.split(b"/")[0].decode()


def list_involved_partitions(request: Request) -> list[bytes]:
    """Returns the partitions without which the outcome of a confirmed request cannot come about."""
    send, is_rejected = request.sends[0], request.answer.outcome == api.REJECTED
    operations = [request.operations[request.answer.failed_operation]] if is_rejected else request.operations
    id_partitions = list_id_partitions(send.transaction) if send.is_write and not send.is_discarded else []
    return [operation.partition for operation in operations] + id_partitions


def check_lost_majorities(history: History, requests: list[Request]) -> Iterator[str]:
    """A shard with one running replica confirms nothing. The target is the site that is its home."""
    for fault, request in itertools.product(history.faults, requests):
        for send in filter(fault.contains, request.confirmations if fault.name == "lose-majority" else []):
            if request.start_time > fault.start_time:
                needs_target = fault.target in map(get_site, list_involved_partitions(request))
            else:
                # The outcome may precede the fault, and then any one partition that stores it can answer.
                partitions = ([send.transaction.operations[0].partition] if send.is_look_up
                              else list_digest_partitions(send.transaction))
                needs_target = set(map(get_site, partitions)) == {fault.target}
            if needs_target:
                yield f"{send}: confirmed while both followers of its shard were down"


def check_durability(history: History, requests: list[Request]) -> Iterator[str]:
    """A read returns every APPEND that was confirmed before it began, once, whatever failed in between."""
    for group in group_confirmed_requests(requests).values():
        appends = [(request, operation) for request in group if request.answer.outcome == api.COMMITTED
                   for operation in request.operations if operation.kind == Operation.APPEND]
        for reader, operation, result in iterate_results(group):
            for writer, append in appends if operation.kind == Operation.GET else []:
                is_same_key = (append.partition, append.item) == (operation.partition, operation.item)
                if is_same_key and writer.end_time < reader.start_time:
                    if (count := result.bytes_value.count(append.bytes_value)) != 1:
                        yield f"{reader}: returns the confirmed append of {writer} {count} times"


Check = Callable[[History, list[Request]], Iterator[str]]
CHECKS: list[Check] = [
    check_answer_sequences, check_provisional_results, check_stable_outcomes, check_id_conflicts,
    check_definite_aborts, check_strict_serializability, check_balances, check_stamps, check_isolated_sites,
    check_lost_majorities, check_durability, check_withdrawals, check_causes, *SNAPSHOT_CHECKS,
]
