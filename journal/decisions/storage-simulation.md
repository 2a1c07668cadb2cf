# Storage simulation

## Problem

In `496d624`, a compaction could delete a live table. It took a snapshot with two identical tables, a restart, and a
compaction of only one of them. No test could combine these. The protocol's simulator has its own log and store. The store's
model test had one node, no snapshots, no crashes and a new random value in every write. Fault runs on real processes are too
slow to pass many compactions, and do not replay.

## Where to put the seam

| Option | Assessment |
|---|---|
| Interfaces for files, threads, locks and clocks, passed through `src/storage` | Not built. It touches most files of the store, adds virtual calls to the workers' locks, and every redesign has to keep it. It could not have run `496d624`'s store as it was |
| One thread that runs the pools' tasks in a random order | Not built. Tasks block on the log and on each other, and a task would be atomic, which hides the races within a flush or a compaction |
| Fibers | Not built. The store has `thread_local` buffers that are live across writes |
| **Define the C library's functions in the test program** | Chosen. Real threads pass a semaphore, so one runs at a time. The real `File`, `ThreadPool` and `std::filesystem` run too, and the product has no test hook |

The price is a dependence on glibc, a thread switch through the kernel, and threads that never end: a crash just stops
scheduling them, so each seed gets a process of its own. Limiting `malloc` to one arena without `mmap`, and disabling huge pages, cut
the system time of 20 seeds from 4.8 s to 2.5 s. A seed takes about 0.3 s of CPU time, and about six times as long with AddressSanitizer.

Three sources of randomness escaped the seed, and were changed in the product:

- `absl::BitGen` mixes in `std::random_device`, which uses a processor instruction. File ids now come from `getentropy`.
- The secret of the keyed hash is drawn by a static initializer. Two forked runs share it, so only two separate programs differed.
- The store sorted pairs of a cost and a pointer. It changed 1 of 100 seeds, again only between programs.

The first guess was that running every twentieth seed twice proves determinism. It missed the last two, so a test also compares
the traces of two programs.

## The fault of `496d624`

The first version of the simulation ran the storage of `496d624`, changed only in the two lines that drew from
`absl::BitGen`. Its writes include patterns with few distinct values. Nothing in it orders snapshots, restarts or compactions.

| Storage | Seeds 1 to 1,000 |
|---|---|
| `496d624` | 23 fail, the first at seed 24: a live table is missing |
| The same with one `Table` object per file | None fails |

The deletion by a compaction, the known form, was 2 of the 23, the first at seed 355. In the other 21, a second snapshot after the
restart preceded the deletion: it reuses one of the two objects and marks the other obsolete. That form was not known.

## What else it found

| Finding | Seeds | Result |
|---|---|---|
| A process stops between creating a store's placeholder file and syncing it. No later process synced it, and after a power loss the node refused its empty directory | First at 141 | Every start syncs the stores' directories |
| An existing, empty data directory was never synced in its parent, so a power loss could take all of it. Journaling file systems order these changes, but POSIX does not | 2 of 2,500 | Creating a storage syncs the ancestors |
| A missing manifest was taken for a store without a checkpoint, and its tables were deleted. Only a gap in the log revealed that, and there is none after a snapshot that no epoch has followed yet. The replica then lacked epochs without knowing it | 1 of 8,000 | A marker file says that the store has had a manifest. The model no longer excuses any silent loss of a checkpoint, unless both files are damaged |
| After damage has cost the end of the log, a read below the checkpoint can return a replaced epoch | 1 of 3,000 | No fault: the leader compares each epoch's term with its cuts. The port now states that duty |
| Damage removes the segment with a recovery's `kDamaged` mark before any batch follows it, so the witnesses see no lower sequence | 1 seed | Not changed. The next recovery finds a gap between checkpoint and log again, if there is one; in that seed the log was complete. The model accepts it |

After these changes, seeds 1 to 10,000 passed, with 85,000 power losses, 7,500 failed syncs and 22,000 damaged files.

A simulated disk with blocks of 16 KiB confirmed a suspicion about `O_DIRECT`: the node failed with a bare `EINVAL`. Supporting such
disks needs frames of their block size, because a torn block would damage the synced frames in it, and buffered writes have the
same problem. The node now refuses them with the cause. No such real disk was tried.

## Can the checks fail?

One line of the storage was removed or changed at a time, and up to 600 seeds were run. Seed numbers in this file are those
of the simulation at the time: any change to it or to the storage gives a seed another run.

| Change | First failed seed |
|---|---|
| A completed read does not wake the worker | 1 |
| A received table is not synced | 1 |
| A stamped write does not invalidate the row cache | 1 |
| A write does not cancel a pending cache fill | 14 |
| The output of a discarded compaction is not removed | 15 |
| The log serves epochs from before a snapshot | 98 |
| New tables' names are not synced before the manifest | None at first; 6 after the change below |
| A start does not write the manifest again | None. Probably the start's sync of the directory covers it |
| A retired segment's rename is not synced | None. Probably because recovery now skips an invalid oldest segment |
| A snapshot's tables appear before its event | None. Nothing reads a store that receives a snapshot |

At first, a crash chose among eight kinds of operations evenly, and kept each directory change with one probability. That rarely
produced the one bad state: a crash at the directory's sync, which keeps the manifest's rename and loses a table's name. Now seeds
weight the kinds, syncs above all, and a power loss often drops exactly one change.

Seeds 1 to 150 executed 97% of the 3,322 lines in the `.cc` files of `src/storage` (gcov). Most of the rest are refusals of
foreign directories, waivers, requested flushes, blocks with a valid checksum but invalid content, and the shrinking of the row
cache.

## Limits

- Threads are preempted only at locks, waits and file operations. Races between atomics are left to ThreadSanitizer.
- The model of epochs replaces the protocol, so no run has both the real protocol and the real store.
- A shard gets at most about 24 MiB of writes. Limits that need more, such as that of a 1 GiB write buffer, are not reached.
- Directories are never unmounted; `tests/storage` covers that.
- The seeds of the program never split a store. `SimulatedFork` does, on one node, with kills and power losses at random file operations.
