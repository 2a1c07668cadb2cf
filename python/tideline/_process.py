"""Whether this process can use grpcio.

While any channel or call exists, grpcio has a poller thread and descriptors for the whole process. A forked
child has the descriptors but not the thread. Its calls would hang, and its events would crash the parent.
"""

import contextlib
import gc
import os
import sys
import threading
import weakref
from collections.abc import Iterator

_POLL_VARIABLE = "GRPC_POLL_STRATEGY"

_grpc_objects: weakref.WeakSet[object] = weakref.WeakSet()
_has_grpc_garbage = False
_had_grpc_objects = False
_is_grpc_inherited = False
_is_poller_selected = False
_poller_lock = threading.RLock()


@contextlib.contextmanager
def select_poller() -> Iterator[None]:
    """Enclose the creation of a channel. The first one of a process fixes grpcio's way to wait for events.

    Its default is an epoll instance that it never closes. Forked workers would take each other's events.
    """
    global _is_poller_selected
    with _poller_lock:
        sets_variable = not _is_poller_selected and _POLL_VARIABLE not in os.environ
        _is_poller_selected = True
        if sets_variable:
            os.environ[_POLL_VARIABLE] = "poll"
        try:
            yield
        finally:
            if sets_variable:
                del os.environ[_POLL_VARIABLE]


def record_grpc_object(grpc_object: object) -> None:
    _grpc_objects.add(grpc_object)


def record_client_close() -> None:
    global _has_grpc_garbage
    _has_grpc_garbage = True


def is_grpc_usable() -> bool:
    return not _is_grpc_inherited and not sys.is_finalizing()


def check_grpc_usable() -> None:
    if _is_grpc_inherited:
        raise RuntimeError(
            "this process was forked while a client was open, which grpcio does not support; close all "
            "clients before a fork, or use the start method spawn or forkserver"
        )
    if sys.is_finalizing():
        raise RuntimeError("the interpreter is exiting, and has stopped the threads that a client needs")


def _prepare_fork() -> None:
    global _has_grpc_garbage, _had_grpc_objects
    # The objects of a closed client have reference cycles.
    if _has_grpc_garbage and _grpc_objects:
        gc.collect()
    _has_grpc_garbage = False
    _had_grpc_objects = len(_grpc_objects) > 0


def _record_fork() -> None:
    global _is_grpc_inherited
    _is_grpc_inherited = _is_grpc_inherited or _had_grpc_objects


os.register_at_fork(before=_prepare_fork, after_in_child=_record_fork)
