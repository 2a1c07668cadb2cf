"""Tells a failure of the network in the body of an interactive transaction from a decision of that body."""

import errno
import socket

_TRANSIENT_TYPES = (ConnectionError, TimeoutError, socket.gaierror)
_TRANSIENT_ERRNOS = (errno.ENETDOWN, errno.ENETUNREACH, errno.EHOSTUNREACH)


def is_transient_error(error: BaseException | None, outer_error: BaseException | None) -> bool:
    """Return whether a failure of the network is in the chain of `error`, as a traceback prints it.

    `outer_error` is the exception that the caller of the body was handling. The chain ends before it.
    """
    visited_ids = {id(outer_error)}
    while error is not None and id(error) not in visited_ids:
        if isinstance(error, _TRANSIENT_TYPES):
            return True
        if isinstance(error, OSError) and error.errno in _TRANSIENT_ERRNOS:
            return True
        # If any task has declined the request, that decision stands.
        if isinstance(error, BaseExceptionGroup):
            if all(is_transient_error(member, outer_error) for member in error.exceptions):
                return True
        visited_ids.add(id(error))
        error = error.__cause__ if error.__suppress_context__ else error.__context__
    return False
