"""A gRPC server on a free loopback port that answers sends as a script says."""

import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from enum import Enum, auto
from typing import Any

import grpc

from tideline.v1 import tideline_pb2 as proto

Answers = Sequence[proto.Answer]

COMMITTED = proto.Answer(outcome=proto.COMMITTED)
PROVISIONAL = proto.Answer(outcome=proto.COMMITTED, provisional=True)
UNKNOWN = proto.Answer(outcome=proto.UNKNOWN)
UNAVAILABLE = proto.Answer(outcome=proto.ABORTED, abort_reason=proto.UNAVAILABLE)
# The retry hint exceeds every timeout, so a request ends with this answer.
LAST_ABORT = proto.Answer(outcome=proto.ABORTED, abort_reason=proto.OVERLOADED, retry_after_ms=3_600_000)


def make_rejection(failed_operation: int, reason: proto.RejectReason = proto.CHECK_FAILED) -> proto.Answer:
    return proto.Answer(outcome=proto.REJECTED, failed_operation=failed_operation, reject_reason=reason)


def is_probe(send):
    return len(send.operations) == 1 and send.operations[0].item == b"probe"


class Mode(Enum):
    SERVING = auto()
    SILENT = auto()
    CUT_OFF = auto()
    DENYING = auto()
    BREAKING_STREAMS = auto()
    # As on a dead connection, the first stream with a send gives no further answer. Other streams work.
    DROPPING_AFTER_SEND = auto()


class FakeNode:
    """Gives the elements of `script` to successive sends, and repeats the last. Probes are not scripted."""

    def __init__(self, *script: Answers, server_options: Sequence[tuple[str, int]] = ()) -> None:
        self._server_options = server_options
        self.mode = Mode.SERVING
        self.sends: list[proto.Transaction] = []
        self.batch_count = 0
        self.has_dropped_send = threading.Event()
        # As on a slow link, each batch with a send blocks its stream for this many seconds.
        self.transfer_delay = 0.0
        # As for a distant client, each connection takes this many seconds to open.
        self.setup_delay = 0.0
        self.has_stream_ended = threading.Event()
        self.cluster_id = "payments"
        self.api_version = 1
        self.peer_addresses: list[str] = []
        self.address = "127.0.0.1:0"
        self._script = script or ([COMMITTED],)
        self.start_server()

    def __enter__(self) -> "FakeNode":
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.stop_server()

    def start_server(self) -> None:
        """A restart uses the same port."""
        method = grpc.stream_stream_rpc_method_handler(
            self._serve_stream, proto.ExecuteBatch.FromString, proto.AnswerBatch.SerializeToString
        )
        describe = grpc.unary_unary_rpc_method_handler(self._describe_cluster)
        methods = {"ExecuteStream": method, "Describe": describe}
        service = grpc.method_handlers_generic_handler("tideline.v1.Tideline", methods)
        self._server = grpc.server(ThreadPoolExecutor(16), [service], options=self._server_options)
        self.address = f"127.0.0.1:{self._server.add_insecure_port(self.address)}"
        self._server.start()

    def stop_server(self) -> None:
        self._server.stop(None).wait()

    def _check_role(self, context: Any) -> None:
        if self.mode is Mode.DENYING:
            context.abort(grpc.StatusCode.PERMISSION_DENIED, "the certificate lacks the role client")

    def _describe_cluster(self, request: bytes, context: Any) -> bytes:
        time.sleep(self.setup_delay)
        self._check_role(context)
        description = proto.ClusterDescription(cluster_id=self.cluster_id, api_version=self.api_version)
        for address in self.peer_addresses:
            description.nodes.add(client_address=address)
        return description.SerializeToString()

    def _serve_stream(
        self, batches: Iterator[proto.ExecuteBatch], context: Any
    ) -> Iterator[proto.AnswerBatch]:
        context.add_callback(self.has_stream_ended.set)
        is_dropping = False
        for batch in batches:
            if self.mode is Mode.DROPPING_AFTER_SEND and not is_probe(batch.transactions[0]):
                is_dropping, self.mode = True, Mode.SERVING
                self.has_dropped_send.set()
            if is_dropping:
                continue
            self._check_role(context)
            if self.transfer_delay and not is_probe(batch.transactions[0]):
                time.sleep(self.transfer_delay)
            self.batch_count += 1
            reply = proto.AnswerBatch()
            for send in batch.transactions:
                for answer in self._answer_send(send):
                    if not (answer.provisional and send.final_only):
                        reply.answers.add(tag=send.tag).MergeFrom(answer)
            if self.mode is Mode.BREAKING_STREAMS:
                context.abort(grpc.StatusCode.UNAVAILABLE, "the node is stopping")
            if reply.answers:
                yield reply

    def _answer_send(self, send: proto.Transaction) -> Answers:
        if not is_probe(send):
            self.sends.append(send)
        if self.mode is Mode.SILENT:
            return []
        if self.mode is Mode.CUT_OFF and send.read_options.mode != proto.ReadOptions.LOCAL:
            return [PROVISIONAL, UNAVAILABLE]
        if is_probe(send):
            return [proto.Answer(outcome=proto.NOT_FOUND)]
        return self._script[min(len(self.sends), len(self._script)) - 1]
