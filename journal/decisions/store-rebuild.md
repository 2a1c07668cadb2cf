# Rebuilding a damaged store in a running node

## Problem

A checksum mismatch in one table stopped the node. Its next start discarded only that store, but every shard that the node led failed over, and its clients
lost their connections. Moving a replica needs the same two operations as the repair: destroying a replica in a running worker, and creating an empty one.

## Stopping one store

About a dozen places post tasks that refer to a store, to thread pools that all stores share, and one `StopSignal` ended all of them.

| Option | Verdict |
|---|---|
| Keep the old store for ever, and open a new one beside it | Its compactions could still commit a manifest to the same directory |
| Pass a task group to each of those places | A new place that forgets it uses freed memory, and only after a corruption |
| Give each store its own `StoreContext`, whose pools are handles with the store's own `StopSignal` | Chosen. No such place changed, and long tasks already poll that signal |

`StoreSet` closes a store by setting its signal, waiting for the running tasks, and taking their results, which count against a limit of the node. Queued
tasks and tables share the ownership of the context and the signal.

## Replacing the replica

The replica is treated like one whose process restarts with a damaged store: the same incarnation and vote, and a bound at the end of its log. Two details
differ from a restart.

- Its last batch may not be synced. The rebuild waits for it, since the bound must cover whatever the old replica could have acknowledged.
- Replies are matched by process id, so the new replica draws its own. Otherwise a vote or a bound reply for the old one would count for it.

The rebuild's two log records bypass the worker's handle on the log. The barrier that keeps a checkpoint behind its epochs counts records, so it would have
passed two records early. The new store's barrier adds them, and `RunningDamageTest.ACheckpointOfTheNewStoreWaitsForItsEpochs` checks that.

## The worker of a shard

`Topology::assign_workers` runs once per start, and covers the shards without a replica too. Only the child of a split [gets its worker later](split-pause.md), so a replica that is
added goes to the worker that already gets the shard's messages.

[Creating and deleting replicas](replica-lifecycle.md) builds on this.
