"""Clients that do not read their answers take a node far beyond its memory budget.

Input:    150 streams to a node with a memory budget of 256 MiB. Each sends batches of 2,000 gets of one value
          of 4,000 bytes and reads no answer, as after a pause of the client processes. With --control there
          are 4.
Expected: the node keeps to its budget under "clients that do not read"; unread answers have a limit of 22
          MiB.
Got:      368 to 407 MiB resident. Results of up to 4 KiB are never dropped, and a node that is short of
          buffers stops pausing its streams, so answers accumulate at full speed until the calls are cancelled
          after 1 s.
"""

import os
import queue
import time

import grpc

from harness import IS_CONTROL, Cluster, SetupError, exit_with_verdict
from stress_grpc import CHANNEL_OPTIONS, MemoryGuard, Operation, make_execute_method, open_channel, pb

BUDGET_MIB = 256
STREAM_COUNT = 4 if IS_CONTROL else 150
KEY = {"partition": b"virginia/alice", "item": b"profile"}

with Cluster(memory=f"{BUDGET_MIB}MiB", workers=2) as cluster, MemoryGuard(cluster) as guard:
    put = Operation(kind=Operation.PUT, bytes_value=os.urandom(4000), **KEY)
    execute = make_execute_method(open_channel(cluster))
    if execute(pb.Transaction(request_id=b"1", operations=[put]), timeout=30).outcome != pb.COMMITTED:
        raise SetupError("the put did not commit")
    get = pb.Transaction(operations=[Operation(kind=Operation.GET, **KEY)])
    batch = pb.ExecuteBatch(transactions=[get] * 2000).SerializeToString()
    streams = []
    for _ in range(STREAM_COUNT):
        channel = grpc.insecure_channel(
            cluster.get_endpoints("virginia-1")[0], options=CHANNEL_OPTIONS + [("grpc.http2.bdp_probe", 0)]
        )
        batches = queue.Queue()
        call = channel.stream_stream("/tideline.v1.Tideline/ExecuteStream")(
            iter(batches.get, None), timeout=60
        )
        streams.append((channel, batches, call))
    time.sleep(1)
    for _, batches, _ in streams:
        for _ in range(5):
            batches.put(batch)
    time.sleep(10)
    for _, batches, call in streams:
        batches.put(None)
        call.cancel()
peak_mib = guard.peaks_mib["virginia-1"]
exit_with_verdict(
    peak_mib > BUDGET_MIB,
    f"{STREAM_COUNT} streams took the node to {peak_mib} MiB; its budget is {BUDGET_MIB} MiB",
)
