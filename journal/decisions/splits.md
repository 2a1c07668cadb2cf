# Splits

## Problem

The shard count was fixed for life. One thread runs a shard, so a busy or large one had no way out, and an account could not change its region without leaving its request ids behind.
[The manual](../../docs/internals/splits.md) describes the result. These were the choices.

## When partitions map to the child

| Option | Verdict |
|---|---|
| The parent announces a split, origins postpone its partitions, and each worker switches its map once it hears of the child. An overdue lock cancels the split | The first design. It needs an announcement with acknowledgements, a second map beside the topology, and a way to take back a shard id |
| The topology maps them to the child at once, and messages wait for its leader as in a failover | Chosen. There is one map and no new message. The cost: a split cannot be cancelled, and the pause includes the spread of the topology |

The controller therefore splits only while all shards have leaders and three copies. In `Split.AbortsNoPaymentAndDelaysNoneForLong`, with real round trips, all 400 payments across a split commit at their first send, within 1.5 s.

## When the partitions are drained

The leader could count the locks and unconfirmed writes of the child's partitions as they come and go, in the hot path. It reads the open records of its applied state instead, every 10 ms, once that has reached the epoch
in which it stopped taking such pieces. That adds one replication round trip to the pause, and nothing to other transactions. A shard without children pays one comparison per piece.

## Pages

| Option | Verdict |
|---|---|
| A pin reports the current shard count, and a page fails if that omits a child that is older than the pin | A page's request has only the token, so the server cannot know which count the client got. All five libraries would change |
| The cursor lists the shards that remain | Up to 4,096 ids do not fit in a cursor |
| Clients page by bucket. The cursor names one shard, and the order is depth first, youngest child first | Chosen. The next shard is a child from the replica's own log, or an older sibling, which any topology that has the shard also has |

A bucket's shards are thus read one after the other, so splits do not make an export more parallel.

## Shards that a node does not know yet

Dropping a peer's packets until the topologies agree would stall every link at each split. Tables for all 4,096 shards would take about a megabyte per worker. So the tables grow with the topology, and the few look-ups that can meet
a later id, from a dependency or a restored attempt, treat it as a shard without a leader.

## Automatic splits

A load report has no figures by partition, and halving cannot divide one partition: a hot account would cause a split every ten minutes, 32 times. So the controller compares a shard with its other half, and stops at a ratio of 8.
The limits (64 GiB, 16 MiB/s) and the waits after a split are estimates, and were tested only against the model cluster.

## Found on the way

- Four of the first 600 seeds had an invalid history. A gateway with an old topology started a transaction at the parent, whose expression read a `get` that now belonged to the child. The origin looked for a misplaced exporter only
  in the remote pieces. `Split.AnExpressionOnTheParentReadsAResultOfTheChild` covers it.
- The parent first gave up the child's rows just above the clock of `Split`, at which a pin could already have been read. The simulated store's contract caught that. `SplitDone` now takes a new clock.
- A local read of a new child timed out if a copy ignored it for lack of the topology. The gateway now asks again while the child has no first leader.
- A node's status indexed the workers' lists of shards by the node's topology, which a split makes longer first.
- An import stored only the shard count in its progress file, so a resumed one would have formed other batches than its first run on a split cluster.
- One of 1,500 seeds left a child without a leader. A node that had just joined led it as its learner, kept its mark of lost data, and rebooted while another site lost its disks. 917f933f lets such a leader clear the mark.
- Wrong guess: `AnEmptyReplicaNeverLeadsTheChild` first failed on correct code. Its rebuilt node had lost the injected backlog, and had rightly completed the split.

## On real processes

One run: a local cluster with 10 shards, `payments` at 20,000/s on 500,000 accounts, and `split-shard --all` meanwhile. All arrivals were confirmed, and the audit passed. The machine had a load average above 300 and stalled syncs,
so the times say little: consecutive splits were 2 to 9 s apart, and the slowest payment took 9 s. In a second run, at a load average of about 100, two children had a leader 0.85 and 0.77 s after their `Split` records.
The forks took 0.3 to 0.7 s of that. The whole pause, which includes the drain before `Split`, has not been measured on a quiet machine.

## Open

- Fresh reads and new pins need all leaders, so they also wait for the pause of any split.
- A snapshot read that a gateway with an old topology sends to the parent is aborted as `no_replica`, and left to the library's resend.
- The client's routing hint has only buckets, so a request for a child that has moved within its site takes one more hop.

The resulting rules are [beside the code](../../src/protocol/split/README.md).
