# Suspected bugs

A review of the project's records and the testers' reports (all by models) left these leads without a reproduction. The runs below used real processes on a busy machine.

## Recovery

Three sites and one shard with a checkpoint. Frankfurt missed a deposit, all nodes were killed, Virginia's files got the fault, and Virginia and Frankfurt started before Oregon.
"Not reproduced" means that no read was answered without Oregon, and that with it the deposit was there and the replicas were equal. Each ran once.

| Lead | Verdict |
|---|---|
| A `waiver` file in a backup applies again after the restore | **Reproduced:** a strict read lacked the deposit. Without the waiver it did not. **Fixed:** a waiver that a backup brings back is ignored, and the same run then waited for Oregon. |
| A deleted manifest at the upgrade | **Not reproduced**, from `496d624` and from `2334fa5`. |
| Another node's `record` | **Fixed** by [bug 5](05-log-of-another-node.md): it is refused. At the upgrade from either release it is accepted, and nothing was lost, because every replica is unverified then. |
| Another node's whole `data/` at the upgrade from `496d624` | It is accepted, and a loss was **not reproduced**, for the same reason. |
| `init` instead of `rebuild` | **Not reproduced** with one node per site. Safety no longer depends on what a witness answers (`../decisions/voting-rule.md`). |
| `rebuild` of a shard whose log has replaced epochs (K17) | **Not reproduced** in three runs on five sites. An isolated leader logged about 500 epochs that were then replaced; in two runs its log was later set back to them, below its checkpoint. After `rebuild`, reads had the deposit with and without Oregon, and the replicas were equal. See [bug 3](03-rebuilt-shard-drops-epochs.md). |
| Power loss that drops unsynced renames | **Not run** on real processes. The storage simulation dropped about 4,000 directory changes in 150 seeds, and 2,150 seeds lost nothing. |

## From the records

| Lead | Verdict |
|---|---|
| K25: elections after a slow episode of the disk at 1,000,000/s; K26: a server falls behind after idleness, on separate machines | **Open, not tried.** Neither the rate nor separate machines were available. Neither report has a loss or a wrong answer. |
| K27: one nearly full disk stops new data on its shards | **As documented**, and a limit in the README. `DiskFaultTest.FollowerWithLittleSpaceGetsOnlyNewDataRefused` and `LeaderWithFullDiskIsReplacedAndRejoins` show it. Bugs 30, 31 and 40 removed the ways in which a node filled its own disk. |
| K32: cuts are never pruned | Growth **reproduced**, harm **not**: 300 leader moves added 800 bytes to the manifest, and the last move took no longer than the first. A year of one election a minute would add about 2 MB to each checkpoint and election. |
| K33: a disk leak in later, unmerged work | **Not in this code,** [by reading](k63-tests-on-a-starved-machine.md). Why that work failed `make test` remains unknown. |
| K37: a flood of connections | **Reproduced**, and fixed as [bug 120](120-idle-connections.md). |
| K38: whoever reads challenges and injects datagrams starves a handshake | **Open, not tried**; it needs an attacker on the path. `docs/network.md` promised too much, and now states that condition. |
| K49: planned restarts abort sends if disks or the CPU stall | **Not reproduced** by CPU load alone: `RollingRestartAbortsNothing` passed 3 of 3 runs at a load average of 120 on 20 cores. Stalled disks were not tried again, and the manual's exception stays. |
| K50: shards return to a node that keeps crashing | **Reproduced:** each of six crashes, 6 s apart, stopped the shard for 0.5 to 0.7 s. It is a limit in the README. A server without CPU time was not tried. |
| K53: one shard that is down stops `sum` | **Reproduced:** with two sites killed, `sum` ended as unknown, while another shard served a strict read. A total needs every shard, and the README says so. |
| K54: a small queue in a large shard is slow to scan | **Reproduced:** after 400,000 rows had passed through a queue beside 350 MiB of other rows, reading its head took 160 to 830 ms for 40 s, against 25 ms before. Answers are not affected. **Open**, as a limit in the README. |

