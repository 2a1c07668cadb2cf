# The rules of the commit protocol in 0.3.0

[The manual](../../docs/internals/commit.md) explains the idea. This entry records the exact rules, with their thresholds, that the decisions on
[the commit path](commit-path.md), [lock queues](lock-queues.md), [scheduling](scheduling.md) and [request ids](request-id-rule.md) led to.

## Dependencies and rollback

A transaction's **dependency vector** has the positions of its own records, and the vectors of the unconfirmed
writes that it observed, key by key. A read that logs nothing still takes the position of the open epoch, which
proves without a clock that its leader had not been replaced.

Every worker classifies vectors by itself, with the same result. The cuts of all shards together are the
consistent cut, and there is no recovery coordinator and no cluster-wide pause.

Unconfirmed writes exist only in the log and in the leader's in-memory overlay, so a rollback never touches a
store. A `Resolve` record carries the values that result from its deltas, so followers only write. A key's
writes are resolved in log order; only a delta may pass, and only other deltas. A write that must wait for an earlier one of its key gets a record of its own, so
it holds back no other key of its transaction. Writes that depend on no other
shard are resolved in their own record, because they are confirmed exactly if their epoch is durable.

A small piece that is alone in its partition runs directly against the store, and keeps its locks and writes as encoded bytes. Up to eight pieces that have only
adds and stamped puts share a partition in this way, while their bounds hold whatever becomes of the others. The overlay builds their keys
only if any other transaction arrives, and for a stamped row or the row of a request id only if something reads it.

## Locks and escrow

Concurrency control is two-phase locking with read, write, delta and range locks. A piece takes all its locks at once, and they
last until the decision, not until replication. No value affects an outcome, not even a rejection for size, before its lock is tested
and its unconfirmed writes are among the dependencies.

An `add` or a stamped `put` takes a delta lock, and deltas neither wait for nor depend on each other. An `add`
tests its own bounds, and those of the undecided adds, against every value that the key can still take:

| The result holds | The add |
|---|---|
| for every outcome of the other deltas | passes or is rejected, and depends on none of them |
| if the decided but unconfirmed deltas survive | passes or is rejected, and depends on them |
| only for some outcomes of the undecided deltas | waits |

An `add` takes a write lock instead if its piece also reads or writes the key, or scans its partition.

## Lock queues and retries

A blocked piece is queued on all its keys. A younger piece that would lock one of them waits behind it, once, so the readers and the
writers of a hot key alternate in batches. A single-shard read precedes all of them. Pieces that take no locks pass, and so do those that will be decided before the present
holders. A piece that waits for an overdue holder leaves the queues, so that a fault delays nobody else.

Wait-die prevents deadlocks. A piece whose transaction holds locks elsewhere waits only for younger holders, and otherwise aborts the
**attempt**. The origin then repeats the transaction when the conflict should be over, with its first start time, so it becomes the
oldest. The client sees this only if `lock_timeout` passes, the origin's leader fails, or a result differs from the provisional one.

The reads of an interactive transaction take no locks, so a hot key could change before each of its commits. From its third attempt
on, they leave an **intent** on their keys. Younger writers wait until it commits, or for at most two round trips.
They also leave a **claim**, which outlasts failed commits and ends about five round trips after the transaction last used the key. It delays only writers that check the key's value, as
interactive commits do, and that are younger by more than that time. A transaction that keeps reading an unchanged key delays them for three times as long at most.

A cross-shard read excludes the writers of its keys for about two round trips. If a partition has two or more a second, and they delay more writers than that, its leader
publishes it, and all origins start its cross-shard reads in **batches**. These begin at the multiples of a period, which is four round trips rounded up to a power of two, and at most
a quarter of `lock_timeout`. A batch outranks the writers in flight, and the writers have the keys for the rest of the period.

## Request ids and expressions

