# Backup and restore

## The problem

Release 0.2.0 had two ways to keep a copy. Copying the data directories needed all nodes stopped, since copies of running nodes gave a cluster
without leaders (issue 61). `export` ran online, but has no request ids: after an export was loaded into a new cluster, a repeated transfer paid twice.

## Physical or logical

| | Epochs and tables as stored (chosen) | Rows through snapshot pages |
|---|---|---|
| Request ids | Included | Pages have none |
| A second backup | The new tables | Everything again |
| Any instant | Replay of the log | Needs a second log format |
| Restore into the same shards | Copies files | Writes every row again |
| Cost | Every release must read the stored formats of earlier ones | |

A stored key names no shard, so tables can still be routed into another layout. `tests/archive` has a sample archive, so that a change of a stored format
fails a test until the archive's reader handles it.

## Reading a replica

| Option | Result |
|---|---|
| One stream for each shard | Not built. Each would hold one of gRPC's 64 synchronous threads, and a node has 38 replicas by default. A paused node would need a separate timeout. |
| Unary calls, every 0.5 s (chosen) | A deadline detects a paused node, and changing replicas needs no state. |
| Reading only from the disk | Not chosen: the log is written with `O_DIRECT`, so each epoch would cost a disk read. |
| A cache of the last 2 s, while there is a reader (chosen) | The hook in the applier is one line. It holds pointers, within 1/64 of the memory budget. |
| Checkpoints through `SnapshotSender` | Not used. It keys its pins by follower and answers through the worker, and a backup needs neither. |

A replica that is cut off answers "no new epochs" for ever, so a reader that gets nothing asks the other two.

## Decisions

- **No lease among archivers.** The standby archivers look at the archive after a delay, and upload what is missing. The cost is that the newest instant
  stays about 20 s old while a site's archiver is down.
- **Whole objects in memory.** A table has at most 256 MiB of rows, so one AEAD call replaces a streaming cipher, and one `PUT` a multipart upload. Four uploads run at once.
- **The instant is part of the cluster id** when nodes are restored separately. Nodes of different instants would split transfers. A field in the handshake
  and the data directory would do the same, but the id is already compared in both, and in tokens. The cost is one edit of the cluster file.
- **`init` runs in a subdirectory, and its files are copied last.** Running it first would leave, after a crash, a directory that starts as an empty node of the new cluster.
- **A completed backup leaves a marker.** Without it, losing the last log object of one shard made a restore fall back to the previous backup in silence.
  A continuous archive has no such marker, so a restore prints its instant.
- **Archivers take flags, not a table in the cluster file.** No node needs to know them yet.
- **The S3 test runs Ceph's gateway.** It first used SeaweedFS, which Debian does not package, and was skipped wherever that was missing. Ceph takes about 20 s to start, but apt installs it.

## What was wrong at first

- An archiver that was told to stop read the log once more and uploaded it. The test "put, `cluster down`, restore" then lacked the put: followers
  had not resolved its clock yet. It now takes a fresh clock from the cluster, and copies until every shard resolves that.
- A prune counted `--keep` from the machine's date, so one wrong date would have deleted all history but the last base. It now counts from the newest instant.
- A table was deleted if two prunes a day apart found it unused. A base could have named it in between, and an upload could be relying on that base.
  Now every prune in between must agree, and each looks before it removes bases.
- A backup started at the state of the first replica that answered. One that had been cut off for longer than the others keep their logs gave a start that
  no log continued, and the backup timed out. It now takes the newest of the three.
- All 16 threads of a task loop waited for the same deadline. With one waiter, five archivers used 0.47 cores instead of 0.75 (the latter is a single run).

## Measurements

One machine with 32 cores ran five nodes, 64 shards and a directory archive. Other work kept its load average between 40 and 100, so all times are noisy.
They are single runs unless stated. Nothing was measured at 250,000 transactions a second, on 40 million accounts, or through S3.

| Data | Backup | Restore, same shards | Restore, other shards |
|---|---|---|---|
| None | 1.2 s | 0.9 s | |
| 1 million accounts, 20 MiB | 1.6 s | 0.9 s | 1.6 s |
| The same after 1.1 million requests of `payments` | 4.4 s for 88 MiB, to a new archive | 2.3 s, from the first base and 94 MB of log | |
| 138 MiB of 60 KB values, in 5 shards | 1.5 s | | 2.7 s |

`payments` at 20,000 a second, alternately without and with five archivers, for 8 s each:

| | Without | With |
|---|---|---|
| p99 excess, ms | 44.5, 44.5, 45.1 | 47.1, 42.5, 54.3 |
| CPU of the nodes per transaction, µs | 191, 193, 196 | 201, 205, 208 |
| CPU of the archivers, cores | | 0.47, 0.47, 0.49 |

That noise cannot show whether archivers add less than 2 ms. Their cost to the nodes, 5 to 6%, has not been profiled; it includes each archiver's catch-up
from the disk after its start. The newest restorable instant was at most 5.6 s old under this load. On an idle cluster with one site paused and its archiver
killed, it was at most 20.2 s old.

## Not done

- An archiver needs the archive to start. One that is restarted during an outage spools nothing until that ends, and relies on the others.
- S3 was tested only against SeaweedFS 4.18 and Ceph 16, with path-style addresses. Credentials are never renewed.
- The shard map is fixed in the object `cluster`, and readers take a shard's nodes from the cluster file. Splits and moves will have to change both.
- A reader stays with a replica that lags but still advances. Only the other sites' archivers then keep the archive recent.
- Archivers have no metrics; `archive status --max-age` serves alerts.
