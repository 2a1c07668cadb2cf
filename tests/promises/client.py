"""A client on the generated stubs that follows docs/applications/retries.md and records every send."""

import itertools
import random
import time
from collections.abc import Iterator
from concurrent.futures import CancelledError
from contextlib import suppress
from pathlib import Path

import grpc

from history import History, Send
from stubs import Message, api, services

# The bound of every wait. It detects a hang, and is no assertion of speed.
PROGRESS_TIMEOUT_SECONDS = 300
MAX_BATCH_SIZE = 500
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 32 << 20),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 200),
    # Despite its name, this is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", 20_000),
    ("grpc.max_reconnect_backoff_ms", 500),
]


def load_credentials(ca_directory: Path, certificate_stem: Path | None) -> grpc.ChannelCredentials:
    identity = [certificate_stem.with_suffix(suffix).read_bytes() for suffix in (".key", ".crt")
                ] if certificate_stem else []
    return grpc.ssl_channel_credentials((ca_directory / "ca.crt").read_bytes(), *identity)


def open_channel(address: str, credentials: grpc.ChannelCredentials | None, host: str = "") -> grpc.Channel:
    """`host` replaces the host of `address` in the check of the server's certificate."""
    if credentials is None:
        return grpc.insecure_channel(address, CHANNEL_OPTIONS)
    host_options = [("grpc.ssl_target_name_override", host)] if host else []
    return grpc.secure_channel(address, credentials, CHANNEL_OPTIONS + host_options)


def iterate_attempts(description: str) -> Iterator[int]:
    """Yields 0, 1, ... and raises TimeoutError after PROGRESS_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    for attempt in itertools.count():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: no success within {PROGRESS_TIMEOUT_SECONDS} s")
        yield attempt


class Client:
    """Thread-safe. Calls set wait_for_ready, since grpcio reconnects only while a call waits."""

    def __init__(self, addresses: dict[str, str], credentials: grpc.ChannelCredentials | None) -> None:
        self.history = History()
        # Makes every call of execute raise, so that a failed run ends promptly.
        self.is_cancelled = False
        self.nodes = list(addresses)
        self.stubs = {node: services.TidelineStub(open_channel(address, credentials))
                      for node, address in addresses.items()}
        self._tags = itertools.count(1)

    def describe_cluster(self, node: str) -> Message:
        for _ in iterate_attempts(f"Describe on {node}"):
            # The first call after a restart of the node finds the old connection closed.
            with suppress(grpc.RpcError):
                return self.stubs[node].Describe(api.DescribeRequest(), timeout=60, wait_for_ready=True)

    def send_batch(self, node: str, transactions: list[Message], timeout: float) -> list[Send]:
        """Sends one batch on a new stream, half-closes it, and reads it to its end."""
        sends = [self._record_send(node, transaction, is_unary=False) for transaction in transactions]
        sends_by_tag = {send.transaction.tag: send for send in sends}
        batch = api.ExecuteBatch(transactions=[send.transaction for send in sends])
        try:
            responses = self.stubs[node].ExecuteStream(iter([batch]), timeout=timeout, wait_for_ready=True)
            for response in responses:
                for answer in response.answers:
                    sends_by_tag[answer.tag].answers.append(answer)
                    if not answer.provisional:
                        sends_by_tag[answer.tag].end_time = time.monotonic()
        except grpc.RpcError as error:
            for send in sends:
                send.status, send.end_time = error.code().name, min(send.end_time, time.monotonic())
        return sends

    def send_unary(self, node: str, transaction: Message, timeout: float) -> Send:
        send = self._record_send(node, transaction, is_unary=True)
        try:
            stub = self.stubs[node]
            if send.transaction.operations and send.is_look_up:
                operation = transaction.operations[0]
                request = api.LookUpRequest(partition=operation.partition, request_id=operation.item)
                send.answers.append(stub.LookUp(request, timeout=timeout, wait_for_ready=True))
            else:
                send.answers.append(stub.Execute(send.transaction, timeout=timeout, wait_for_ready=True))
        except grpc.RpcError as error:
            send.status = error.code().name
        send.end_time = time.monotonic()
        return send

    def execute(self, transaction: Message, generator: random.Random, first_node: str = "",
                timeout: float = 1.5, stops_at_abort: bool = False) -> Message:
        """Resends until the outcome is neither ABORTED nor UNKNOWN, and returns that answer.

        `timeout` is that of the first send. With stops_at_abort, it also stops if that send is ABORTED.
        """
        node = first_node or generator.choice(self.nodes)
        for attempt in iterate_attempts(f"request {transaction.request_id!r}"):
            if self.is_cancelled:
                raise CancelledError
            send = (self.send_unary(node, transaction, timeout) if generator.random() < 0.3
                    else self.send_batch(node, [transaction], timeout)[0])
            answer = send.final
            if answer.outcome not in (api.ABORTED, api.UNKNOWN):
                break
            if stops_at_abort and attempt == 0 and answer.outcome == api.ABORTED:
                break
            if send.status == "DEADLINE_EXCEEDED":
                timeout = min(max(1.5, timeout * 1.5), 60)
            transaction.age = answer.age or transaction.age
            time.sleep(answer.retry_after_ms / 1000 + generator.uniform(0, min(0.02 * (attempt + 1), 0.4)))
            node = generator.choice([other for other in self.nodes if other != node])
        return answer

    def execute_all(self, transactions: list[Message], generator: random.Random,
                    timeout: float = 60) -> list[Message]:
        """Like execute for each of `transactions`, but the first sends share batches."""
        answers = []
        for offset in range(0, len(transactions), MAX_BATCH_SIZE):
            batch = transactions[offset : offset + MAX_BATCH_SIZE]
            for send in self.send_batch(generator.choice(self.nodes), batch, timeout):
                is_settled = send.final.outcome not in (api.ABORTED, api.UNKNOWN)
                answers.append(send.final if is_settled else self.execute(send.transaction, generator))
        return answers

    def _record_send(self, node: str, transaction: Message, is_unary: bool) -> Send:
        copy = api.Transaction()
        copy.CopyFrom(transaction)
        copy.tag = next(self._tags)
        send = Send(node, copy, time.monotonic(), is_unary)
        self.history.sends.append(send)
        return send
