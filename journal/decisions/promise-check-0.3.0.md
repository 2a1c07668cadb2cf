# The independent check of 0.3.0

The program was that of `707b8452`. The scripts that this entry names are not part of the project. One heavily loaded machine, five sites, 5 to 10 shards, a round-trip scale of 0.2.
No confirmed data was lost, applied twice or read out of order. Two finds concern availability.

## Finds

1. **A change of leader restarts the arbiter's 5 s delay.** Kill a site, run `move-leader` 4 s later, and reboot one other node at 7.5 s. The shard then confirms nothing until the site
   returns, although the manual promises an arbiter for failures 5 s apart. `move-replica` during the outage has the same effect. Cause, from the code: `VoterPlacement::is_absent` counts from `term_start_`.
   `handover_delays_arbiter.py` failed 2 of 2 runs, and passes with `--control`. `reboot_beside_outage_with_moves.py` failed 2 of 8 rounds, and 0 of 9 without moves.
2. **A backup that starts while no node answers waits for its whole timeout,** if shards have moved or split. It takes the placement from the cluster file, and starts again only after 60 s.
   The backup is then correct. `backup_started_in_outage.py` takes 61 s, and 1 s with `--control`.

Unexplained: in one run, a harness thread ended 25 s after the cluster was healthy again. That run did not log durations. In two further runs with the preceding faults, the longest request took 8.8 s.

## Promises

| Promise | Check | Result |
|---|---|---|
| Nothing confirmed is lost; a transaction applies whole and at most once | Commits replayed in a sequential model, and compared with returned values and 136 exports | Held |
| Strict serializability | Cycle search over append lists, with real-time edges and without stamps | Held |
| Money is conserved; no overdraft | Strict and snapshot reads of all balances, and the replay | Held |
| An aborted or rejected send has no effect; provisional results equal final ones | Every send's outcome against the rows and the duplicate flag | Held |
| A site that is cut off confirms nothing | Sends within 10 isolations | Held |
| A late retry never pays again | 11,707 retries, of which 2,227 got `EXPIRED`; 5,400 more after restores | Held |
| Snapshots respect tokens, staleness and freshness | 18,034 snapshot reads | Held |
| The feed has each commit once, whole and in stamp order | Compared with the record, across 121 kills of the consumer | Held |
| `restore --at` gives exactly that instant; archivers leave no gap during topology changes | 21 restores, also to other shard counts; `archive verify --deep` | Held |
| Data lasts its retention, and expires, also after an outage | Exports and retries; expiry came 7 s after a 14 s outage | Held |
| Plain items that end like a stamp never expire | Races with `retention set` and splits; purge, export, import, restore, upgrade from 0.2.0 | Held |
| An overloaded send has no effect | 900,000 sends to one hot account, with a kill and a pause; 334,096 refused or timed out on locks | Held |
| A reboot 5 s or more after a site's outage needs no operator | Timed reboots | **Find 1** |

## Counts on the final program

- Seven recorded runs: 96,186 writes (86,852 commits), 40,209 reads, and 322,848 sends. Of those sends, 21 were rolled back, and 169,785 had an unknown outcome, which includes failed connections to stopped or removed nodes.
- 159 fault scenarios: 25 kills, stops or pauses; 29 link faults; 16 reboots of one or all nodes; 38 reboots beside an outage, 20 of them with a waiver; 36 restored disks; 15 empty disks.
- 30 nodes added and 29 removed, 22 splits, 298 accepted moves, 41 backups.
- The checker detected all seven corruptions of a record: a lost list, a lost plain item, a repeated append, a stale read, a changed balance, a repeated payment and a gap in the feed.

A reboot was a kill and the deletion of the node's witness file, so unsynced writes survived it.

## Not checked

Throughput, latency and scale; real power loss; wrong clocks; full disks and corrupt files; TLS and access control; S3 and encryption; erasure; the unordered and shared feeds;
scoped ids and id conflicts; range checks and most expressions; the client libraries; rolling upgrades; automatic repair and automatic splits.

## Afterwards

Find 1 is known issue 170. Find 2 stays open without a test, because it only delays a correct backup. One change of the product followed the check: a write that waits for the record of its plain prefix now requests that epoch at once.