## Other leads

| Lead | Verdict |
|---|---|
| A slow follower filled a small volume | The likely cause is **fixed**: [bug 31](31-snapshots-fill-disk.md). That run was not repeated. |
| `present` under a mount point | **Fixed:** [bug 15](15-unmounted-volume.md). |
| `status` does not report low disk space | **Fixed**: it names the node. |
| `status` shows a hung worker as unreachable | **Fixed:** `hung-worker-shown-as-unreachable.md`. |
| `compare-replicas` accepts digests of an interrupted comparison | **Fixed:** [bug 25](25-false-replica-difference.md). |
| A pause between the two clock readings of `publish_links` | **Not run.** By reading, it is one wrong sample of the node's own clock. That is one vote for the median, and moves stamps by at most the permitted second. `ClockGuardTest` covers wrong readings. |
| Repeated `intends_to_write` reads starve writers | **Fixed:** `renewed-intents-starve-writers.md`. |
| Stamped rows sort against real time | **Partly fixed:** [bug 23](23-stamps-in-real-time-order.md). |
| A duplicate with a new `id_partition` | **Fixed:** `resend-with-new-id-partition.md`. |
| `transact` sends a rejected commit twice | **Fixed:** `transact-rejects-without-serial-order.md`. |
| `execute` reads `00001500` as octal | **Fixed:** it is refused. |
| A node with closed standard streams reuses descriptor 2 | **Fixed by reading, not run:** `main` first fills closed descriptors. |
| `sample-config` exits with 0 if its output fails; `--fault-shard` is octal | **Fixed:** bugs [50](50-failed-output.md) and [26](26-shard-arguments.md). |
| A persistent `EIO` on one copy of `identity` or `record` stops every start | **True by reading, and documented:** the node names the file, and `docs/formats.md` says to delete it. |
| Transactions on three shards take 3 s after a leader's crash | **Reproduced, and [later fixed](391-tails-of-failovers.md):** the slowest took 3.1 s after the crash of one remote leader, and 0.7 s after that of the other. All committed. |
| Snapshot reads on upgraded data were hardly tested | **No defect found.** Clusters of `496d624` and `2334fa5` were killed with rows and deletes in tables and logs, and upgraded. Under transfers, all 2,700 local and fresh reads and 72 sums had the right total. |
| Faults with TLS, and the Debian package, were hardly tested | The promise check injects its faults with TLS. The package and its unit are **open** (K67 in `../decisions/loosened-checks.md`). |

The leads about clients, memory and the network are not part of this file.

## Leads in the fixes

Independent testers (models) of recovery and of the fixes left these from reading.

- A verified replica with another history still votes. **True, and harmless:** it counts as no copy, so both other replicas have every epoch that is confirmed, whichever it elects.
  `TwoHistories.SiteThatReturnsAfterManyStartsNeitherFollowsNorLeads` now checks that nothing is confirmed with it and one other copy.
- `shares_history` compares only the durable epoch that is known after a restart. If that precedes the divergence, a late node may truncate its log. **Partly fixed** as the third form of
  [bug 66](66-directory-of-earlier-cluster.md). The rest is harmless by reading: the node has applied none of those epochs, and they are from the last round trip of the history that the operator has discarded.
- `rebuild` for one lost volume clears the markers of all unmounted ones. **As documented,** by reading: it declares every missing directory of the node lost, which is one faulty disk. It deletes nothing.
- Each restart grants a node that is short of space another quarter of it for a catch-up. **Reproduced and fixed:** [bug 122](122-catch-up-uses-a-quarter.md).
- `estimate_correction_bytes_` is reset only by a successful compaction, so it may block small ones. **Reproduced and fixed:** [bug 123](123-estimate-blocks-compactions.md).
- `evict_connection` examines only its first candidate. **Reproduced and fixed:** [bug 125](125-floods-and-eviction.md).
- Deleting the first log segment of a start may discard every store that was checkpointed since. **True only if no later segment remains, and nothing is lost.** In the setup of "Recovery", two runs deleted the first of several segments:
  the store stayed, and a read without Oregon had the deposit. Two deleted all segments of the start: a checkpointed store was discarded ([bug 65](65-store-of-discarded-history.md)), and the read waited for Oregon. All four ended with equal replicas.
