# 360: writes stay refused although the disk reserve is free

**Found by** a model, as "overwrites refused on a half-empty disk" in [the suspected bugs](suspected-bugs.md), and reproduced on three real nodes.

**Symptom.** One node had 440 MiB of rows on a volume of 1 GiB. After 17 MiB of overwrites, all writes were refused for the remaining 99 s, with 548 MiB free and a reserve of 512.

**Cause.** The output of a compaction took the free space below the reserve for a moment. That state ended only at 9/8 of the reserve, which the live rows made unreachable.
The manual promises that writes are refused only below the reserve, and resume by themselves.

**Fix.** The higher threshold applies only while a checkpoint or compaction is queued or running. The same load then overwrote 158 MiB in 100 s. It still paused four times, for 8 to 24 s, while garbage took the volume below the reserve.

**Test.** `DiskSpaceTest.IdleStorageAcceptsWritesAsSoonAsTheReserveIsFree`, which was seen to fail without the fix. It covers the rule. Only the run above covers the monitor's report that the storage is idle.

**Cost.** A node at the edge of its reserve alternates between accepting and refusing, and `status` with it.

## Full disks that break no promise

| Case, on three real nodes | Result |
|---|---|
| The node's own rows fill the volume to the reserve, and it is killed | It starts, with all 1,040 rows. Its shards refuse new data, as the limits say. |
| Another file takes every byte | The node exits, and the other two confirm writes. A start fails with the cause, because no segment has a checkpoint ([bug 140](140-start-on-full-log-volume.md)). Once the file is gone, it starts with all rows. |

A start on a volume without a free byte could not serve either, because it could not log. Letting a shard go on beside a running copy that is short of space would silently give up its third copy, so that stays the operator's choice.
