# The deterministic simulator

## Problem

The protocol's dangerous states need two or three faults within one round trip. Real processes reach them rarely
and cannot replay them. The simulator had to run the production core, replay any failure from one number, and be
cheap enough for 100,000 runs in minutes.

## Design

- **It knows only the ports.** It decodes no message or epoch, so it was written from the headers before the core
  existed, and a change of the protocol does not change it. The price is that it cannot check a whole dependency
  vector against the disks. It checks the origin instead, by searching the epochs that a majority has synced for
  the confirmed request id, and it aims faults at the moment after a confirmation.
- **Processes, not threads, run seeds in parallel.** A failed `TIDELINE_CHECK` aborts, and an endless loop never
  returns. The parent knows each child's current seed from shared memory, prints the replay command and starts
  another child.
- **Each seed enables a random subset of the faults.** With all of them on, the cluster is mostly unavailable and
  confirms too little to contradict itself.
- **A checkpoint is a list of writes**, applied to the disk's rows when it completes. A copy of all rows for each
  checkpoint would make frequent checkpoints the main cost. This alternative was not measured.

A seed costs about 0.09 s of CPU (2,000 seeds in 177 s of user time, on a loaded 32-core machine), for about 15
simulated seconds, 630 sends and 12 faults.

Seeds 1 to 100,000 passed on dce1ccf in 5.5 minutes on 30 cores, with 1,146,075 rollbacks, 260,977 cascades, 339,462
snapshots and 142,714 replica rebuilds.

After handovers became longer, 3 of those seeds ended with a leader away from home. An operator's move was still in progress
when the run saw the leader at home, and so never asked it to return. The run now always asks, and a later move request
cancels an earlier one.

An independent review found this ending as strict as the previous one. No check was removed, and the old ending already
asked every moved shard that was away. The three failures were the test's mistake, since a moved leader is meant to stay.
A handover that never ends would stall the transactions that `finish_and_check` awaits, before the new request could
cancel it. The review found two gaps, which are now scenarios: the cancellation had no test of its own, and neither ending
shows that a moved shard returns home by itself after its leader fails.

## What the first 2,000 seeds found

| Seeds | Symptom | Cause |
|---|---|---|
| 3 of the first 100 | A node waits for witnesses for ever | With three sites, it was down while another site was wiped. That needs an operator's waiver, which the simulator now gives after healing |
| 36 | No common digest | The simulator: it sent three digest requests at once, and its store completed them out of order |
| 4 | Two votes in one term | The simulator: a recovery ends with a stored vote that is never sent |
| 1 | Two epochs applied at one index | The core: witnesses answered before they had saved a start, so they forgot it in a power loss and accepted an offline backup |
| 3 | No progress after healing | The core |

## Can the checks fail?

Failing seeds among the first 500, for the planted bugs that were hardest to catch: `scan_ignores_deletes` 0,
`merge_across_terms` 5, `read_without_epoch` 7, `escrow_without_dependency` 13. The other twelve each failed 20
seeds within the first 260.

A missing dependency shows only if a transaction is confirmed while a write that it observed is being lost.
One seed in seven now injects nothing but the loss of speculative work, at 400 requests per second. With that,
`scan_ignores_deletes` fails 11 of the first 1,000 seeds. `merge_across_terms` fails 12, the same rate as before.

The scenarios were checked by removing eleven further rules from a copy of the core, one at a time. Three
scenarios passed without their rule, although they read correctly:

| Rule | Why the scenario passed without it | Change |
|---|---|---|
| An attempt executes in one term | The decider had restarted, and the delayed vote was addressed to its dead process | Move the leader away and back |
| A deposed leader answers no inquiry | The participant had restarted, and waited for witnesses behind the partition | Move the participant's leader |
| Only epochs of the current term are published | The old epoch shared a packet with the new term's first one | A 1 KiB window |

Ten of those removals also ran on 300 random seeds. The seeds caught three: executing in any term, treating an
omitted term as durable, and an add without a dependency on a put. They missed the other seven, which only the
scenarios catch. So random runs do not replace the scenarios, and a new rule needs one.

## Wrong guess

The simulated log first truncated everything behind each checkpoint. A follower that needed 5 s for a snapshot
then always needed another, and the catch-up scenario looped. The real log keeps a number of bytes behind its
checkpoints, so the simulated one now can too. The loop is real whenever a transfer takes longer than the log's
retention lasts.

## Review of the test changes for compressed epochs and relays

| Change | Verdict |
|---|---|
| `ReplicationMonitor` searches the decompressed records for a request id | As strict. An epoch that does not decode counts as empty, which fails the check. |
| `SmallWindow` pads with random bytes | As strict. The padding exists to fill the window, and the assertions are unchanged. |
| Scenarios other than `Availability` run without relays | As strict as before, when no relays existed. They do not test relays under their faults; the random runs, which always relay, do. |

The random workload reached stamped rows only through scans, so nothing tested that a get or a write by exact item finds
a row that the leader has not indexed yet. One workload seed in three now does so directly after the confirmation. An
unconfirmed row needs a stamp from another scan, so the scenarios `UnconfirmedStampedRow.*` cover that. With the indexing
removed from `Overlay::get_key`, 10 of the first 42 seeds and three of the four scenarios failed. With it, seeds 1 to 1,000
passed, and each of the 18 planted bugs failed one of the first 94.

## Rollbacks under retried attempts

Only about one seed in 500 caught `abort_on_lost_vote`, so an unrelated change of the protocol left seeds 1 to 1,000 without
a catch. The bug needs an attempt that observes a write which is later lost, loses a lock conflict, and is retried after the
rollback, while its origin and its gateway survive. In the rollback runs, the limit of 100 pending requests throttled the
load during each fault.

Runs with randomly drawn parameters showed what raises the rate: a higher limit of pending requests (4.9% of runs against
1.2%), five sites, faults up to 3 s apart instead of 1 s (22% against 5%), no lag isolation (20% against 8%), more
partitions and a higher request rate. Delayed links, deposing a leader without a crash, and special transaction mixes did
not clearly help. One seed in twenty now combines the former, at about 2 s of CPU each. The test, its seed count and the checks are
unchanged. The bug fails 17 of seeds 1 to 1,000, first seed 184.

Two of 328 exploratory runs, with the planted bug, up to 500 pending requests and random scheduling switches, still had wide
reads pending 120 s after healing. The cause was not investigated.
