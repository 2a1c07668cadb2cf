# The pause of a split

## Problem

A child's partitions wait from the topology's change until the child has a leader. [Bug 248](../bugs/248-split-pauses-for-seconds.md) lists the causes and the fixes.

## Where the time goes

Five nodes on six cores, `payments` at 30,000/s, and 20 splits, on a disk that other jobs used. Times are from the nodes' logs, in ms, as the median and the worst of one run each.

| Phase | Before | After | What remains |
|---|---|---|---|
| The topology reaches the parent's leader | 206; 437 | 92; 197 | Two nodes' saves, and one way |
| Drain, until `Split` is appended | 317; 602 | 305; 713 | The open cross-region transactions, and a round trip until their ends are applied |
| Until the home has its replica | 198; 1,003 | 175; 1,135 | A round trip for `Split`, a flush and the syncs |
| Election | 173; 1,089 | 161; 265 | Two round trips |
| All | 888; 2,081 | 705; 2,201 | |
| Worst p99 excess of 250 ms | 1,540 | 901 | |
| Sends answered as unknown | 46 | 0 | |

The second run still had 13 syncs in the fork, and its worst splits met stalls of the disk on all three copies at once.

With all fixes, one run of `scripts/benchmark_membership.py grow` at 250,000/s on a quiet machine confirmed every request. Each site's nodes led 7 and 6 shards, or 6 and 6.
The worst p99 excess of 250 ms was 414 ms while growing, **1,081 ms while splitting (target: 1,000)** and 471 ms while shrinking. The 64 splits took 69 s.

## Options

| Option | Verdict |
|---|---|
| Repeat the election at once when a voter's process id has changed | It still costs two round trips. Keeping the id removes the cause |
| List the child as an empty replica during the drain, and fill it like a snapshot | It saves one more sync, but the storage would have a replica that no worker knows |
| Serve the child before its directory is durable | A crash would lose acknowledged epochs |
| Skip the child's pre-vote | It would save a round trip. But a vote counts only from a process that was heard before the election began, and the pre-vote provides that |
| Check the drain against the leader's locks instead of the applied state | It would save a round trip, and was not tried |
| Compute a child's worker from the topology alone, in each thread | Threads see different versions of the placement. They share one table instead, whose entry changes before any worker knows the child |

A shard that moves keeps the worker that the node's start gave it, because that worker has its vote state.
