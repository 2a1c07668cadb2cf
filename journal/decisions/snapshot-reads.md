# Snapshot reads

## The problem

A strict read of several busy accounts must wait for every undecided transfer on them, and the transfers then wait for it. At
500 transfers/s among 25 accounts, one read of all 25 every 2 s raised the transfers' median from 106 to 3,460 ms. No
scheduling rule removes that: a lock holder that has voted may already be confirmed. Displays and sums do not need the latest
state, only a consistent one.

## The design

The snapshot at clock `s` is the confirmed writes whose stamps are at most `s`. A replica knows from its durable epochs up to
which clock a partition is complete. That **resolved clock** is the minimum of the logged clock, of the clock logged before the
epoch of each open prepare that writes the partition, and of the stamp minus one of each open `Writes` record. Stamp order had
to become a serial order for reads too, so every decision now carries the decider's clock, and rejections get stamps.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Index of open records by partition | Built from the records when a read asks: a heap per partition hash, cleaned lazily | Maintained as epochs are applied | Applying a prepare stores one more word, and decodes nothing. A shard that nobody reads has no index. |
| Order of pin and clock | The clock first, then a broadcast lease that pins it on every replica | Pin one replica per shard, then ask for the clock | The clock alone names the pin, so leases may be lost or repeated, any gateway can continue a pass, and a crash needs no hand-over. It relies on the stores' two seconds of versions, so a slow round raises its clock to at most 0.5 s behind the newest heartbeat. |
| Release of a pin | None; the lease lasts 15 s | An explicit release | Two clients can get the same clock. The first limit of 16 pins stopped a script that sums in a loop, and became 128. |
| Too stale | A lower bound on the clock, like a token: the replica waits, and tells the gateway at once if it is 0.7 s behind, which then also asks the next copy | An immediate refusal | With a refusal, a shard whose replication is steadily 2 s late would fail every fresh read, although waiting succeeds. |
| Several shards | Probe the resolved clocks, then read at the lowest | Read each at its own clock and retry | Two local hops always suffice. Where the site lacks a copy, it costs two round trips instead of one. |
| Stamp of a rejection | Introduced by a reason of 0, which no stored rejection has | A field in each record and message | Verdicts are nested in four encodings, and all of them now carry it. Old rows decode unchanged. |
| Highest heard clock | Recomputed from the current leaders at each heartbeat | The highest ever heard | A clock that died with its leader may never be reached, and the gateway would call every copy stale. |

## Idle cost

An idle replica resolves nothing unless its leader logs the clock. One node of five, idle for 10 s, on a busy machine. Each row is
one run, beside a simultaneous run of the version without snapshots:

| Shards | Idle epochs | CPU, % of a core (without) | Written, kB/s | Epochs/s |
|---|---|---|---|---|
| 64 | At every heartbeat | 4.2 (2.4) | 135 | 130 |
| 4,096 | At every heartbeat | 36.9 (18.7) | 664 | 8,610 |
| 4,096 | At every 32nd, staggered by shard | 26.1 (15.9) | 131 | 274 |
| 4,096 | At every 32nd, all leaders of a node together | 17.1 (12.1) | 28 | 246 |

Staggering was a wrong guess. It removed 97% of the epochs but less than half of the cost, probably because a worker's iteration
visits all its replicas, and each heartbeat still caused syncs, packets and wakeups. A replica that serves reads asks its leader for
an epoch at every heartbeat, so only the first read of an idle shard in such a cluster can be 3 s stale or wait. Logging only on that
demand would make an idle cluster free, but a user who reads once a minute would then always wait for a wide-area round trip. It is
what happens while a disk is short of space.

## What the tests found

- The checker replays the commits in stamp order, and compares every answer that has a token with the state at that clock, strict
  reads included. That is what catches a decision without a clock (seed 37).
- The random runs did not catch a leader that ignores the clocks it hears, or that logs none while idle: the final reads of the
  workload moved the clocks themselves. Each run now ends with a read of the idle cluster, often with all wall clocks set back.
- Nor did the history show a fresh snapshot that trusts a deposed leader. That takes a gateway that hears every other leader but
  not the new one, and skew beyond a confirmation's latency. `FreshSnapshots.DeposedLeaderDoesNotChooseTheClock` builds that case,
  and the random runs check the mechanism: every shard has a newly durable epoch between the request and the answer.
- With idle epochs, a simulated follower could receive checkpoints forever: that profile truncates the log every 50 ms and keeps
  nothing for followers. A real log is kept during a transfer. The simulator now hides the time of day while it compares replicas.

## Measurements

All on a machine with 32 cores and a load average of 150 to 170, one run each, so the times are upper bounds.

| Case | Result |
|---|---|
| `tideline sum` of 40 million accounts, 64 shards, idle | 19 s, with 13 s of server CPU |
| The same under 10,000 transfers/s, without and with a kill of one node after 2 s | 40 s each, and the same total |
| `local-reads` at 20,000/s | No abort or refusal in 59,681 reads, and a passed audit; 141 ms stale (p50), 406 ms (p99). Reads took 21 ms (p50), as did provisional answers. |

## Limits

- Staleness is measured with the stamps' clock. If a majority of sites jumps back, that clock stands still and hides the age.
- A pin serves only pages. Gets at a pin would need the store to keep an index for it.
- Snapshot reads bypass the fair queue. They have a memory pool and 512 operations per iteration, but no share per client.
