# 311: a rebuild runs at 24 MB/s with a budget of 512 MiB

It was found by wiping one copy of a shard of 10 GB. Earlier measurements had used 4 GiB for the rebuild.

## Cause

A chunk counts against the sender's pool until it is acknowledged, and against the receiver's from its request on. Both were the pool of the epochs, which has 8 MiB at that budget, and one peer gets half of it.
So two chunks of 2 MiB were in flight for each round trip. The source was chosen by the shard's id, here the one at 145 ms.

## Fix

If the pool of the epochs is smaller, `Lane::kBulk` gets its own: an eighth of the budget beyond 256 MiB, up to 64 MiB. A receiver may request three quarters of it.
While that is less than a full window, a second source adds nothing, so it takes the nearer one.

| One run each, at 10,000 payments a second, with evicted tables | MB/s |
|---|---|
| Before | 24 |
| With the pool, half of it for the receiver | 77 |
| Also with three quarters, and the source at 90 ms | 120 |

`OutboxTest.BulkLaneWithItsOwnPoolLeavesThatOfTheEpochsFree` covers the pool, and a sixteenth of the simulator's seeds use it. It fails if the lanes share one pool again. `MemoryPlanTest.SnapshotsGetTheirOwnPoolIfThatOfTheEpochsIsSmall` covers its size. No test covers the choice of the source.

## Cost

A node with 512 MiB may hold 32 MiB more while it sends or receives a snapshot or a catch-up. A pool of 48 MiB was dropped, because an outage at 250,000/s already takes that node to about 470 MiB.
