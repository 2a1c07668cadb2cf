# Plain items that look like history

Stores expire an item by its bytes: a history prefix, and 16 final bytes that start with a time in microseconds. A plain `PUT` of a due date and a counter has that form, and was expired silently.
A note in the manual was the only guard.

| Option | Verdict |
|---|---|
| A stricter form: known shard, term and operation index | Makes the loss rarer, not impossible |
| A mark in each row | A key would have versions that expire and versions that do not. An expired version or tombstone would uncover an older one, tables could not be dropped whole, and every reader would need the value before it could hide a key. Released rows would still lack the mark |
| Refuse every such write | Breaks programs of the releases, also those that never set a retention |
| Refuse such writes under a history prefix | Misses the rows from before the retention |
| Scan at `retention set` | Reads 6 TB, and cannot tell the two kinds apart either |
| **Refuse them under a history prefix, and record the prefixes of the others** | Chosen. Stores are unchanged, and a shard has at most 32 short strings more |

`HistoryScope` is a part of the horizons, so checkpoints, splits, backups and restores carry it.

- A write waits until its prefix is in a sealed epoch. The first plan logged both in one epoch. But no retention record may be logged while a split is pending, and a restore could end between the write and the record.
  Only the first write under a prefix waits.
- The leader decides, so a write that races with `retention set` either is rejected or keeps its shard's retention from starting. The command checks before and after, and `retention show` reports such a shard.
- A restore into another layout took the highest horizon of all shards, which would have expired that shard's plain items. It now takes the lowest of the shards where the prefix is not in effect.
- Converted data has the empty prefix, in its checkpoints and in epoch 1, so replicas with and without a checkpoint agree.
- A prefix is never removed, because nothing knows when its last item is deleted. `--include-plain-items` is the operator's statement.
- An export marks a row as history unless a plain prefix covers it. So an import errs towards keeping a row.

A rejection replaces the earlier rule that a write to an expired item succeeds without an effect. Only a `PUT` with `is_history` still does that.

## Expiry after an outage

A horizon advanced at most twice as fast as its leader's monotonic clock, so it lagged after a time without a leader.

- Leaders now pass their trusted clocks around the ring of shards. The received clock is an alternative bound, not a starting point: adding twice the elapsed time to it would compound the speed at each hop.
- After an outage of all shards, nothing distinguishes the outage from a jump of all clocks, and a horizon of ids in the future would refuse every write. That limit stays.
- Results are the exception. Those from before a pending erasure follow the wall clock, up to the erasure's clock. With wrong clocks, a resend can then lack its values early, but never its outcome.

## Purges during an outage

A purge removed the catch-up files at once, so an automatic purge turned a short outage into a copy of whole shards. That gained little: the absent node has the values too, and no purge is complete without it.
The log's part of a purge now waits up to an hour for a copy that lacks checkpointed epochs. Waiting without a limit would keep erased values on the running nodes for as long as a node stays down.
