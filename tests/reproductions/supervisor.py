"""Runs a command with a hard timeout, and then kills every process that it has left, daemons included.

Usage: supervisor.py TIMEOUT_SECONDS COMMAND...
The command's TMPDIR is a new directory, which is removed at the end. The exit status is that of the command,
or TIMEOUT_STATUS.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

TIMEOUT_STATUS = 124
PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


def list_children() -> list[int]:
    children = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if int((path / "stat").read_bytes().rsplit(b")", 1)[1].split()[1]) == os.getpid():
                children.append(int(path.name))
    return children


def kill_descendants() -> None:
    """The orphans of each killed child become children of this subreaper, so the loop reaches them all."""
    while children := list_children():
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        for pid in children:
            os.waitpid(pid, 0)


def run_command(command: list[str], timeout_seconds: float) -> int:
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    with tempfile.TemporaryDirectory(prefix="tideline-") as directory:
        try:
            return subprocess.call(command, env=os.environ | {"TMPDIR": directory}, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            return TIMEOUT_STATUS
        finally:
            signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
            kill_descendants()


if __name__ == "__main__":
    sys.exit(run_command(sys.argv[2:], float(sys.argv[1])))
