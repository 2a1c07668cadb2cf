"""Plain gRPC access to a node, and a sampler of the resident memory of a cluster's nodes."""

import os
import queue
import signal
import threading
import time
from pathlib import Path

import grpc

from harness import MIB, BackgroundThread, SetupError
from tideline.v1 import tideline_pb2 as pb

CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 * MIB),
    ("grpc.max_send_message_length", 64 * MIB),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
]
Operation = pb.Operation


def open_channel(cluster, node="virginia-1"):
    return grpc.insecure_channel(cluster.nodes[node]["client_address"], options=CHANNEL_OPTIONS)


def serialize_message(message):
    return message if isinstance(message, bytes) else message.SerializeToString()


def make_execute_method(channel):
    return channel.unary_unary("/tideline.v1.Tideline/Execute", serialize_message, pb.Answer.FromString)


def make_stream_method(channel):
    return channel.stream_stream(
        "/tideline.v1.Tideline/ExecuteStream", serialize_message, pb.AnswerBatch.FromString
    )


def describe_answer(answer):
    detail = {pb.REJECTED: pb.RejectReason.Name(answer.reject_reason), pb.INVALID: answer.error_message}
    cause = pb.Cause.Name(answer.cause) if answer.cause else ""
    return f"{pb.Outcome.Name(answer.outcome)} {detail.get(answer.outcome, cause)}".strip()


def require_commit(execute, transaction, timeout_seconds=60):
    """Resend `transaction` while it is aborted or unknown. Raise SetupError unless it commits."""
    deadline = time.monotonic() + timeout_seconds
    while (answer := execute(transaction, timeout=30)).outcome != pb.COMMITTED:
        if answer.outcome not in (pb.ABORTED, pb.UNKNOWN) or time.monotonic() > deadline:
            raise SetupError(f"a transaction is {describe_answer(answer)}")
        time.sleep(0.05)


class Stream:
    """An ExecuteStream call. A thread passes each answer to `on_answer`."""

    def __init__(self, channel, on_answer):
        self.batches, self.error = queue.Queue(), None
        self.call = make_stream_method(channel)(iter(self.batches.get, None))
        self.thread = threading.Thread(target=self.read_answers, args=(on_answer,), daemon=True)
        self.thread.start()

    def read_answers(self, on_answer):
        try:
            for batch in self.call:
                for answer in batch.answers:
                    on_answer(answer)
        except grpc.RpcError as error:
            self.error = error

    def close_stream(self, timeout_seconds=30):
        self.batches.put(None)
        self.thread.join(timeout_seconds)
        self.call.cancel()


def read_status_mib(pid, field):
    """Return a field of /proc/PID/status, such as VmRSS or VmHWM, or 0 if the process has exited."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((int(line.split()[1]) // 1024 for line in lines if line.startswith(field + ":")), 0)


class MemoryGuard(BackgroundThread):
    """Kills a node of `cluster` whose resident memory exceeds `limit_mib`, to protect the machine."""

    def __init__(self, cluster, limit_mib=4096):
        self.cluster, self.limit_mib = cluster, limit_mib
        self.peaks_mib = dict.fromkeys(cluster.nodes, 0)
        super().__init__(self.sample_memory)

    def sample_memory(self):
        while not self.stop_event.wait(0.05):
            for node in self.peaks_mib:
                try:
                    pid = self.cluster.get_pid(node)
                except (OSError, ValueError):
                    continue
                self.peaks_mib[node] = max(self.peaks_mib[node], read_status_mib(pid, "VmHWM"))
                if read_status_mib(pid, "VmRSS") > self.limit_mib:
                    os.kill(pid, signal.SIGKILL)
