# 371: a stream with buffered messages starves a front end's other connections

**Found** in `bench payments --fault overload` on 32 cores, which revoked 16,000 to 65,000 provisional answers in most runs, without any fault.

**Cause.** The guess was that overloaded workers missed heartbeats. But no run had an election or a handover. A trace of the clients showed failovers: a node had sent nothing for 500 ms, and had not accepted a second connection.

gRPC polls the sockets only while the completion queue is empty. A read of a stream with buffered messages completes at once, and the stream then starts its next. So a saturated thread served those streams until their buffers were empty, and saw no other socket.

**Fix.** While a thread has unhandled events, its streams start no read in every second interval of 10 ms. The first complete poll ends that.

**Evidence.** Three clients sent invalid transactions as fast as one front-end thread took them, and a fourth made 50 deposits a second. On a busy machine, the deposits' p99 was 1,045 and 492 ms before, and 67 and 83 ms after.
The thread handled 956,000 and 1,030,000 of those transactions, against 1,049,000 in the run between them.

**Test.** `tests/client_cluster/test_front_end_fairness.py` writes 600,000 empty batches to a real node at once, and counts the round trips of another connection until the last is answered.
They were 411 to 1,116 with the fix, and 1 or 2 on 0.3.0; it requires 25, and fails if only the deferral is removed. In one process, the test's own clients would poll the server's sockets.

**What remains.** The benchmark on 32 cores was not repeated with the fix, so it is likely but not shown that this starvation caused its failovers.
