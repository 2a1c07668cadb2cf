# Suspected bugs of the clients

Earlier reviews and testers (models) left these leads without a reproduction.

| Lead | Verdict |
|---|---|
| A Python process with 150 clients spun after its cluster had stopped | Fixed; see below. |
| A slow download loops | Fixed earlier, with [bug 47](47-slow-transfer-fails-over.md). `UploadAndDownloadCompleteWithSeveralEndpoints` and its Python equivalent pass. |
| K29: Python's `close` blocks | Reproduced, and open as a limit that docs/clients.md states. With 28 MiB of writes to a paused node, `close` took 9.4 s. grpcio cannot cancel a write that TCP holds, and an operation that outlives its event loop logs errors and breaks a later `fork`. The requests end before that wait. |
| K29: blocking stubs with TLS reconnect late | Not tried again. It is grpcio's backoff, no code of this project takes part, and docs/api.md names `wait_for_ready`. |
| K18: a scan stops silently at 1,000 rows between versions | Confirmed by reading, and no node can change it. The libraries of `496d624` send `limit = 1000` as their default, which a node cannot tell from a caller's limit, and its nodes take 0 for 1,000. The changelog has the upgrade step. |
| K18: `scan --paged` shows part of a write | By design, and listed in the README's limits. `export` reads one snapshot. |
| K19: Node's `@grpc/proto-loader` decodes a string key as base64, and drops a misspelt field | Not run. Both happen in that library before the request is encoded, so the node gets a valid request for another key. docs/api.md now warns of both. |
| An id conflict names a partition that does not store the id | Fixed as [bug 106](106-conflict-names-wrong-partition.md). |
| Claims remain after a commit on three or more shards | Reproduced, and fixed as [bug 109](109-claims-outlast-wide-commit.md). |
| `Gateway::start_id_copy` starts another `send_timeout` | Reproduced, and fixed as [bug 107](107-second-send-timeout.md). |
| `transact` without `allow_resend` reports another reason than the stored one | Fixed with [bug 81](81-stored-rejection-differs.md), whose test covers it. |
| The `.proto` describes reverse paging wrongly | Corrected: it lacked that an empty last item ends the range. |

## 150 idle clients stalled their process

**How it showed.** 150 blocking clients with five endpoints each used 0.16 cores. After `cluster down`, the main thread made no visible progress until the
script was ended, at 100 s.

**Cause.** Each client reconnected to each endpoint every 100 ms for ever, also without requests. grpcio wakes every event loop of the process for each
event, so the work grows with the square of the number of clients.

**Fix.** A client opens connections only while it has a request, and for `failover_timeout` after the start of the last one. The same script then used 0.13 to 0.16 cores, and
closed all clients in 0.1 s.

Rejected: one event loop for all clients. A callback of one could then block the others.

**Test.** `tests/python/test_idle_client.py`.

**Cost.** The first request after an idle outage waits for its connection. 150 clients that all have requests during an outage still reconnect at that
rate until those end; the manual asks for one client per process. The C++ library has no shared wakeup, and is unchanged.
