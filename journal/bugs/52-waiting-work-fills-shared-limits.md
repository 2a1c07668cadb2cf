# Bug 52: work that waited for a failed shard filled the limits of healthy ones

**Found by** two independent testers (models), of the commit protocol and of overload. The third case below came from looking for the same mistake.

| How it showed | Cause | Fix |
|---|---|---|
| One scan waited for a failed shard's lock, and half of the unrelated writes of its shard were refused. | A scan's rows keep every later write of the shard in the overlay. | A piece that waits for an overdue lock or write frees its rows, and loads them again when that has ended. |
| 8,000 reads a second of a slow shard got 37% of a node's other writes refused. | All shards shared the front end's window, and slow sends stay in it longest. | A full window has a reserve of one eighth, which is divided by shard and by set of shards. |
| Writes that waited for a failed shard's lock got half of the unrelated writes refused. | Waiting pieces count as backlog, for up to `lock_timeout`. | Beyond the stall limit, a piece is aborted instead of waiting for an overdue lock or write. |

Rejected:
- Keeping only the scanned partition's writes. A busy partition would still fill the backlog.
- Dividing the whole window by shard. Every send would pay for finding its shards, and a load on one shard would get half of the window.
- Charging only a send's first shard. Transfers from a healthy shard to the slow one would then block the healthy one.

[One stream's own window](52-stream-window.md) is another mechanism.

**Tests:** `tests/scenarios/failed_shard_test.cc` and `tests/server/reserve_window_test.cc`.

**Cost.** The window can hold an eighth more. While a slow shard fills it, the others together have a sixteenth of its size or less. Beyond the stall limit, pieces that
would have outlasted a short stall are aborted, and their clients resend.
