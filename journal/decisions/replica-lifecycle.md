# Creating, deleting and forking replicas in a running node

## Problem

A node derived its replicas from the placement at each start. Once the placement names only the desired copies, a replica that has not arrived yet looks
like an unmounted volume, and one that has not been released yet would be ignored although it holds acknowledged epochs. A split also needs a store that
starts with another one's rows, while the range is paused.

[The storage formats](../../src/storage/README.md#creating-and-deleting-replicas) have the order of the steps. `ReplicaManager` performs them.

## Where the set is stored

| Option | Verdict |
|---|---|
| In the log, as the design proposed | The check for missing volumes, `rebuild` and the opening of the stores all precede the log's recovery, which needs the stores' checkpoints. A lost log would also lose the set |
| The directories that exist | A missing directory must stop the start, because it may be a mount point |
| A marker file for each shard | One deleted marker would silently give up a store |
| One file in two copies, like the node record | Chosen. It costs four syncs for each change and each start |

The file and the log can disagree after a partial restore. A listed shard without epochs was already handled. For an unlisted shard with epochs, the
start raises the bound to their end, so the node's votes stay safe, and it leaves the files. Only a directory that the list calls obsolete is ever removed.

An empty directory has no list, so `rebuild` starts from the desired copies. Starting without any would be simpler, but a waiver needs the history
replies of the rebuilt node's replicas.

## Who has the vote state meanwhile

A rebuild drops the shard's messages until the storage returns the vote state. That does not work for a fork, which another worker starts, and it would
silence an arbiter while it becomes a copy. So `Arbiters` takes the state at a deletion, answers during a creation, and hands it over once it is synced.
The storage never writes a vote state for these changes. It only waits for the worker's.

## Erasure

A purge removes old log segments only if one of the node's stores asks for it. The epochs of a deleted replica could therefore outlive an erasure in a
quiet log. Purging at each deletion would force a checkpoint of every store for each move, and cost lagging followers their epochs. So the node purges
only if those epochs are still there after five minutes; a busy log has recycled them by then.

## Foreign rows

| Option | Verdict |
|---|---|
| Filter in ordinary merges only | Runs of request ids are concatenated and never merged, so they would keep both halves until they expire |
| Describe each table's tag range | It says nothing about request ids, which sort by id, or about one named partition |
| Stamp each table with a hash of the ownership under which it was written | Chosen. A table with another stamp is rewritten by the code that rewrites overdue tables, with its space checks and its part in purges. A merge that began before the split stamps its output with the old hash, so no race needs a rule |

The cost is that both stores read all shared tables once, even when one partition leaves. Flushes of later checkpoints test no row.

A parent's checkpoint that narrows the ownership counts as having the split's clock, as one with new horizons does. Without that, an idle shard would
serve an earlier pin from the narrowed tables (`ForkTest.ParentDropsTheChildsRowsButNotForAnEarlierPin`).

The child's leader may tell a slow node to create an empty replica just before that node's fork. The fork then replaces it, because the alternative is a
snapshot of the whole parent.

## Tests

`ReplicaLifecycleTest.SurvivesACrashAtEverySync` and `ForkTest.SurvivesACrashAtEverySync` stop the storage at each sync in turn and reopen it. They model
a killed process. They do not drop unsynced directory entries, as a power loss may.

`MoveFaultTest` and `SplitFaultTest` kill real processes at each stage. Two further runs of `payments` at 6,000/s on five local nodes had a kill about every
four seconds for a minute, one with 25 random moves, and one with 12 moves and 14 splits. Both passed the audit, and all replicas were equal.

## Not done

The table of workers is still fixed at a start, with a plain rotation for the shards that the node lacks. The shards of one home site are a site count
apart, so a joined node with five or ten workers in a cluster of five sites gets them on one or two workers until it restarts. Adding one step to the
rotation after each least common multiple of the two counts spread them evenly in a unit test. It also changes the schedules of the simulator's pinned
seeds, so it was left out.
