# When an archive may delete

Two promises pull against each other: every instant of `--keep` stays restorable ([bug 178](../bugs/178-clock-jump-prunes-archive.md)), and erased values are gone after it
([bug 207](../bugs/207-erased-values-outlast-keep.md)). The options below were compared by reasoning. Only the chosen ones were built, and the numbers are calculated.

## The age of an instant

After most clocks have jumped 30 days ahead, the cluster's clock stays there for 30 days.

| Option | Problem |
|---|---|
| The newest clock minus `--keep`, as before | The jump deletes everything. |
| The lower of that clock and the local one | Archivers run on the nodes' hosts, so their clocks jump too. Instants from the 30 days stay for 37. |
| Modification times | A directory on the same host has the same wrong clock, and a copied archive looks new. |
| A pace by the archiver's monotonic clock, as for expiry | It needs stored state to survive a reboot with a wrong clock, and `archive prune` has no such clock. |
| Ignore steps between two objects that are much longer than the others | Nightly backups consist of such steps, and would never be pruned. |
| **Chosen:** the lowest of the three clocks, and at most 1 s for each epoch | See below. |

An idle leader logs its clock every 100 ms, or every 800 ms with 1,024 shards, so the number of epochs bounds the time for which a shard has run. The names of objects have that number,
so the rule needs no state and no read. It uses only shard 0.

If the store's clock is right, as with S3, a jump deletes nothing. If all three clocks jump, one object of 5 s counts as 50 s on an idle shard, and as 42 minutes at 500 epochs a second.
That is looser than the rule for expiry, which is twice real time. A `heartbeat_interval` above 1 s makes an idle cluster's instants stay longer than `--keep`.

A period without epochs is an outage or a jump. It counts as far as the shard has run since, which is the most that the rule for expiry permits. Counting it at once up to half of `--keep` would let a jump delete that half.

## Tables with erased values

Unused tables stay for a day, so that uploads and prunes need no lock. A shorter day would have to be below `--keep`, and above the longest upload.
Locks, or objects that announce an upload, would be ignored by archivers of 0.3.0.

A manifest already names the last complete purge. So the day stays, except in the prune that deletes a base from before a purge. That one deletes the unused tables that are older than the kept
base after the purge. An upload in progress can lose a table that way only if it has run for `--keep`, or if its replica shares an old table that the last base has dropped.
It looks for all its tables again before it writes the base, and starts again if one is gone. A table that is deleted between that check and the write leaves a base that
`backup` and `archive status` report, and that restores and prunes skip.

An archiver learns of a complete purge by `OpenCheckpoint`. That call pins tables, and a purge waits for pins, so the request names the last known purge, and the node pins nothing before a later one.
