# A node exceeds a budget of 256 MiB (open)

## Who found it, and how it showed

`SustainedLoadMemoryTest.WritesAndReads` once peaked at 265 MiB (`memory-budget.md`). An independent tester (a model) ran the same load for 30 s and more, and reached
259 MiB. It also found three other loads that exceed the budget; `tests/reproductions` has all four.

## Cause

A temporary patch recorded the stack of every block of 256 KiB or more. At the highest of five peaks, with 231 MiB resident, 163 MiB were such blocks and 24 MiB were the program's
files. No owner had more than 15 MiB. About twenty stages each held one or two copies of a transaction or a result of 8 MiB: the request buffer, the fair queue, the
piece, the open attempt, the prepare's packet, the effects, the write set, the write buffer, the loaded values, the result, its report, the gateway's copy, the answer and the gRPC message.
Each pool admits one largest item, and the copies outside the pools are bounded only by chance.

## What was tried

`MemoryPool::allows_item` also refused items over 2 MiB while the heap of large blocks held 72 MiB or more. Eight alternations, at a load average of 75 to 114 on 32 cores:

| | Highest node, MiB | Reads that committed |
|---|---|---|
| Without that limit | 207 to 236 | 19 to 40 |
| With it | 196 to 210 | 3 to 20 |

It was not kept. Work that is already admitted makes most of the copies, so the peak fell by only about 17 MiB, and large reads starved. By reasoning, a transaction whose own loaded values
exceed the limit would also be refused at every resend.

A bound needs one reservation at admission that covers all later copies of a transaction, or reference-counted buffers instead of the copies. Neither was built. The test keeps its
load and its limit, so it can still fail, most likely on a quiet machine.
