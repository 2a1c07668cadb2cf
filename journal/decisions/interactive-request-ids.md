# Request ids of interactive transactions

## Problem

In `496d624` each attempt of `transact` had a generated id. A caller that crashed and ran the transaction again could
apply it twice, and had no way to prevent that. Giving every attempt the caller's id does not work as it stands:

- A failed check is stored as a rejection under the id, so the second attempt would get an id conflict.
- A rerun reads other data. It may write other partitions, write nothing, or throw because the first run has paid.
- Two processes may run one id at once, and a send of a crashed process may still be in flight.

At most one attempt may ever commit, and every rerun must report that commit.

## Options

Only the last was built. The others were ruled out by the cases below, so there are no measurements of them.

| Option | Why not |
|---|---|
| A marker row: each commit checks that it is absent, and puts it | Scans of the partition return the markers, and deleting one allows a second payment. `look_up` does not know them. |
| Look the id up, then run with generated ids | Two runs that both find nothing both commit. |
| Numbered ids: attempt n + 1 is sent only once attempt n is stored as rejected | It needs no change of the nodes, and was the first plan. If attempt 0 has the caller's id, `look_up` says "rejected" for a payment that attempt 1 committed. If it has a derived id, `look_up` finds nothing, and a caller that moves from `execute` to `transact` pays twice. A rerun also walks the chain, one confirmation per earlier conflict. |
| All attempts have the caller's id, and the node discards their rejections | Chosen. It costs one flag, `discard_rejection`, which no log record holds. |

## Design

The id is an ordinary request id, so the node's rule that an id has one outcome is the whole proof of "at most one". An
attempt that finds the id taken gets the stored outcome with the id conflict, and the library reports that outcome.

- **`id_partition` is required.** The default partitions of an id follow from the operations, which differ between runs.
  Deriving a partition from the id was considered: it would usually be in another region, and would merge the ids of
  callers whose ids are unique only per account.
- **Each commit starts with a check in `id_partition`.** The first operation's partition also stores the id. Without
  this check, two requests with equal ids and different `id_partition`s that both first read one settings key would meet
  there, and the second would be told that it had committed. The check is for the absence of a reserved item. An empty
  range check needs no such item, but would make the transaction's adds on that partition take write locks.
- **A body without writes still stores the id**, by deleting the reserved item. "If the order is unpaid, pay it" writes
  nothing on a rerun, and must report the first run's commit.
- **A failure is stored before it is reported.** Otherwise a caller could tell its user "declined" while a concurrent
  run, or a delayed send of a crashed one, commits. The first rejection of a write cannot be the stored one, because it may
  come from inconsistent reads. So the library confirms the reads, and sends the same commit again without the flag,
  which stores the reason. If that commits after all, it is a valid commit. If a check fails in between, the id is rejected
  with `CHECK_FAILED`, which only reruns see. After an exception or an invalid write it sent two contradictory checks. Since 0.3.0 it sets
  `reject_reason` instead, with one operation for each partition that must check the id.
- **An exception therefore rejects the id**, also a transient one. Leaving the id open would be more convenient, but
  programs use exceptions for "insufficient funds", and that answer must stay true. [Bug 24](../bugs/24-transact-reports-other-request.md) later confined that to `Decline`.
- **A call that stores nothing is unknown**, never aborted, as for `execute` with a caller's id.
- **The body's output is not stored.** The rerun's own return value describes another state, such as the next ticket
  number, so Python raises on access and C++ sets `is_from_other_run`. Equal operations mean equal reads and writes, and
  then the value is valid.

A commit takes as many requests as before. A rejection or an exception takes one confirmation more.

What it cannot do: tell a rerun from a different request that reuses the id by mistake. `execute` compares operations, but
those of a body legitimately differ. [Bug 24](../bugs/24-transact-reports-other-request.md) later removed that limit.

## Tests

`tests/client_cluster/test_request_ids.py` kills callers between attempts, between the two answers and after the
confirmation, and races five processes over the same ids while each conflict changes the written partition.
`tests/system/interactive_id_test.cc` kills the nodes between runs.
