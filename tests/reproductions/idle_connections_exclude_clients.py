"""Connections that never start a handshake keep all other clients from a node.

Input:    a node with a limit of 512 open files. A peer without a certificate keeps as many silent connections
          as the node accepts, and replaces each that the node closes. With --control it keeps half as many.
Expected: a new client of that node commits a write.
Got:      the node closes the client's connections at once, for as long as the silent ones are replaced.
"""

import contextlib
import select
import socket
import threading
import time

from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed, Transaction

NODE = "virginia-1"


def keep_connections(address, connection_count, stop_event):
    connections = []
    while not stop_event.is_set():
        while len(connections) < connection_count:
            connections.append(socket.create_connection(address))
        for connection in select.select(connections, [], [], 0.1)[0]:
            with contextlib.suppress(ConnectionError):
                if connection.recv(4096):
                    continue
            connections.remove(connection)
            connection.close()


with Cluster(max_open_files=(512, 512), shards=5) as cluster:
    limit = int(cluster.get_metrics(NODE)["client_connection_limit"])
    host, port = cluster.get_endpoints(NODE)[0].rsplit(":", 1)
    stop_event = threading.Event()
    arguments = ((host, int(port)), limit // 2 if IS_CONTROL else limit + 4, stop_event)
    thread = threading.Thread(target=keep_connections, args=arguments)
    thread.start()
    time.sleep(1)
    client = cluster.create_client(cluster.get_endpoints(NODE))
    result = client.execute(Transaction().put("virginia/alice", "balance", 1), timeout=25)
    stop_event.set()
    thread.join()
exit_with_verdict(not isinstance(result, Committed), f"with a limit of {limit}: {describe_result(result)}")
