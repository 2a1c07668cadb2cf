# The node repeats aborted sends

**Problem.** Every client had to copy `age` and implement a randomized exponential backoff. One that forgot the first starved under contention, and one that forgot the second
made an overload worse. Three more libraries were about to repeat both.

**Decision.** `Transaction.resend_timeout_ms` lets the front end keep a copy of the request and start it again, with the age of the aborted attempt and the backoff that the libraries had.

- It repeats only conflicts, rollbacks and changes of leader. An overload is returned at once, because a waiting send keeps its slot in the stream's window, and one overloaded shard would block the others.
  `no_leader`, `vote_timeout` and the snapshot causes are returned because another node may do better.
- It never repeats an unknown outcome, so a final `ABORTED` still means that no attempt had an effect.
- Each repeated attempt is reported as a provisional `ABORTED`. That revokes a provisional answer, and keeps the libraries' counts, their callbacks and the benchmark's abort figures complete.
- The backoff for the remaining aborts is in `retry_after_ms`. The node does not know how often a request was refused, so it uses the rate of its refusals: beyond 20,000 a second on one thread, the hint grows by up to 200 ms.
  That ends near the libraries' former maximum.

| Rejected | Why |
|---|---|
| Resending until the gRPC deadline by default | A stream has no deadline per send. The last attempt would also often be in flight at the deadline, which turns an abort into an unknown outcome. |
| Returning every abort that follows a provisional answer | Those are most cross-shard conflicts, which are the ones that need the age. |
| Resending in the gateway | It does not know whether the call still lasts, and does not account for request bytes. |
| A constant hint with jitter | A bulk loader with 250,000 refused requests would resend about three times as often as before. This is computed, not measured. |

**Cost.** One allocation and copy per send, whose CPU time is not measured. A request over 4 KiB counts twice against the pool of large requests.

**What the libraries lost** is only the backoff on top of the hint. They keep one for lost sends and for conflicts of `transact`. They also still copy `age`, which is one line, and which nodes of earlier releases need.
