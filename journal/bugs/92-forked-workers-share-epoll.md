# Bug 92: forked Python workers took each other's network events

**Found by** a repeated run of the reproduction of [bug 46](46-python-hangs.md), which once exceeded its 12 s.

**Symptom.** A process closed its client and forked two workers. In 44 of 240 runs a worker stalled for 5 to 15 s, in `close` where it was observed. With one worker, none of 48 did.

**Cause.** grpcio 1.51 keeps its epoll instance after its shutdown, so all children share it. One child then consumes another's wakeup, or gets an event whose pointer is into another's heap.

**Fix.** The first channel of the library is created with `GRPC_POLL_STRATEGY=poll`, unless the variable is set. It is removed again, so that programs that the process starts keep their default.

| Rejected | Why |
|---|---|
| Waiting for gRPC's threads to end before the fork | 11 of 48 runs still stalled. |
| Refusing a client in every child of a process that has had one | It breaks servers that load their application before they fork, which the manual permits. |

**Test.** `test_closed_client_leaves_no_epoll_instance_for_forked_workers_to_share` fails without the fix.

**Cost.** Other users of grpcio in that process poll too, which is slower with thousands of connections. If one of them is first, the library cannot choose.
