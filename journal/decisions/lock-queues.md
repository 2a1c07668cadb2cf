# Lock queues, retries at the origin, and the choice of origin and decider

## Problem

A read of several busy accounts needs all of them free at one moment. Under wait-die it aborted itself or the payments, and each abort
withdrew a provisional answer and cost a round trip to the client. [The list of rules](../../src/protocol/commit/README.md#lock-queues-and-retries)
has the rules that replaced this.

## Steps

Each row adds to the one above it. The figures are single runs on a machine that was busy with builds, in ms.
`hot-pair` credits one account in each of two regions and reads both. `hot-group` transfers among 25 accounts and reads all of them.

| Step | `hot-pair` | `hot-group` | `reports` |
|---|---|---|---|
| Before | 37,803 aborts in 15,860 transfers | Transfers p50 1,704; 42% withdrawn | At 5,000/s: 22% withdrawn; covered p99 excess 918 |
| Queues on all keys, and retries at the origin | No abort; p99 excess 430; provisional p99 117 | Reads p50 1,393, max 1,835; provisional p99 520 | |
| Provisional answers behind readers, and priority for wide reads | p99 excess 377; provisional p99 12 | Reads p50 655, max 1,524; provisional p99 10 | At 100,000/s: covered p99 excess 1,098 |
| Cross-shard reads make a key hot | | Reads max 926 | At 15,000/s: covered p99 excess 479; reads max 623; none withdrawn |

A read that spans many shards loses to any older writer on any of them, so it starts with the priority of a transaction that is three
round trips older. A payment to an account that such reads cover is decided at that account, where it takes no lock.

## Two regressions, found by comparing with `496d624`

p99 excess in ms, one run each at 100,000/s with 2 million accounts and the same seed. The last column is the p50 of `fees`' merchant reads.

| Variant | `zipf` reads | `zipf` transfers | `fees` | Merchant reads |
|---|---|---|---|---|
| `496d624` | 227 | 188 | 135 | 16 |
| Queues by age; an origin with only deltas decides from 100 reads a second | 303 | 225 | 176 | 145 |
| Single-shard reads first in the queue | 229 | 193 | 139 | 130 |
| and every hot origin decides | 225 | 188 | 135 | 14 |

- A waiting read held back only younger pieces. Those that had started earlier and were still crossing the network passed it, and
  prolonged its wait by their one-way delay.
- Letting a merchant lock its balance for refunds was expected to cut the p99.9 of `payments`, because its refunds then need one round
  trip: their p50 excess fell from 78 to 7. But the merchant's reads then always wait, and later refunds queue behind them. The p99.9 rose
  from 80 to 88 in three alternations at 250,000/s. So the limit is now five reads a second, where the two costs are about equal for
  a payer with few debits.

The p99.9 of `payments` therefore stays near 80. To go below, a blocked read must overlap its wait with its proof of leadership, and the
merchants' reads must be snapshot reads, with which `local-reads` has a p99.9 of 12 for writes.

## Considered, and not built

- **A bounded wait in place of dying.** It replaces deadlock prevention by timeouts, and a cycle then stalls every key in it for the whole bound.
- **Wound-wait.** A prepared holder has voted, so only its decider can abort it. That takes the round trip that the waiter would wait anyway.
- **Strict arrival order on each key.** Readers and writers then alternate one by one, with a round trip each, and the queue grows without bound.
  A piece therefore waits behind an older request once, and then runs with all others of its batch.
- **Signatures of key sets,** to detect overlap before locking. They only move the wait to the origin, which knows less than the participant.

## What the simulator found

- A retry must stay within the origin's term. One that was forwarded to a new leader could commit after the client had been told `ABORTED`.
- A retry's start time must hold for a failed evaluation too. Otherwise a rejection whose decider was unavailable was queued and
  evaluated again within one iteration of the loop, for ever.

## Expressions

If one partition exports a result to others, its shard runs first, as the origin. That needs no declared range and no second round, and a
write that its condition skips takes no lock. It costs a remote exporter one more round trip (60 to 70 ms for a remote hold), and it
locks a hot exporter for one round trip.

## Intents

`interactive` at 20,000/s asks its hottest account for far more read-modify-writes than one per round trip. In one run of 12 s each, 2,229 of
240,000 transactions timed out with intents, evenly over the sites, and 1,201 on `496d624`. Serving the oldest first runs a saturated key at the
speed of its remote clients, and younger transactions still commit between an old one's attempts. So intents help a remote client
on a busy key, and cost throughput on a saturated one.

## Left alone

Reads that overlap form a convoy. With 20 reads a second of random pairs among four accounts with 5,000 credits a second each, everything
finished and nothing was withdrawn, but the credits' p50 excess was 1.3 s.

A check of range locks costs the piece's writes times the partition's range holders.

## `interactive` at 2,000/s

On 300,000 accounts, its p99 grows throughout a run, and after 30 s 0.4% have timed out, all on hot accounts. The hottest account is asked for about ten read-modify-writes a second, and one a round trip is about five.
So that key is saturated, and its queue grows. Transactions without a hot account had a p99 excess of 244 ms, and all were confirmed. Nothing was changed.
