# Connections, logs and health of a node

## Connections

With a limit of 1,024 open files, 1,100 idle connections ended a node that was writing (`cannot open record.tmp`). An idle node
survived them, but gRPC 1.51 never accepted a connection again after `EMFILE`, while `is_serving` stayed 1.

| Option | Verdict |
|---|---|
| Raise the soft limit | Kept, but it only moves the failure, and a hard limit can be low too. |
| A limit inside gRPC | This version has no such argument. |
| `grpc_server_add_channel_from_fd` | It takes no TLS credentials and bypasses the resource quota. |
| `ExternalConnectionAcceptor` | Chosen. The node accepts each socket and may set its options; gRPC does TLS and applies its quota. |

gRPC does not report when it closes a connection. A duplicate of each descriptor would show that, but would halve the limit. So the
listener records each socket's inode, and calls `fstat` on all of them once a second. Its count can be too high for a second, never too low.

At the limit a new connection is closed, because a client that waits in the backlog does not fail over. Replacing the oldest
connection without a handshake would be better against a sustained flood, but gRPC does not say which those are. The handshake timeout
of 10 s frees them instead. In the same experiment the node now keeps 512 connections, refuses 589, and goes on writing.

The exposer of prometheus-cpp gives each connection one of two threads, so two idle ones delayed a scrape by 30 s. More threads
would only raise that number. The endpoint now uses Boost.Beast on one thread, and its 33rd connection replaces the oldest.

## Logs

Workers wrote to standard error themselves, so a full pipe stopped them.

| Option | Verdict |
|---|---|
| `O_NONBLOCK` on standard error | The flag is shared with the parent process, and does nothing for a file on a stalled disk. |
| spdlog's asynchronous logger | Its `flush` does not wait, so the cause of an exit is lost, and its destructor joins a thread that may be blocked. |
| A bounded queue and one writer | Chosen. |

A queue loses the last lines of a process that aborts, such as the message of a failed gRPC assertion, so the handler of SIGABRT waits
for it. Protobuf, `std::terminate` and `TIDELINE_CHECK` each wrote to standard error directly, and each needed its own change.

## Health

An isolated node answered `SERVING` without end. The opposite error is worse: if all nodes answer `NOT_SERVING` at once, a load
balancer turns the loss of one shard, or an overload, into the loss of all.

| Rule for `NOT_SERVING` | Verdict |
|---|---|
| Some shard has no leader | One lost shard removes every node. |
| The node lacks links to a majority | It misses relays, and stalled workers behind working links. |
| A probe transaction fails | It writes to an idle cluster's logs, and tests one shard only. |
| No shard has a reachable leader that makes progress | Chosen. It uses the view by which the gateway routes. |
| Some replica is impaired | An overload impairs all nodes together. |
| Some replica is impaired, and the node leads no shard | Chosen. Every leader's node stays `SERVING`. |

The rejected options in this file were reasoned about, not built.
