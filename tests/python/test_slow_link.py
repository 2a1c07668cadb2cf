"""Transfers that take longer than the failover timeout. Without a second connection they never complete."""

import pytest
from fake_node import UNKNOWN, FakeNode, Mode

from tideline import Client, ClientOptions, Transaction

OPTIONS = ClientOptions(timeout=60, failover_timeout=0.3)
UPLOAD = Transaction().put("alice", "document", bytes(1 << 20))
DOWNLOAD = Transaction().get("alice", "document")


@pytest.mark.parametrize("transaction", [UPLOAD, DOWNLOAD], ids=["upload", "download"])
def test_transfer_completes_with_several_endpoints(transaction):
    with FakeNode() as first, FakeNode() as second:
        first.transfer_delay = second.transfer_delay = 1.5
        with Client([first.address, second.address], OPTIONS) as client:
            client.execute(transaction).require_commit()


def test_upload_completes_if_connections_open_slowly():
    with FakeNode() as first, FakeNode([UNKNOWN]) as second:
        first.transfer_delay, first.setup_delay = 3, 0.5
        with Client([first.address, second.address], OPTIONS) as client:
            client.execute(UPLOAD).require_commit()


def test_connections_of_probes_are_closed():
    with FakeNode() as first, FakeNode() as second:
        first.mode = Mode.SILENT
        with Client([first.address, second.address], OPTIONS) as client:
            client.execute(Transaction().add("alice", "balance", 1)).require_commit()
            first.mode = Mode.SERVING
            # An idle client would not return to the first node.
            for _ in range(600):
                client.execute(Transaction().add("alice", "balance", 1)).require_commit()
                if second.has_stream_ended.wait(0.1):
                    break
            assert second.has_stream_ended.is_set()


def test_connections_of_probes_are_closed_while_the_client_is_idle():
    with FakeNode() as first, FakeNode() as second:
        first.mode = second.mode = Mode.CUT_OFF
        with Client([first.address, second.address], OPTIONS) as client:
            while second.batch_count == 0:
                client.execute(Transaction().get("alice", "balance"), timeout=2)
            assert second.has_stream_ended.wait(30)


def test_transfer_outlasts_limit_on_silence():
    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        node.transfer_delay = 4
        client.execute(UPLOAD).require_commit()


def test_upload_leaves_silent_node():
    with FakeNode() as first, FakeNode() as second:
        first.mode = Mode.SILENT
        with Client([first.address, second.address], OPTIONS) as client:
            client.execute(UPLOAD).require_commit()


def test_upload_on_dead_connection_does_not_block_failover():
    with FakeNode() as first, FakeNode() as second:
        first.mode, second.mode = Mode.DROPPING_AFTER_SEND, Mode.SILENT
        with Client([first.address, second.address], OPTIONS) as client:
            upload = client.submit(UPLOAD, timeout=120)
            assert first.has_dropped_send.wait(60)
            second.mode = Mode.SERVING
            client.execute(Transaction().add("alice", "balance", 1)).require_commit()
            # The end of its connection releases the upload.
            first.stop_server()
            upload.result().require_commit()


def test_upload_on_dead_connection_does_not_block_the_only_endpoint():
    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        node.mode = Mode.DROPPING_AFTER_SEND
        upload = client.submit(UPLOAD, timeout=600)
        assert node.has_dropped_send.wait(60)
        client.execute(Transaction().add("alice", "balance", 1)).require_commit()
        client.execute(UPLOAD).require_commit()
        assert not upload.done()
