"""Controls a client library through its driver, a program in drivers/.

A driver reads one JSON command per line, and runs the commands concurrently. For each it prints the events
`provisional`, `rollback` and exactly one `final`, as JSON lines with the command's `id`. Bytes are
hexadecimal, and 64-bit integers are decimal strings. Absent members of a result are empty, zero or false.

  command        members
  connect        endpoints, cluster_id, timeout_ms, failover_timeout_ms, resend_budget, discover_nodes, and
                 optionally tls: [ca_file, certificate_file, key_file, server_name]
  close
  execute        operations, provisional, is_scoped, and optionally request_id, id_partition, token and
                 request_time_ms
  look_up        partition, request_id
  read_snapshot  operations, fresh, token, max_staleness_ms (0 for the default)
  read_pinned    partition (a prefix), item; it pins a snapshot and makes each kind of pass
  read_feed      the fields of FeedRequest with partition for the prefix, and max_count, the number of
                 transactions after which the consumer stops. The result's token is the last cursor.

operations.py has the encoding of operations, and the class Result the members of a result.
"""

import itertools
import json
import queue
import subprocess
import threading
import time
from dataclasses import dataclass, field

from tideline.v1 import tideline_pb2 as proto

# Only a failing test waits for so long.
TIMEOUT_SECONDS = 120


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.01)


def make_resolver_environment(directory, hosts_text):
    """Return the variables with which a driver resolves names by the hosts file `hosts_text`."""
    (directory / "hosts").write_text(hosts_text)
    return {
        "LD_PRELOAD": "libnss_wrapper.so",
        "NSS_WRAPPER_HOSTS": str(directory / "hosts"),
        "GODEBUG": "netdns=cgo",
        "GRPC_DNS_RESOLVER": "native",
    }


def encode_bytes(data):
    return (data.encode() if isinstance(data, str) else data).hex()


def decode_value(text):
    kind, _, content = text.partition(":")
    return {"absent": lambda _: None, "integer": int, "bytes": bytes.fromhex}[kind](content)


@dataclass
class Result:
    # committed, snapshot, rejected, aborted, unknown, invalid, id_conflict or expired; ok for connect and
    # close; and error if the library raised an exception.
    outcome: str
    message: str = ""
    request_id: bytes = ""
    id_partition: bytes = ""
    stamp: bytes = ""
    token: bytes = ""
    duplicate: bool = False
    results_expired: bool = False
    # By operation index: a value, or the pairs [item, value] of a scan.
    values: dict = field(default_factory=dict)
    rows: dict = field(default_factory=dict)
    # tideline.v1.RejectReason and Cause. A driver gives the number or the name.
    reason: int = 0
    cause: int = 0
    failed_operation: int = 0
    retry_after_ms: int = 0
    stored: "Result" = None
    # read_pinned: each [partition, item, value], each partition, and [total, integer_count, bytes_count].
    pinned_rows: list = ()
    partitions: list = ()
    sum: list = ()
    # read_feed: each [stamp, request_id, is_primary, changes], and each change as
    # [partition, item, a value or "amount:N", is_foreign]. The outcome is ok, or the kind of the error.
    transactions: list = ()

    def __post_init__(self):
        for name in ("request_id", "id_partition", "stamp", "token"):
            setattr(self, name, bytes.fromhex(getattr(self, name)))
        self.reason, self.cause = (getattr(proto, str(value), value) for value in (self.reason, self.cause))
        self.values = {int(index): decode_value(value) for index, value in self.values.items()}
        self.rows = {int(index): self.decode_rows(rows) for index, rows in self.rows.items()}
        self.stored = self.stored and Result(**self.stored)
        self.pinned_rows = self.decode_rows(self.pinned_rows)
        self.partitions = [bytes.fromhex(partition) for partition in self.partitions]
        self.sum = [int(number) for number in self.sum]
        self.transactions = [
            (bytes.fromhex(stamp), bytes.fromhex(request_id), is_primary, self.decode_changes(changes))
            for stamp, request_id, is_primary, changes in self.transactions
        ]

    @staticmethod
    def decode_changes(changes):
        return [(*map(bytes.fromhex, key), effect, is_foreign) for *key, effect, is_foreign in changes]

    @staticmethod
    def decode_rows(rows):
        return [(*map(bytes.fromhex, key), decode_value(value)) for *key, value in rows]


