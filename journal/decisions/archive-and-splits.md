# The archive and the feed across a split

## Problem

An archive had a fixed number of shards, each with its own bases and log. After a split, the parent's log lacks the child's writes and its later bases
lack the child's rows. An unchanged restore would have succeeded with half of the accounts stale or missing, and an unchanged feed would have moved its
cursors past the child's transactions. [The archive format](../../src/archive/README.md) has the result.

## Restoring a young child

| Option | Verdict |
|---|---|
| Wait for the child's first base | Every split would leave an unrestorable gap, and a cluster lost during that upload would lose everything since the split |
| Write a base for the child that names the parent's tables | It needs a checkpoint of the parent at exactly the split, which no replica keeps |
| Replay the parent's base and log up to the split, and then the child's log | Chosen. The feed needs the child's log from its first epoch anyway. It costs a second download of the parent's tables, until the child has a base |

The state before that first epoch follows from any later state of the parent, which keeps the clock and the term id of each split. The inherited horizons
do not, so the archived metadata omits them, and a restore takes them from its replay of the parent.

## Knowing that a child exists

The catalog reads only names. So each split has an empty object, which is written before the parent's epoch with that split, through the spool too.
If that object is deleted, the names would describe a complete archive without the child. A restore and `archive verify` therefore compare the objects
with the splits in the replayed state, and fail.

A split need not raise the parent's logged clock. A base's name has the higher of the two, or a restore to just before the split could choose a base that
has already dropped the child's rows.

## The restored cluster has no splits

Its cluster file gives its shards, and the rows are routed to them, as for any other shard count. Restoring the split tree would keep the tables, but the
file cannot describe it, and each node restores by itself.

## The feed

Adding a child to a running reader needs a new source, with nodes that the reader may not know. An archiver already restarts when the placement changes, so
the reader only stops its resolved clock at such a split. Consumers reconnect, and wait about two seconds longer, the interval at which the topology is polled.
