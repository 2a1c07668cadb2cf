# The write-ahead log

## Problem

At 1,000,000 transactions/s a node appends about 120 MB/s from 38 replicas, and every confirmation waits for two
syncs. A log per replica would need 38,400 syncs/s in all, and the disk gave at most 32,000.
The log must also tell a
torn tail from corruption, and must never trust a sync that failed.

## Decisions

- **One log per node, one writer thread, O_DIRECT into recycled segments.** Earlier probes of the disk gave 0.17-0.26 ms
  for a recycled O_DIRECT write of 32 KB, against 0.34-0.57 ms for a growing buffered one.
- **No preallocation.** Segments grow until the retention is reached, and are recycled from then on. A growing O_DIRECT
  file is only about 0.05 ms slower, and a new node opens in 10-15 ms and uses a few pages of disk.
- **At most one sync per 0.5 ms**, or per 1 or 2 ms after a frame of 24 or 96 KiB, unless there is a backlog. A sync costs 43-147 us of CPU whatever its size, so
  five unpaced writers would take about two cores. The price is 0.5 ms of confirmation latency on average. The unpaced
  variant was estimated, not run. [The node's ticks](threading.md#common-ticks-and-shared-threads) have since replaced these pauses.
- **One page-aligned frame per sync.** Only the last frame can be torn, so any valid later frame proves corruption.
  Padding adds 1-2% at the benchmark's rate (604-612 bytes written for 600). Packing frames into a shared last page
  would save that, but a torn write could then destroy synced bytes.
- **A random salt per segment** instead of the segment number. Payloads are user data, and could otherwise contain a
  page that looks like a frame.
- **Recovery copies the last frame into a new segment.** Syncing it again proves nothing after a failed sync, and
  rewriting it in place endangers it if it was synced after all.
- **An empty frame after 200 ms of idleness.** Without it, damage to the last batch of a quiet node looks like a torn write.
- **Relocation.** The first design only asked a shard for a checkpoint. A shard without a quorum cannot apply its
  epochs, so its checkpoint never advances, and the log would grow for as long as the other shards write. Its epochs are
  now copied to the end of the log when they pin twice the limit.
- **Reads for slow followers** fetch each epoch by its own offset, with `POSIX_FADV_WILLNEED` for a whole batch. Reading
  whole frames would need no index of 16 bytes per epoch, but would read the log once for every shard.

## Measurements

`storage_benchmark` (method in `storage-layout.md`), with 250 bytes of log per writing transaction. The machine was
oversubscribed, with load averages of 44 to 150 on 32 cores.

| | Result |
|---|---|
| CPU of the log's threads per transaction, three copies | 1.0-1.6 us, mostly in the kernel |
| Mean write and sync | 2.0-2.6 ms in the quieter runs, 3-8 ms in the others |
| Restart with a log of 315 MB; 630 MB; 2 GB | 0.5-1.0 s; 1.1-1.4 s; 6.1 s (load average 150) |

A restart reads and verifies the whole retained log, so its time grows with `log_retention`.

## The cost of a sync

Writes of 32 KB with O_DIRECT, three alternations on the development machine (Linux 6.18, ext4 without a journal):

| File and calls | CPU, us | Context switches |
|---|---|---|
| Recycled, `fstat` and `fdatasync` | 155-194 | 4.0 |
| Recycled, `fdatasync` | 130-169 | 3.3-3.6 |
| Recycled, `O_DSYNC` | 124-157 | 3.3-3.5 |
| Growing | 170-195 | 4.0-4.9 |
| After `fallocate` | 145-195 | 4.0 |

The log called `fstat` before each sync, to tell files from directories. Since Linux 6.13 that gives the next write a fine-grained
timestamp, so each sync also wrote the inode. The call is gone, and after a frame of 96 KiB or more the log waits 2 ms instead of 1.
Together they took the benchmark from 1.76 to 1.23 us per transaction. Five busy logs still cost 0.55-0.75 core at low rates.

## Not tried

LZ4 on frames would cut the disk's largest stream (600 of about 1,100 bytes per transaction) for roughly 0.7 us of CPU.
Indexing the segments that checkpoints cover in the background would make a restart independent of the retention.
