"""A gRPC server on a loopback address that answers as a test tells it to."""

import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc

from tideline.v1 import tideline_pb2 as proto

COMMITTED = proto.Answer(outcome=proto.COMMITTED)
PROVISIONAL = proto.Answer(outcome=proto.COMMITTED, provisional=True)
UNKNOWN = proto.Answer(outcome=proto.UNKNOWN)
NOT_FOUND = proto.Answer(outcome=proto.NOT_FOUND)
SNAPSHOT = proto.Answer(outcome=proto.SNAPSHOT)
UNAVAILABLE = proto.Answer(outcome=proto.ABORTED, abort_reason=proto.UNAVAILABLE, cause=proto.CAUSE_NO_LEADER)
# In a script, this ends the stream with an error.
BROKEN_STREAM = grpc.StatusCode.UNAVAILABLE


def make_refusal(retry_after_ms):
    return proto.Answer(
        outcome=proto.ABORTED,
        abort_reason=proto.OVERLOADED,
        cause=proto.CAUSE_DISK_FULL,
        retry_after_ms=retry_after_ms,
    )


# Its delay exceeds every timeout, so a request ends with this answer.
LAST_REFUSAL = make_refusal(3_600_000)


def is_probe(send):
    return [(operation.kind, operation.item) for operation in send.operations] == [
        (proto.Operation.LOOK_UP, b"probe")
    ]


class ScriptedNode:
    """Gives the elements of `script` to successive sends, and repeats the last. Probes are not scripted.

    An element is a list of answers, or a function from the send to such a list.
    """

    def __init__(self, *script, host="127.0.0.1", port=0, cluster_id="payments", services=(), tls=None):
        """`services` are further gRPC services of the server, and `tls` its grpc.ServerCredentials."""
        self.tls = tls
        self._services = services
        self.script = script or ([COMMITTED],)
        self.description = proto.ClusterDescription(cluster_id=cluster_id, api_version=1)
        # "paused" answers no send, "isolated" confirms none, and "denying" refuses every call.
        # "dead" is like "paused", and also answers no Describe.
        self.state = "serving"
        self.answer_delay = 0
        self.sends = []
        self.send_times = []
        self.probe_count = 0
        self.description_count = 0
        self.has_denied_call = False
        self._host, self.port = host, port
        self.start_server()

    def start_server(self):
        """A restart uses the same port."""
        methods = {
            "Describe": grpc.unary_unary_rpc_method_handler(self._describe_cluster),
            "ExecuteStream": grpc.stream_stream_rpc_method_handler(
                self._serve_stream, proto.ExecuteBatch.FromString, proto.AnswerBatch.SerializeToString
            ),
        }
        service = grpc.method_handlers_generic_handler("tideline.v1.Tideline", methods)
        options = [("grpc.max_receive_message_length", 16 << 20), ("grpc.so_reuseport", 0)]
        self._server = grpc.server(ThreadPoolExecutor(16), [service, *self._services], options=options)
        address = f"{self._host}:{self.port}"
        if self.tls:
            self.port = self._server.add_secure_port(address, self.tls)
        else:
            self.port = self._server.add_insecure_port(address)
        self.address = f"{self._host}:{self.port}"
        self._server.start()

    def stop_server(self):
        self._server.stop(None).wait()

    def _check_role(self, context):
        if self.state == "denying":
            self.has_denied_call = True
            context.abort(grpc.StatusCode.PERMISSION_DENIED, "the certificate lacks the role client")

    def _describe_cluster(self, request, context):
        self._check_role(context)
        while self.state == "dead" and context.is_active():
            time.sleep(0.01)
        self.description_count += 1
        return self.description.SerializeToString()

    def _serve_stream(self, batches, context):
        self._check_role(context)
        replies = queue.Queue()
        threading.Thread(target=self._read_batches, args=(batches, replies), daemon=True).start()
        for due_time, reply in iter(replies.get, None):
            time.sleep(max(due_time - time.monotonic(), 0))
            if reply is BROKEN_STREAM:
                context.abort(reply, "the node is stopping")
            yield reply

    def _read_batches(self, batches, replies):
        try:
            for send in (send for batch in batches for send in batch.transactions):
                for answer in self._answer_send(send):
                    reply = answer
                    if answer is not BROKEN_STREAM:
                        if answer.provisional and send.final_only:
                            continue
                        reply = proto.AnswerBatch(answers=[answer])
                        reply.answers[0].tag = send.tag
                    replies.put((time.monotonic() + self.answer_delay, reply))
        except grpc.RpcError:
            # The stream was cancelled.
            pass
        replies.put(None)

    def _answer_send(self, send):
        state = self.state
        if is_probe(send):
            self.probe_count += 1
        else:
            self.send_times.append(time.monotonic())
            self.sends.append(send)
        if state in ("paused", "dead"):
            return []
        if state == "isolated":
            return [SNAPSHOT] if send.read_options.mode == proto.ReadOptions.LOCAL else [PROVISIONAL, UNKNOWN]
        if is_probe(send):
            return [NOT_FOUND]
        answers = self.script[min(len(self.sends), len(self.script)) - 1]
        return answers(send) if callable(answers) else answers
