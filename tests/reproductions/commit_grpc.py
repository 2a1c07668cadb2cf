"""A raw gRPC client: each call is one send, and no library retries it."""

import collections
import dataclasses
import math
import queue
import threading
import time

import grpc
import harness
from tideline.v1 import tideline_pb2 as api

Operation = api.Operation
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.max_send_message_length", 64 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
]


def describe_answer(answer):
    text = api.Outcome.Name(answer.outcome)
    if answer.cause:
        text += " " + api.Cause.Name(answer.cause)
    if answer.outcome == api.REJECTED:
        text += f" {api.RejectReason.Name(answer.reject_reason)} at {answer.failed_operation}"
    return text + (" (duplicate)" if answer.duplicate else "") + (" " + answer.error_message).rstrip()


class Node:
    def __init__(self, address):
        self.channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        self.execute_call = self.make_call("Tideline/Execute", api.Answer)

    def make_call(self, method, response_type):
        return self.channel.unary_unary(
            f"/tideline.v1.{method}", lambda message: message.SerializeToString(), response_type.FromString
        )

    def execute(self, operations, request_id=b"", timeout=20, **fields):
        """Return the final answer, or UNKNOWN after a gRPC error."""
        try:
            return self.execute_call(
                api.Transaction(request_id=request_id, operations=operations, **fields), timeout=timeout
            )
        except grpc.RpcError as error:
            return api.Answer(outcome=api.UNKNOWN, error_message=str(error.code()))

    def get_status(self):
        return self.make_call("Admin/GetStatus", api.NodeStatus)(api.GetStatusRequest(), timeout=3)

    def describe_cluster(self):
        return self.make_call("Tideline/Describe", api.ClusterDescription)(api.DescribeRequest(), timeout=3)


class Stream:
    """An ExecuteStream. It puts (stream, AnswerBatch) into `events`, and (stream, None) at its end."""

    def __init__(self, node, events):
        self.requests = queue.SimpleQueue()
        self.call = node.channel.stream_stream(
            "/tideline.v1.Tideline/ExecuteStream",
            lambda message: message.SerializeToString(),
            api.AnswerBatch.FromString,
        )(iter(self.requests.get, None))
        threading.Thread(target=self.read_answers, args=(events,), daemon=True).start()

    def read_answers(self, events):
        try:
            for batch in self.call:
                events.put((self, batch))
        except grpc.RpcError:
            pass
        self.requests.put(None)
        events.put((self, None))

    def send_batch(self, transactions):
        self.requests.put(api.ExecuteBatch(transactions=transactions))


class OpenLoop(harness.BackgroundThread):
    """Sends make_transaction(index) at `rate` per second on one stream, inside its context.

    `sends` has one Send per transaction. Nothing is resent.
    """

    def __init__(self, node, make_transaction, rate):
        self.make_transaction, self.rate = make_transaction, rate
        self.events, self.sends = queue.SimpleQueue(), []
        self.stream = Stream(node, self.events)
        super().__init__(self.run_loop)

    def __exit__(self, *exception_details):
        super().__exit__(*exception_details)
        self.stream.call.cancel()

    def run_loop(self):
        start_time, final_count, deadline = time.monotonic(), 0, math.inf
        while time.monotonic() < deadline and not (
            self.stop_event.is_set() and final_count == len(self.sends)
        ):
            now, batch = time.monotonic(), []
            if self.stop_event.is_set():
                deadline = min(deadline, now + 20)
            while (
                not self.stop_event.is_set()
                and len(self.sends) < (now - start_time) * self.rate
                and len(batch) < 100
            ):
                batch.append(self.make_transaction(len(self.sends)))
                batch[-1].tag = len(self.sends)
                self.sends.append(Send(now))
            if batch:
                self.stream.send_batch(batch)
            time.sleep(0.003)
            while not self.events.empty():
                _, answer_batch = self.events.get()
                if answer_batch is None:
                    return
                for answer in answer_batch.answers:
                    send = self.sends[answer.tag]
                    if answer.provisional:
                        send.provisional = answer
                    else:
                        send.final, send.latency = answer, time.monotonic() - send.start_time
                        final_count += 1


@dataclasses.dataclass
class Send:
    start_time: float
    provisional: object = None
    final: object = None
    latency: float = math.inf


def count_outcomes(sends):
    return dict(
        collections.Counter(describe_answer(send.final) if send.final else "no answer" for send in sends)
    )


def commit_transaction(node, operations, request_id):
    """Resend until the transaction commits, and return the answer."""
    for _ in range(60):
        answer = node.execute(operations, request_id)
        if answer.outcome == api.COMMITTED:
            return answer
        time.sleep(0.2)
    raise harness.SetupError(f"{request_id!r} did not commit: {describe_answer(answer)}")


def find_shard(node, partition):
    """Return the shard of `partition`, from the stamp of a write."""
    answer = commit_transaction(
        node, [Operation(kind=Operation.DELETE, partition=partition, item=b"probe")], b"probe"
    )
    return int.from_bytes(answer.stamp[8:10], "big")
