# Bug 30: a loop of `tideline sum` filled the disks, and the nodes exited

**Found by** an independent tester (a model) of snapshot reads.

**How it showed.** On volumes of 600 MiB with 23 MiB in the write buffers, writes were refused after 11 sums, and all three nodes had exited after 48.

**Cause.** Every pin wrote its own copy of the buffered items to temporary tables, without a look at the free space, and a failed write of such a table
stopped the node. A pin also kept the tables that compactions had replaced, again without a limit.

## Fix

The node tells its storage the disk reserve, and each store measures its own volume.

- A pin writes tables only if 1.5 times the reserve stays free. Otherwise it keeps the buffers and sorts them for each page, so `sum` and `export`
  also work on a disk that refuses writes. Buffers that a checkpoint has retired count against the memory for old versions, and the pin is dropped if writes need it.
- Below 1.25 times the reserve, a store drops every pin that has temporary or replaced tables. Writes are refused only below the reserve itself.
  The gap between the two thresholds keeps new pins from evicting old ones.
- A failed write of a temporary table removes the files, and the pin continues from memory.

| Rejected | Why |
|---|---|
| Add 128 copies of the buffers to the reserve | Writers would be refused for reads that never come, and replaced tables would still have no limit. |
| Refuse pins on a low disk | That is when an operator wants an export. |
| Always read from the buffers | A long pass would hold a second set of write buffers, and sort them for every page. |

## Tests and cost

`PinDiskSpaceTest` in `tests/storage/versioned_read_test.cc`. The storage simulation reports no free space in three of ten calls, so it compares
pages from memory with its model too.

A store with pins calls `statvfs` ten times a second, off the worker. Near the reserve, pages are slower, and a pass fails as `snapshot_expired` if all
three copies have had to drop its pin.
