# Retention and erasure

Until now nothing expired: request ids, their results and the history filled the disks, and a look-up returned a deleted customer's values forever.
[docs/internals/retention.md](../../docs/internals/retention.md) describes the result. These are the choices behind it.

## Requests from a clock that is ahead

A row must outlast the time of its request, or a resend is neither refused nor recognized.

| Option | Verdict |
|---|---|
| Abort a send whose time is over 60 s ahead, and keep every row 60 s longer | The first design. It makes a wrong client clock an outage, keeps half again as many rows at a retention of two minutes, and does not protect the UUIDv7 rows that were stored before the retention was set. |
| Delay the send like one with a token | Every client that is a few seconds ahead would be slowed or aborted. |
| Let the row expire by the later of its stamp and its request time | Chosen. The time of a UUIDv7 is in the key. A declared time is stored only if it is over a second ahead, so ordinary rows and log records do not grow. |

One in 64 random byte strings has the version and variant bits of a UUIDv7, and a random time in the next 8,900 years. Accepting only the years 2020 to 2099 leaves one in 7,000 with a long life.
A bound that moves with the clock would be wrong: an id that had no time at its first send could have one at its resend.

## Results

Results do not name the partitions that they came from, and are stored with other partitions, on other shards. So an erasure cannot find a customer's values in them.
Dropping all results at each erasure would take them from other customers' resends without anybody having asked. So `erase` needs a retention of results, and waits for it.

With only a retention of ids, the horizon of results advances only while an erasure is pending. Otherwise tables would be rewritten to strip results a second before they are dropped.

## Tables

- Time windows for compactions were planned, and not built. Rewriting a table alone when its oldest data is an eighth of the retention overdue bounds the disk in the same way.
- The summary of a table has a clock range for each configured prefix. Grouping items by their stems, independently of the policy, left tables whose groups were too coarse, which would be rewritten again and again.
  Now a table from before a prefix is rewritten once.
- Two rows of one id need no comparison of stamps. The older one has expired by the horizons of any checkpoint that has the newer one.
- A write to an expired item succeeds, where the design rejected it. A rejection would stop the import of every old export, and need a new reason in five libraries. That [now holds only for copied history](plain-items-and-history.md).

## Where values hide

Besides tables: the log, its recycled spare file, the stale tail of a recycled segment, and the templates of packed epochs, which every checkpoint stores
(`CheckpointAfterDiscardedTemplatesHasNoValueOfEarlierRecords` shows that they do). A purge covers all four.

## Measurement

One run, on an otherwise idle machine with 32 cores: a local cluster with `retention set --request-ids 2m --history h/=2m`, and `bench payments --rate 250000 --duration 360 --request-ids random` with 40 million accounts.
Sizes are the sums over all five nodes, in MiB. The load began at about second 35.

| Second | 93 | 153 | 183 | 243 | 303 | 364 | 394 |
|---|---|---|---|---|---|---|---|
| Tables | 3,775 | 7,327 | 8,531 | 8,544 | 8,905 | 8,900 | 9,147 |
| Logs | 4,398 | 8,110 | 9,956 | 10,496 | 10,304 | 10,304 | 10,304 |
| Resident memory | 20,940 | 21,349 | 21,533 | 21,737 | 21,868 | 21,948 | 21,989 |

- All 90 million transactions were confirmed, and the audit passed. The p99 excess was 12.9 ms, and its median in each 30 s stayed between 9.3 and 11.4 ms. The worst second had 44.5 ms, and the p99.9 was 80 ms.
- Tables grew by 59 MiB/s before the first expiry, and by 3 MiB/s afterwards. Replaced balances that await a merge are the likely cause, but that was not checked. Memory still grew by 1 to 2 MiB/s.
  So six minutes do not prove that 30 stay flat.
- The servers took 47.2 us of CPU per transaction. An earlier commit took 27.3 us in a run of 10 s with UUIDv7 ids and no retention. The shares of the random ids, of the longer run's merges and of the expiry were not separated.
  Rewrites of merged request tables are the first suspect; time windows would avoid them.

### Thirty minutes

One run of `scripts/benchmark_depth.py retention` on `4d30a1be`: 250,000/s on a million accounts, with random ids and a retention of two minutes. It had 16 cores to itself, but shared its disk with eight developers' builds and clusters.

| Minute | 2.5 | 5 | 10 | 12.5 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|---|
| Tables | 6,427 | 6,116 | 6,245 | 6,546 | 6,436 | 6,547 | 6,368 | 6,418 |
| Logs | 8,750 | 9,885 | 9,732 | 9,865 | 9,931 | 9,747 | 9,752 | 9,775 |
| Resident memory | 6,643 | 7,216 | 7,280 | 13,238 | 14,006 | 13,970 | 13,874 | 13,857 |
| Write buffers | 2,496 | 2,217 | 1,653 | 5,862 | 1,956 | 1,716 | 1,446 | 1,630 |
| Retained versions | 171 | 161 | 125 | 359 | 351 | 262 | 536 | 693 |

- The audit of 450 million arrivals passed, without an unknown outcome. Disk use was flat.
- From second 683 to 783, and briefly at 1,150, the syncs were slow (`log_sync_delay`), probably because of the other users of the disk. There were 18 elections, and 2.2 million arrivals (0.5%) were refused or dropped.
- **Memory was flat before and after that stall, but not across it.** The write buffers filled, and the allocator kept their memory: 2.8 GiB a node, within the budget. Retained versions grew in the last ten minutes, for a cause that was not traced.

## Found on the way

- A filled `id_partition` keeps the stamp of the row that it copies, and would have expired before the request that filled it. It now stores a time of its own.
- An expired send must not fill an `id_partition`: it has no outcome to copy.
- The cluster's own writes of its topology had no request time, so no node could have been added under a retention of ids.
- Seed 504 reported a history row missing within its retention. The simulated store was wrong: it dropped, without a version, a row that was resolved after its expiry, so a snapshot between the two lacked it.
  The real store keeps such a row for that snapshot (`SnapshotBeforeAnExpirySeesARowThatIsResolvedAfterIt`). The check is unchanged.
- Horizons that advanced while the wall clock stood still kept the simulator's logs from settling. A leader now logs none that cannot move.

## Open

- The refusal while writes lack a time rests on the memory of the leaders, which a restart of all of them loses. Logging it was rejected: a cluster without a retention would then have its records.
- The files of a discarded damaged store, and a partly received snapshot, are not purged. They go when the rebuild ends.
- A resend that fills an `id_partition` can copy results into a shard's log just after that shard's purge, if the shard of the original row has a lower horizon.
- The libraries have no `delete_range`; only the command has the loop.

The resulting rules are [beside the code](../../src/protocol/retention/README.md).
