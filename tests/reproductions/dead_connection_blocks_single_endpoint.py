"""One request without `allow_resend`, or of 64 KiB, keeps a client with one endpoint on a dead connection.

Input:    a client has one endpoint, as behind a load balancer. Its connection stops forwarding, while new
          connections work. The client submits one small write without `allow_resend` (with --large, a put of
          64 KiB), and then an ordinary deposit with a timeout of 20 s. With --control the first write is an
          ordinary one.
Expected: "only those requests stay on the first [connection], and all others fail over as usual"
          (docs/clients.md): the deposit commits on a new connection, as in the control.
Got:      it is Unknown after its timeout, although the second connection confirms probes throughout.
"""

import contextlib
import socket
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed, Transaction


class Proxy:
    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.target, self.generation = (host, int(port)), 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            sockets = self.listener.accept()[0], socket.create_connection(self.target)
            for pair in (sockets, sockets[::-1]):
                threading.Thread(target=self.copy_bytes, args=(*pair, self.generation), daemon=True).start()

    def copy_bytes(self, source, destination, generation):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if generation == self.generation:
                    destination.sendall(data)


with Cluster(shards=5, memory="256MiB") as cluster:
    proxy = Proxy(cluster.get_endpoints("virginia-1")[0])
    client = cluster.create_client([proxy.address])
    deposit = Transaction().add("virginia/alice", "balance", 1)
    client.execute(deposit).require_commit()
    proxy.generation += 1
    is_large = "--large" in sys.argv
    document = Transaction().put("virginia/bob", "document", bytes(65536 if is_large else 1))
    client.submit(document, allow_resend=IS_CONTROL or is_large, timeout=60)
    start_time = time.monotonic()
    result = client.execute(deposit, timeout=20)
    seconds = time.monotonic() - start_time
exit_with_verdict(
    not isinstance(result, Committed), f"the deposit is {describe_result(result)} after {seconds:.1f} s"
)
