"""Runs the wallet example of a library in clients/."""

import subprocess
import threading
import time

from driver import TIMEOUT_SECONDS


class WalletRun:
    """The program makes payments within the `with` block. Its audit must pass at the end."""

    def __init__(self, command, environment, rate, concurrency, endpoints):
        arguments = [*command, str(rate), str(concurrency), *endpoints]
        self.process = subprocess.Popen(
            arguments, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        # Pairs of a time and the number of payments that were confirmed by then.
        self.progress = [(time.monotonic(), 0)]
        self._other_lines = []
        self._reader = threading.Thread(target=self._read_output, daemon=True)
        self._reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *exception_details):
        try:
            self.process.stdin.close()
            assert self.process.wait(TIMEOUT_SECONDS) == 0
        finally:
            self.process.kill()
        self._reader.join()
        assert self._other_lines == ["each payment applied once\n"]

    def get_confirmed_count(self):
        assert self.process.poll() is None, "the wallet has exited"
        return self.progress[-1][1]

    def _read_output(self):
        for line in self.process.stdout:
            if line.startswith("confirmed "):
                self.progress.append((time.monotonic(), int(line.split()[1])))
            else:
                self._other_lines.append(line)
