# Damaged, missing and deleted files

## The problem

Three faults had one cause: the storage knew only two states, intact and lost, and chose between them by itself.

- Any corruption discarded the whole node. One flipped bit in shard 0 on one node and one in shard 1 on another left every shard of
  both with two recovering replicas, and recovery needs both other copies. The discarded data stayed in `damaged/` during the
  rebuild, which a disk over half full cannot hold.
- A missing or empty directory counted as a lost disk. The node registered a higher start count, so the real volume was stale when it
  returned. A late mount at two sites stopped the cluster for good.
- `fdatasync` on an unlinked file succeeds. A follower whose segments were deleted counted as a copy until the next scrub, ten
  minutes later, and 97 writes were confirmed with one copy on disk.

## Marking one replica

| Option | Result |
|---|---|
| A list of damaged shards in the node record | Rejected. The record is opaque to the storage and is saved by another thread, so the end of a recovery would need a save that is ordered with the log. |
| A new field in the vote state | It works, but changes the encoding of every segment header and vote record. |
| A reserved value of `recovered_start` | Chosen. Elections already carry the field along, and the end of a recovery already overwrites it. The protocol changes in one comparison. |

The log's recovery writes the marks into the segment that every start creates, which gets its name atomically. Stores and segments are
discarded only afterwards. The tests fail the repair at each of its syncs in turn.

The end of a recovery used to replace the stored vote with the leader. A replica that keeps its vote may have voted for itself in
that term, so it now keeps an existing vote.

An error names its shard through the path in its message. A typed field would be tidier, but the `corrupt` file of format version 2
has only the message, and has to be understood too.

## The shared log

Each segment header has every shard's vote and last index. So the replay can restart behind a damaged segment, and only shards whose
checkpoint does not reach that point recover. A damaged frame in the last segment may have held any shard's vote, so all replicas
recover, but from the intact prefix.

Skipping single frames would save a few more shards. It was not built: a lost frame may have replaced epochs, which the later frames do
not always show.

The first version kept every intact checkpoint. But a replica without epochs needs a snapshot if the leader's log no longer reaches its
checkpoint, and stores it beside the old tables. So it now keeps the checkpoint only while the free space covers both.

A discarded store is moved into the snapshot receiver's directory, which is cleared when the leader's manifest arrives and before
the first table does. Deleting it at once would be simpler, but a bug that damages all three replicas would then leave nothing.

`identity` and `record` have two copies. The record is saved at most once a second apart from starts, so that adds two syncs a second.
Using the previous version as the second copy would add none, but could forget a start that the node has acknowledged as a witness.

## Missing directories

A missing file is damage, but a missing or empty directory may be a mount point, at any level. Stores used to get their directory at
the first checkpoint, so its absence proved nothing. An empty manifest for each would cost two syncs per shard at every start; an
empty `present` file costs one, once.

The operator's decisions are commands that change the directory, not server flags. A flag stays in the unit's environment. For
`--waive-site`, letting the node record remember that the site has returned does not help, because a stale disk has the older record.

## Deleted files

| Option | Result |
|---|---|
| `fstat` and the link count after each sync | It misses a renamed or replaced directory, and reading a timestamp makes the next sync write the inode on Linux 6.13. |
| `statx` of the path for the inode only | Chosen for the open segment: 1.4 to 1.6 us in a loop, against about 100 us of CPU for the sync. |
| inotify for the other files | Not built. It needs a watch per shard within per-user limits, and must tell the node's own removals from others. |
| Polling each directory's timestamp | Chosen. Files are looked up only after a change, and once more at the next poll, since timestamps are coarse. |

A removal writes no `corrupt` file, because a moved directory may return intact. Overwriting or truncating a file in place is still found only by a
read, the scrub or a start.