`src/protocol/request_id/` owns [the rule of request ids](../../docs/applications/request-ids.md#the-rule). A piece takes a write lock on each row that it stores, and a read lock on each that it only checks.
The rows in `id_partition` and in the first operation's partition are **primary**: they have the digest of the operations, so only they can show a duplicate. A piece that fails
still has the other shards check their rows, because its failure may be the effect of an earlier send. A duplicate outranks an id conflict, which outranks a rejection.

A send that finds its id elsewhere **fills** an empty `id_partition` with the outcome, under that row's lock. The decider does so with its decision. A participant does so when the decider
aborts the attempt, and the origin's next attempt finds the row. So every duplicate or conflict depends on a row in `id_partition`. Only an exhausted disk refuses the fill.

If a remote shard finds a duplicate that contradicts the origin's provisional answer, the gateway aborts the send. Its resend gets provisional results only after those shards have checked the id.

Expressions are evaluated with their piece, and the log holds the results. If one partition exports results to others, its shard is
the origin, keeps its locks until the decision, and sends the values with the other pieces.

## Undecided attempts

An attempt names one term of its decider and an expiry index, and each of its messages is delivered at most
once. A participant without a decision asks the decider's leader when the decider's term changes, when it has
itself become leader, or after three seconds. That leader answers with the commit, or fences the attempt and
answers that there is none. It answers about an earlier term only once that term's cut is final. The decider
keeps a commit until every participant's acknowledgement is durable. A participant collects its acknowledgements for one or two heartbeat intervals, and sends one message
per decider. A decider that lacks a piece or a vote aborts the attempt after three seconds, or as soon as the leader that should send it has been replaced without a handover.

A participant releases the locks of a read-only attempt by itself, if the decider is silent for an election timeout or has not decided in three seconds. One that still has them
when it hears from the decider sends the gateway a **lock proof**: the position of its open epoch. The gateway confirms a cross-shard read only when the proofs of all its
participants are durable, which shows without a clock that the read had all its locks at once.

If the link between two nodes is down, their leaders' heartbeats and their transactions' messages pass through
the third node with the shortest path. Epochs, votes and publications are never relayed.

## Scheduling

These rules affect speed only. An **exact** access is one that conflicts with deltas: a read, a check or a put.

| Rule | Effect |
|---|---|
| `nearest_origin` | A transaction starts at its shard that is nearest to the gateway, so the order of its operations does not change its latency. |
| `hot_decider` | Leaders publish the partitions with the most exact accesses, and the hottest shard decides, so that its keys are never locked. Otherwise the farthest shard decides. An origin that decides pays a second round trip, so one with only deltas does so only at five exact accesses a second, or if cross-shard reads visit it. |
| `drain` | The [lock queues](#lock-queues-and-retries). |
| `early_provisional` | A piece without results that waits in a queue or for readers is answered provisionally at once, and its amount counts against later provisional answers. |
| `durable_votes` | The decider of a read-modify-write on a partition with 100 or more exact accesses a second waits for the votes of other nodes to be durable, so that no other node's failure rolls back the chain. |
| `lag_isolation` | A shard whose replication is late does not decide, and votes only once its prepare is durable. A piece waits instead of building on a write that another shard is late for. |

## Snapshot reads

Votes and decisions carry their shards' clocks, so the order of the commits' stamps is a serial order. A snapshot is the confirmed writes up to one
clock value, and a token is such a value. The store keeps about two seconds of earlier versions. The code is in `src/protocol/snapshot`.

From its durable epochs, each replica derives a partition's **resolved clock**, at or below which no write can still arrive. Undecided and unconfirmed writes of that partition hold it back.
Idle leaders log their clocks regularly, so it advances without writes too.

| Read | Its clock | Then |
|---|---|---|
| Local | The lowest resolved clock of its partitions at the nearest copies, once that covers the token and `max_staleness` | Each copy reads at that clock. |
| Fresh | The highest clock of all leaders, each with a position that must become durable | Each copy waits until it has resolved the clock, and reads. |
| Pinned | That of a fresh read, which the gateway broadcasts as a lease | Every replica keeps that snapshot, and any of them serves a page in the bulk lane. |

A replica proves how stale it is by a round trip between leader and follower. The two are a majority, so whatever was confirmed before that round trip is in the
leader's log. Once the replica has applied that log, it counts its staleness from the start of the round trip.
