"""Searches for a serial order of one key group that respects real time and reproduces every answer.

Key groups are disjoint, so each is one linearizable object, and linearizability composes: the history is
strictly serializable exactly if each group is. The search is exhaustive, with memoization (Wing and Gong).
"""

from collections.abc import Iterator

from history import Request
from model import State, apply_answer
from stubs import Operation, api

# A search that exceeds this is reported as a violation, never as a pass.
MAX_CONFIGURATION_COUNT = 500_000

# The indexes of the requests that are not yet ordered, by start time, and the state before them.
Configuration = tuple[tuple[int, ...], State]


def find_longest_lists(requests: list[Request]) -> dict[tuple[bytes, bytes], bytes]:
    """Returns the longest value that a GET returned for each key that only APPEND writes."""
    overwritten_keys = {(operation.partition, operation.item) for request in requests
                        for operation in request.operations
                        if operation.kind in (Operation.PUT, Operation.DELETE, Operation.ADD)}
    longest: dict[tuple[bytes, bytes], bytes] = {}
    for request in requests:
        for result in request.answer.results:
            operation = request.operations[result.operation_index]
            key = (operation.partition, operation.item)
            if operation.kind == Operation.GET and key not in overwritten_keys:
                longest[key] = max(longest.get(key, b""), result.bytes_value, key=len)
    return longest


def list_minimal_indexes(requests: list[Request], remaining: tuple[int, ...]) -> list[int]:
    """Returns the remaining requests that no other remaining request precedes in real time."""
    earliest_end_time = min(requests[index].end_time for index in remaining)
    indexes = [index for index in remaining if requests[index].start_time <= earliest_end_time]
    return sorted(indexes, key=lambda index: requests[index].end_time)


def list_successors(requests: list[Request], configuration: Configuration) -> list[Configuration]:
    remaining, state = configuration
    successors = []
    for index in list_minimal_indexes(requests, remaining):
        request = requests[index]
        next_state = apply_answer(state, request.operations, request.answer)
        if next_state is None:
            continue
        successors.append((tuple(other for other in remaining if other != index), next_state))
        if request.answer.outcome == api.REJECTED or not request.sends[0].is_write:
            # It changes no state, so ordering it now excludes no solution.
            return successors[-1:]
    return successors


def find_order_violations(group: list[Request]) -> Iterator[str]:
    requests = sorted(group, key=lambda request: request.start_time)
    longest_lists = find_longest_lists(requests)
    shortest_remaining = tuple(range(len(requests)))
    stack: list[Configuration] = [(shortest_remaining, {})]
    visited = set()
    while stack:
        remaining, state = configuration = stack.pop()
        if not remaining:
            return
        # A hash collision can only prune a solution, so it cannot hide a violation.
        fingerprint = (remaining, hash(frozenset((key, repr(value)) for key, value in state.items())))
        if fingerprint in visited:
            continue
        visited.add(fingerprint)
        if len(visited) > MAX_CONFIGURATION_COUNT:
            yield f"the search of the group of {requests[0]} exceeded {MAX_CONFIGURATION_COUNT} states"
            return
        if any(isinstance(value := state.get(key), bytes) and value[: len(longest)] != longest[: len(value)]
               for key, longest in longest_lists.items()):
            continue
        shortest_remaining = min(shortest_remaining, remaining, key=len)
        stack += reversed(list_successors(requests, configuration))
    blocked = ", ".join(str(requests[index]) for index in list_minimal_indexes(requests, shortest_remaining))
    yield f"no serial order exists; the longest prefix cannot continue with any of: {blocked}"
