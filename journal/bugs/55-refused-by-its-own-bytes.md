# Bug 55: valid transactions were refused for ever because of their own bytes

**Found by** independent testers (models) of the commit protocol and of overload.

**How it showed.** On an idle cluster, every send of these was `ABORTED` as overloaded: a transaction of 8 MiB whose origin decides, appends
to large values on several shards of one node, and a read of far more than 8 MiB over many shards, which should be rejected.

**Cause.** Admission counted the earlier parts of a transaction against its later ones. On a shard, those were the open attempt and the
votes. On a node, a fixed margin stood for them, and assumed 8 MiB of effects and of results in all. But each shard may produce 16 MiB of
appended values and 8 MiB of results.

**Fix.**

- A decider subtracts the bytes of the attempt from its backlog, and does not admit its own origin's piece a second time.
- A node remembers the send whose large piece it admitted last (`LargeSend`). That send's other pieces need no capacity in the pools.
  While they keep a pool full, no other send can take its place, so at most one exceeds the margin.
- Rejections bound that one. Its results on the node are summed and tested against their limit of 8 MiB. Its appended values are tested
  against a part of the memory for work in flight, which [bug 58](58-memory-budget-exceeded.md) derives. This limit is new: 13 shards times 16 MiB cannot fit a budget of 256 MiB, and such a
  request was refused for ever before.

A larger margin was rejected, because all concurrent transactions together would use it.

**Tests:** `tests/scenarios/own_backlog_test.cc`. **Cost:** a mutex for each piece with more than 4 KiB of effects or results.
