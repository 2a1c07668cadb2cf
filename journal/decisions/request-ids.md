# The scope and the digest of a request id

## Problems

An id belonged to the partition of the first operation. A retry that reordered its operations, or prepended a check, was a new request
and paid twice. The digest was XXH3 with its public secret, so a chosen partition name made a payment of 900,000 a "duplicate" of one of
10,000.

## Scope

| Option | Result |
|---|---|
| One global table of ids, hashed by id | Every single-shard write would become a cross-shard one. |
| Move the id to the anchor | Stored ids and look-ups by the first partition would break. |
| **Store it in both** | Free if the transaction debits first, as `payments` does. Otherwise one more row, in a piece that is usually sent anyway. |

Three cases were not obvious.

- A piece that fails must still have the other row checked. The first send may have spent the funds, and `rejected` would then tell the
  caller that a payment that was made was not. The planted bug `reject_before_anchor` fails the first seed.
- A rejection must be stored in both rows, or a reordered retry commits an id that was answered `rejected`. So a rejected piece with a
  row now prepares, with that row as its only lock.
- Ids of the earlier release were unique only per first partition, so the anchor may hold another request under the same id. A matching
  digest in either row therefore outranks a mismatch in the other.

The first plan stored no digest in the anchor, since "found in the anchor but not in the first partition" already means a conflict. That
stopped being true when the gateway began to choose the nearest shard as the origin. A remote piece with a row now gets the encoded
operations of the whole transaction.

## Digest

These are estimates, not measurements.

| Option | Cost | Why not |
|---|---|---|
| SHA-256 cut to 64 bits | Same size | A caller who controls both payloads needs only 2^32 work. |
| SHA-256 cut to 128 bits | 8 random bytes more in the log and the tables of three copies: about 38 B per transaction | Over a tenth of the goal for bytes written. |
| A secret per shard, in its log | No bytes | A new record, a new checkpoint field, and keys that a restore or a move must carry. |
| XXH3 with a random secret | Fastest | It is not designed to be a pseudorandom function. |
| **SipHash-2-4, keyed by a 32-bit salt in the row** | 4 bytes that are constant for a leader's term, and so compress | Chosen. Clients never see the salt, so each guess costs 2^32 work and succeeds with probability 2^-31. |

Rows of the earlier release keep their XXH3 digest, and so their weakness. A scan without a limit was digested with the limit 1,000, so that
comparison substitutes it.

The overlay's tables use XXH3 with a secret of the process. Placement and stored keys keep the public hash, so chosen names can still
load one shard, as one hot partition can.
