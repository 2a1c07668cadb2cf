"""The surplus of an overload that waits for a node's stream."""

import asyncio

from fake_node import FakeNode

from tideline import Aborted, AsyncClient, Cause, ClientOptions, Transaction, _budget
from tideline._dispatcher import Dispatcher
from tideline._stream import Stream
from tideline.v1 import tideline_pb2 as proto

WRITE = Transaction().add("alice", "balance", 1)
REFUSAL = dict(outcome=proto.ABORTED, abort_reason=proto.OVERLOADED, cause=proto.CAUSE_WORKER_QUEUE)


def test_overload_ends_requests_that_wait_for_the_stream(monkeypatch) -> None:
    # The first growth of the backlog is an overload.
    for name in ("_MAX_GROWTH_COUNT", "_LONG_WAIT", "_MAX_OVERLOAD_QUEUE_DELAY"):
        monkeypatch.setattr(_budget, name, 0)
    monkeypatch.setattr(_budget, "_OVERLOAD_HOLD_TIME", 600)

    async def run_overload(node: FakeNode) -> None:
        async with AsyncClient(node.address, ClientOptions(timeout=600, failover_timeout=600)) as client:
            calls = [asyncio.create_task(client.execute(WRITE)) for _ in range(3)]
            while len(node.sends) < len(calls):
                await asyncio.sleep(0.01)
            monkeypatch.setattr(Stream, "is_writable", lambda stream: False)
            queued_calls = [asyncio.create_task(client.execute(WRITE)) for _ in range(300)]
            await asyncio.sleep(0)
            answers = [REFUSAL, dict(outcome=proto.COMMITTED), REFUSAL]
            tagged_answers = [dict(tag=send.tag, **answer) for send, answer in zip(node.sends, answers)]
            batch = proto.AnswerBatch(answers=tagged_answers)
            client._dispatcher.handle_answers(client._dispatcher._endpoints.current, batch)
            for result in await asyncio.wait_for(asyncio.gather(*queued_calls), 10):
                assert isinstance(result, Aborted) and result.cause is Cause.WORKER_QUEUE

    with FakeNode([]) as node:
        asyncio.run(run_overload(node))


def test_refusals_of_one_batch_share_a_scan_of_the_queue(monkeypatch) -> None:
    scans = []
    monkeypatch.setattr(Dispatcher, "_end_late_queued_requests", lambda *arguments: scans.append(arguments))

    async def refuse_requests(node: FakeNode) -> None:
        async with AsyncClient(node.address, ClientOptions(timeout=600, failover_timeout=600)) as client:
            calls = [asyncio.create_task(client.execute(WRITE)) for _ in range(100)]
            while len(node.sends) < len(calls):
                await asyncio.sleep(0.01)
            batch = proto.AnswerBatch(answers=[dict(tag=send.tag, **REFUSAL) for send in node.sends])
            client._dispatcher.handle_answers(client._dispatcher._endpoints.current, batch)
            while not scans:
                await asyncio.sleep(0.01)
            assert len(scans) == 1

    with FakeNode([]) as node:
        asyncio.run(refuse_requests(node))
