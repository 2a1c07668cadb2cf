# Epoch watermarks, dependency tracking and the consistent cut, beside published work

The facts about other systems come from a literature survey made before the project began. We ran none of them,
and did not open the papers again for this entry.

## The problem

Leaders are in five regions, 70 to 220 ms apart, and a third of the transactions join two of them. A lock that is
held for a round trip allows 5 to 14 writes a second on its key; a merchant needs 5,000. So work must be visible
before it is durable, and the questions are when to call it confirmed, and what to undo after a failure.

## When is a transaction confirmed?

| System | Unit | Confirmed when | Cost here |
|---|---|---|---|
| COCO (VLDB 2021) | A global 10 ms epoch | All nodes commit the epoch | Every transaction waits for the farthest site, and one slow shard stops all. |
| Rolis (EuroSys 2022) | A log stream per core | The slowest stream passes it | One shard only. |
| Mako (OSDI 2025) | A vector clock with one entry per shard | A gossiped vector watermark covers it | Its commit is four rounds among leaders. That is cheap in one data centre, and about five round trips with leaders apart. |
| DPR, libDSE | A batch per shard, in a dependency graph | The batch's closure is persisted | A batch depends on everything that any of its members saw. |
| Tideline | A sparse vector of epoch positions per transaction | Each position has two publications | One round between leaders, overlapped with replication. |

Two things are taken from elsewhere. Followers acknowledge to everyone and not only to their leader, as in Tiga,
which is what makes a transfer one round trip. Releasing locks before the log is durable, with readers waiting
too, is controlled lock violation (SIGMOD 2013).

## What does it depend on?

Mako merges the vector of every version that a transaction read. That is exact for reads, but a payment reads the
merchant's balance, so every payment inherits every earlier one: a merchant hears from each of 64 shards every
13 ms, and passes a stall or a loss on to all its payers. Escrow (O'Neil, 1986) removes the read. Tideline extends
it to speculation: the interval that a bound is tested against covers the deltas that may be rolled back as well as
those that are undecided, so a credit depends on no other credit, and a lost one is subtracted alone.

Mako avoids exact tracking because of its cost at millions of transactions per second per shard. Our shards see
4,000 to 16,000, and a vector has one or two entries except after a read of a hot key.

## What is undone?

Mako raises a failure generation on all shards through a configuration manager, collects a final watermark from
each, and undoes everything above that cut. A healthy shard with an install in flight to the dead leader cannot
finish its generation, and loses unrelated work. COCO drops the epoch everywhere.

Here each shard's cut is a by-product of its own Raft election, and becomes a fact when the new term's first epoch
is durable. "Lost" is then a pure function of a position and that table, so every node undoes the same
transactions with no further agreement, and shards that did not fail take no step at all.

## What this design gives up

- An exact read of a key with undecided deltas waits for up to a round trip. Systems that order inputs first
  (SLOG, Detock, Accord) have no such wait, but no local provisional answer either.
- The leader keeps every unconfirmed write in memory, with its vector.
- A provisional answer can be revoked.

[scheduling.md](scheduling.md) measures a global watermark, a vector per shard and no speculation in this code.
