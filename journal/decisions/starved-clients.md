# Clients that lack CPU time

Two failures appeared only on two shared cores. The rolling-restart test saw provisional answers withdrawn, which was blamed on slow
handovers. A chaos test once got no status from any node for 2 s.

## What the traces showed

Each run put two rolling-restart tests on one pair of cores, with the client's probes, answers and failovers logged.

- No send was aborted or answered as unknown. Every withdrawal came from the client's own failover, often with no handover in progress.
- In the worst runs all five nodes missed every status deadline for 90 s, while their logs showed no election. In a later such run, a
  separate `tideline status` found them healthy. About 60 sockets of the test process held unread bytes, and each of its client threads ran
  for 10 ms and waited in the run queue for 2 s out of 3, about 25 ms for each wakeup.
- The cause was `setsid`. With Linux's autogroup scheduling each session gets an equal share, so each server had one, and the test
  processes, with 15 clients each, had one together. gRPC's epoll engine handles one socket event and then passes the polling to
  another thread, so each event of the process waited for a wakeup. Failovers then added connections and probes, and the state persisted.
- A second defect was in both client libraries. An endpoint after the current one got no probes, yet counted as failed after
  `failover_timeout`. A return to the preferred node therefore cancelled a slow request at the other one, and an endpoint that had been
  connected but never probed was left as soon as it became current.

## Options

Other work shared the machine, so the rows are not paired. In each row with 0 of 6, four runs were stopped after 85 s; a normal
run takes 35 to 45 s.

| Change | Runs that passed |
|---|---|
| None; six tests in one session | 3 of 24 |
| `GRPC_POLL_STRATEGY=poll` in the test process; six tests in one session | 2 of 12. No run collapsed, but threads still stalled for up to 1 s. |
| A wrong guess: Abseil's deadlock detector off; six tests in one session | 0 of 6 |
| None; one session for each pair of tests, as under CTest | 0 of 6 |
| Servers in process groups instead of sessions | 9 of 11 |
| That, and probes for every endpoint whose confirmation is overdue (chosen) | 24 of 24, and 12 of 12 with an earlier build |

Two conditions still fail the test with both changes:

- With a compiler on the same cores, 7 of 12 runs passed. In the traces a node confirmed nothing for a second despite probes, so the
  failover was correct.
- While other programs wrote about 800 MB/s to the disk, 5 of 12 passed, and the others had aborted sends. The reason was not logged. The
  next section reproduces this.

## Aborted sends on stalled disks

A committed result does not say why its earlier sends were aborted, so the client gained `on_abort`, and the test prints each reason with
its time. These runs kept their data in memory, and a preloaded library blocked `fdatasync` periodically. The control is the same test
with a wait of 8 s in place of each stop.

| Stall of `fdatasync` | Failed, with restarts | Failed, control | Events in the failed runs |
|---|---|---|---|
| None | 0 of 5 | 0 of 2 | |
| 600 ms in 3 s, each process with its own phase | 8 of 8 | 3 of 6 | Only `overloaded`: 920 with restarts, 621 in the control |
| 400 ms in 0.7 s, 500 or 800 ms in 3 s, all nodes at once | 0 of 3 | | |
| 1.2 s in 4 s, all at once | 5 of 5 | 6 of 6 | `overloaded`, and withdrawals at the end of a stall |
| 2.5 s in 8 s, all at once | 1 of 1 | 4 of 4 | Withdrawals; in three runs also `overloaded` and `unavailable` |
| Every sync 50, 100 or 200 ms late | 2 of 3 | | From 100 ms on, `overloaded`, and the cluster never became healthy again |

No send was aborted as rolled back or for a conflict. The second row has the original symptom, and its cause is the refusal for a
saturated disk (`admission.md`). The original runs cannot be checked any more.

- A restart makes refusals more likely. The refusal needs late replication, which two prompt followers prevent. With one copy down, the
  leader's disk is in every majority. Of the 920 refusals, 670 came between a node's drain and 1.5 s after it served again.
- A wrong guess was that short stalls of all disks would reproduce it. The test's clients send only after a confirmation, and none arrives
  during such a stall.
- In the one trace that was read for `unavailable`, a stall began 0.1 s after a leader had stepped down to return its shard home. The votes
  could not be synced, the shard had no leader for 2.6 s, and sends are held for 2 s.

The protocol and the test's assertions are unchanged. docs/guarantees.md states the three conditions.

## Old digests after a missed poll

A test for polls without an answer found that `compare-replicas` then started from digest index 0, and accepted the digests of the previous
comparison as new. It now takes its baseline from the first status that has all three replicas, and requests a digest only after that.
