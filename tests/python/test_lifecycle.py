"""Calls end and programs exit, whatever callbacks, signals, forks and the shutdown order do."""

import asyncio
import concurrent.futures
import math
import subprocess
import sys
import textwrap

import pytest
from fake_node import COMMITTED, PROVISIONAL, FakeNode

from tideline import AsyncClient, Client, ClientOptions, Transaction

WRITE = Transaction().add("alice", "balance", 1)
OPTIONS = ClientOptions(timeout=60, max_pending_requests=1)
PROGRAM_START = """
import asyncio, multiprocessing, os, signal, sys
from tideline import AsyncClient, Client, Transaction
ADDRESS, WRITE = sys.argv[1], Transaction().add("alice", "balance", 1)

def print_commit(client):
    print(type(client.execute(WRITE, timeout=60)).__name__, flush=True)

def run_worker():
    try:
        with Client(ADDRESS) as worker_client:
            print_commit(worker_client)
    except RuntimeError as error:
        print(str(error).split(",")[0], flush=True)
"""


@pytest.fixture
def node():
    with FakeNode([PROVISIONAL, COMMITTED]) as node:
        yield node


def run_program(node, source):
    """Return the exit status and the lines of output."""
    command = [sys.executable, "-B", "-c", PROGRAM_START + textwrap.dedent(source), node.address]
    process = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=120)
    return process.returncode, process.stdout.splitlines()


def test_cancelled_call_that_waits_for_capacity_is_sent(node):
    async def cancel_calls():
        async with AsyncClient(node.address, OPTIONS) as client:
            tasks = [asyncio.create_task(client.execute(WRITE)) for _ in range(5)]
            await asyncio.sleep(0)
            for task in tasks:
                task.cancel()
            # Waiters are admitted in order.
            (await client.execute(WRITE)).require_commit()

    asyncio.run(cancel_calls())
    assert len({send.request_id for send in node.sends}) == 6


def test_closed_async_client_raises_instead_of_feeding_a_retry_loop(node):
    async def execute_after_close():
        client = AsyncClient(node.address)
        await client.close()
        await client.execute(WRITE, request_id="id")

    with pytest.raises(RuntimeError, match="closed"):
        asyncio.run(execute_after_close())


def test_async_client_refuses_second_event_loop(node):
    source = """
        client = AsyncClient(ADDRESS)
        asyncio.run(client.execute(WRITE))
        try:
            asyncio.run(client.execute(WRITE))
        except RuntimeError as error:
            print(error)
        asyncio.run(client.close())
    """
    assert run_program(node, source) == (0, ["an AsyncClient belongs to the event loop that first used it"])


def test_infinite_timeout_waits_for_capacity(node):
    with Client(node.address, OPTIONS) as client:
        futures = [client.submit(WRITE, timeout=math.inf) for _ in range(20)]
        assert all(future.result() for future in futures)


def test_exception_in_wait_for_capacity_loses_none(monkeypatch):
    def raise_interrupt(*arguments):
        raise KeyboardInterrupt

    with FakeNode() as node, Client(node.address, OPTIONS) as client:
        node.stop_server()
        first_future = client.submit(WRITE)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(concurrent.futures, "wait", raise_interrupt)
            client.submit(WRITE)
        node.start_server()
        first_future.result().require_commit()
        client.execute(WRITE).require_commit()


def test_exit_in_callback_affects_no_other_callback_or_request(node):
    source = """
        with Client(ADDRESS) as client:
            future = client.submit(WRITE, on_provisional=lambda result: sys.exit(1))
            future.result()
            def add_callbacks(result):
                second_future = client.submit(WRITE)
                second_future.add_done_callback(lambda future: sys.exit(1))
                second_future.add_done_callback(lambda future: is_done.set())
            is_done = multiprocessing.Event()
            client.submit(WRITE, on_provisional=add_callbacks)
            is_done.wait()
            print_commit(client)
    """
    assert run_program(node, source) == (0, ["Committed"])


def test_exit_in_callback_of_async_client_ends_program(node):
    source = """
        async def main():
            async with AsyncClient(ADDRESS) as client:
                await client.execute(WRITE, on_provisional=lambda result: sys.exit(7))
        asyncio.run(main())
    """
    assert run_program(node, source) == (7, [])


def test_close_and_call_while_interpreter_exits(node):
    source = """
        def iterate_commits():
            with Client(ADDRESS) as client:
                try:
                    yield print_commit(client)
                finally:
                    client.execute(WRITE)
        generator = iterate_commits()
        next(generator)
    """
    assert run_program(node, source) == (0, ["Committed"])


def test_signal_handler_closes_client(node):
    source = """
        client = Client(ADDRESS)
        print_commit(client)
        signal.signal(signal.SIGALRM, lambda *arguments: client.close())
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        futures = []
        try:
            while True:
                futures.append(client.submit(WRITE))
        except RuntimeError as error:
            print(error, len([future.result() for future in futures]) == len(futures))
    """
    assert run_program(node, source) == (0, ["Committed", "the client is closed True"])


def test_forked_worker_creates_client_after_parent_closed_its_own(node):
    source = """
        with Client(ADDRESS) as client:
            print_commit(client)
        worker = multiprocessing.get_context("fork").Process(target=run_worker)
        worker.start()
        worker.join()
        run_worker()
    """
    assert run_program(node, source) == (0, ["Committed"] * 3)


def test_worker_forked_right_after_async_close_creates_client(node):
    source = """
        async def fork_after_close():
            async with AsyncClient(ADDRESS) as client:
                (await client.execute(WRITE, timeout=60)).require_commit()
            worker = multiprocessing.get_context("fork").Process(target=run_worker)
            worker.start()
            worker.join()

        asyncio.run(fork_after_close())
    """
    assert run_program(node, source) == (0, ["Committed"])


def test_closed_client_leaves_no_epoll_instance_for_forked_workers_to_share(node):
    source = """
        with Client(ADDRESS) as client:
            print_commit(client)
        if os.fork() == 0:
            paths = [entry.path for entry in os.scandir("/proc/self/fd")]
            print([path for path in paths if os.path.lexists(path) and "eventpoll" in os.readlink(path)])
            sys.exit(0)
        os.wait()
        print(os.environ.get("GRPC_POLL_STRATEGY"))
    """
    assert run_program(node, source) == (0, ["Committed", "[]", "None"])


def test_fork_with_open_client_is_refused_in_child_and_spares_parent(node):
    source = """
        with Client(ADDRESS) as client:
            print_commit(client)
            if os.fork() == 0:
                run_worker()
                sys.exit(0)
            print(os.wait()[1], flush=True)
            print_commit(client)
    """
    refusal = "this process was forked while a client was open"
    assert run_program(node, source) == (0, ["Committed", refusal, "0", "Committed"])
