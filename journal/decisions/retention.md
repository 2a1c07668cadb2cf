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
- A write to an expired item succeeds, where the design rejected it. A rejection would stop the import of every old export, and need a new reason in five libraries.

## Where values hide

Besides tables: the log, its recycled spare file, the stale tail of a recycled segment, and the templates of packed epochs, which every checkpoint stores
(`CheckpointAfterDiscardedTemplatesHasNoValueOfEarlierRecords` shows that they do). A purge covers all four.

## Found on the way

- A filled `id_partition` keeps the stamp of the row that it copies, and would have expired before the request that filled it. It now stores a time of its own.
- An expired send must not fill an `id_partition`: it has no outcome to copy.
- The cluster's own writes of its topology had no request time, so no node could have been added under a retention of ids.
- Horizons that advanced while the wall clock stood still kept the simulator's logs from settling. A leader now logs none that cannot move.

## Open

- The refusal while writes lack a time is a check of the command. A leader forgets the last such write when it changes.
- A purge does not wait for a node that is down, which then needs snapshots.
- The files of a discarded damaged store, and a partly received snapshot, are not purged. They go when the rebuild ends.
- A resend that fills an `id_partition` can copy results into a shard's log just after that shard's purge, if the shard of the original row has a lower horizon.
- A shard that is split must inherit its parent's whole `RetentionRecord`.
- The storage simulator has no horizons, so crashes within an expiry or a requested purge are tested only by one restart in `ExpiryTest`, and by `tideline chaos`.
- The libraries have no `delete_range`; only the command has the loop.