class Call:
    def __init__(self):
        self.events = queue.Queue()
        # The events that wait_for_result has passed: "rollback", or the outcome of a provisional answer.
        self.history = []

    def wait_for_event(self):
        event = self.events.get(timeout=2 * TIMEOUT_SECONDS)
        assert event is not None, "the driver has exited"
        return event["event"], event.get("result") and Result(**event["result"])

    def wait_for_result(self):
        while True:
            kind, result = self.wait_for_event()
            if kind == "final":
                return result
            self.history.append(result.outcome if result else kind)


class Driver:
    def __init__(self, command, environment):
        self._process = subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self._calls = {}
        self._call_ids = itertools.count()
        self._late_events = []
        self._reader = threading.Thread(target=self._read_events, daemon=True)
        self._reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *exception_details):
        """A closed client must let its process exit."""
        if self._process.poll() is not None:
            # A call has reported that.
            return
        try:
            self.close()
            self._process.stdin.close()
            assert self._process.wait(TIMEOUT_SECONDS) == 0
        finally:
            self._process.kill()
        self._reader.join()
        assert not self._late_events

    def _read_events(self):
        for event in map(json.loads, self._process.stdout):
            if (call := self._calls.get(event["id"])) is None:
                self._late_events.append(event)
                continue
            if event["event"] == "final":
                del self._calls[event["id"]]
            call.events.put(event)
        for call in list(self._calls.values()):
            call.events.put(None)

    def _start_call(self, command, **members):
        for name in members.keys() & {
            "request_id",
            "id_partition",
            "token",
            "partition",
            "item",
            "cursor",
            "end_cursor",
        }:
            members[name] = encode_bytes(members[name])
        call_id = next(self._call_ids)
        call = self._calls[call_id] = Call()
        print(json.dumps({"id": call_id, "command": command} | members), file=self._process.stdin, flush=True)
        return call

    def try_connect(self, *endpoints, **options):
        """Replace the client. Its default failover timeout is too long to affect a test."""
        self.close()
        timeout_ms = TIMEOUT_SECONDS * 1000
        defaults = dict(
            cluster_id="",
            timeout_ms=timeout_ms,
            failover_timeout_ms=timeout_ms,
            resend_budget=30_000,
            discover_nodes=True,
        )
        addresses = [getattr(endpoint, "address", endpoint) for endpoint in endpoints]
        return self._start_call("connect", endpoints=addresses, **defaults | options).wait_for_result()

    def connect(self, *endpoints, **options):
        assert self.try_connect(*endpoints, **options) == Result("ok")

    def close(self):
        assert self._start_call("close").wait_for_result() == Result("ok")

    def submit(self, *operations, **options):
        defaults = dict(provisional=False, is_scoped=False)
        return self._start_call("execute", operations=operations, **defaults | options)

    def execute(self, *operations, **options):
        return self.submit(*operations, **options).wait_for_result()

    def commit(self, *operations, **options):
        result = self.execute(*operations, **options)
        assert result.outcome == "committed", result
        return result

    def look_up(self, partition, request_id):
        return self._start_call("look_up", partition=partition, request_id=request_id).wait_for_result()

    def read_snapshot(self, *operations, **options):
        defaults = dict(fresh=False, token=b"", max_staleness_ms=0)
        return self._start_call(
            "read_snapshot", operations=operations, **defaults | options
        ).wait_for_result()

    def read_pinned(self, partition_prefix, item):
        return self._start_call("read_pinned", partition=partition_prefix, item=item).wait_for_result()

    def read_feed(self, **options):
        defaults = dict(cursor=b"", end_cursor=b"", partition=b"", consumer_index=0, consumer_count=1)
        defaults |= dict(from_oldest=False, until_present=False, unordered=False, max_count=1 << 30)
        return self._start_call("read_feed", **defaults | options).wait_for_result()