- A failover may be slow on a large upgraded store, whose tables are read whole at their first use. **Reproduced and partly fixed:** [bug 127](127-slow-reads-of-upgraded-store.md).
- If all stores are backlogged, leaders hand over to equally backlogged followers. **Reproduced and fixed:** [bug 121](121-handover-to-backlogged-follower.md).

## Leads of later testers

- Simulator seed 3407328 on `2273646`, in which one shard replicated too slowly. **Fixed:** [bug 97](97-unequal-shares-of-packet-memory.md).
- A node whose log has already filled its volume cannot start. **Reproduced and fixed:** [bug 140](140-start-on-full-log-volume.md).
- A catch-up overshot its margin of 32 MiB. **Reproduced and fixed:** [bug 141](141-manifests-not-counted.md). The one run that fell to 6 MiB was **not reproduced**.
- A send that a stream has set aside has no `send_timeout` until it starts. **True by reading, and as before:** such a send used to wait unread in the stream. The client's timeout covers both.
- A client that sends an old `age` may starve others of the overdraft permit. **True by reading, not run.** It needs a forged age, and reaches only the large reads of one shard, because the shards take turns.
- `find_checkpointed_shards` may refuse an upgrade. **Reproduced and fixed:** [bug 99](99-upgrade-refuses-intact-directory.md).
- A body that fails ignores a commit that an earlier release stored outside `id_partition`, and so reports a rejection. **True by reading,** and part of known issue 100: [bug 104](104-transact-rejects-committed-id.md) shows that another payer sends the same bytes.
- A rebuild of 64 shards over a link of 2 MB/s moved 0.6 MB/s, on busy cores. **Reproduced in part, and open:** 100 MB took 102 s and ended with equal replicas. The link was nearly full, because it carried 184 MB. The cause of that excess was not examined.
- With 440 MiB of rows in one shard on a volume of 1 GiB, overwrites were once refused for 60 s without a fault, and once, after a catch-up, until rows were deleted. **Reproduced, and fixed** as [bug 360](360-writes-stay-refused-above-the-reserve.md). The rows almost reach the reserve, half of the volume.
  After 45 MiB of overwrites, writes were refused for all 90 s that the run waited, because a store compacts only once its garbage is half of its live rows. `status` named the node, and writes resumed 17 s after half of the rows were deleted.
- A local read's token was once 356 ms old at a `max_staleness` of 300 ms, at a load average above 150. **Reproduced, and no defect.** Under 234 pauses and isolations, 45,000 such reads were compared with the writers' confirmation times.
  Tokens were up to 737 ms old, but no read lacked a write that was older than 193 ms. The manual bounds only the latter ([bug 22](22-staleness-in-real-time.md)). With a `max_staleness` of 2 s, the same check found missing writes of 1.1 s.
  After a pause of all nodes, in which nothing can be written, a token was 4.3 s old.
- A `transact` call of the shared history load got an id conflict at its repeat, in all 7 runs of one tester. **As documented** since [bug 24](24-transact-reports-other-request.md): each run of that body writes other random values. Another tester's 57,000 calls, checked against today's manual, showed no violation.
- Simulator seed 6064266 on `27dc355`, the one failure in 100,000: two of three sites got an older disk 1.1 s apart, and the third never started again. **Fixed** by bug 117, as [its trace](../decisions/loosened-checks.md#the-simulators-second-restore) shows.
  A related sequence, in which the first site has recovered, is **open** as [bug 160](160-successive-restores.md).
- After a catch-up had made a disk low, new data stayed refused with free space just above the reserve, because that state ends only at 9/8 of it. Deletes were admitted, and ended it. **Fixed** as bug 360 too.
