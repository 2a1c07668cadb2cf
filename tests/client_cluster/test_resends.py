"""A node repeats the aborted attempts of a client that never resends."""

import itertools
import threading
from collections import defaultdict

import grpc

from tideline import Transaction
from tideline.v1 import tideline_pb2 as proto

KEY = {"partition": b"frankfurt/resends", "item": b"count"}


def generate_batches(stop_event):
    for tag in itertools.count(1):
        if stop_event.wait(0.002):
            return
        batch = proto.ExecuteBatch()
        # Sends with an even tag have one attempt.
        send = batch.transactions.add(request_id=b"%d" % tag, tag=tag, resend_timeout_ms=tag % 2 * 120_000)
        send.operations.add(kind=proto.Operation.ADD, amount=1, **KEY)
        yield batch.SerializeToString()


def test_node_revokes_and_repeats_a_rolled_back_attempt(cluster, client):
    stop_event = threading.Event()
    answers = defaultdict(list)
    with grpc.insecure_channel(cluster.endpoints[2], [("grpc.enable_http_proxy", 0)]) as channel:
        start_call = channel.stream_stream(
            "/tideline.v1.Tideline/ExecuteStream", response_deserializer=proto.AnswerBatch.FromString
        )
        call = start_call(generate_batches(stop_event), timeout=300)
        first_batch = next(call)
        cluster.run_command("cluster", "fault", "isolate", "frankfurt")
        stop_event.set()
        # This commits once another site leads the shard.
        client.execute(Transaction().add(*KEY.values(), 0)).require_commit()
        cluster.run_command("cluster", "fault", "heal")
        for batch in (first_batch, *call):
            for answer in batch.answers:
                answers[answer.tag].append((answer.provisional, answer.outcome))

    rollback = [(True, proto.COMMITTED), (True, proto.ABORTED)]
    repeated_tags = [tag for tag in answers if answers[tag][:2] == rollback]
    assert any(answers[tag][-1] == (False, proto.COMMITTED) for tag in repeated_tags)
    assert all(tag % 2 == 1 for tag in repeated_tags)
    aborted_tags = [tag for tag in answers if answers[tag] == [rollback[0], (False, proto.ABORTED)]]
    assert aborted_tags and all(tag % 2 == 0 for tag in aborted_tags)
    outcomes = [outcome for send in answers.values() for provisional, outcome in send if not provisional]
    assert len(outcomes) == len(answers)
    count = client.execute(Transaction().get(*KEY.values())).require_commit().values[0]
    assert 0 <= count - outcomes.count(proto.COMMITTED) <= outcomes.count(proto.UNKNOWN)
