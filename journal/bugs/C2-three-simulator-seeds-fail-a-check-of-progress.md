# Three simulator seeds fail a check of progress

**Found by** the release checks of 0.3.0, and traced by an independent tester (a model). All three are faults of the simulator's model.

Seeds do not carry over to changed code, so each was replayed on the released simulator with one change. A changed run takes another course, so a pass supports a cause and does not prove it.

| Seed | Cause | Unchanged | Passes with | Still fails with |
|---|---|---|---|---|
| 52011784 | A joining node got a disk with the mark of a lost log, which is a second disk fault. `tideline join` creates its log as `init` does. | Fails | That log | |
| 52041262 | A follower pool of 128 bytes and no guaranteed share: the home is congested at every second status, and never counts as caught up. | Fails | A share of 256 bytes, or a pool of 2 KiB | |
| 52005322 | A packet pool of 2 KiB and no guaranteed share: followers advance at half the rate of the epochs. | Fails | A share of 256 bytes, or a packet pool of 16 KiB | A follower pool of 2 KiB |

**Fix.** The simulator models `join` like `init`, and its smallest guaranteed share is 256 bytes instead of 0. A real node divides its pool among its replicas, so it never has a share of 0.
The pools, the checks and their timeouts are unchanged.

**Cost.** No seed has a share of 0 any more.
