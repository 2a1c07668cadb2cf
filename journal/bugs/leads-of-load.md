# Leads about load that showed no new defect

Unless stated, these ran on a shared machine with a load average of 130 to 300 on 32 cores.

## `bulk_loader_unfairness` misses its p99 on a busy machine

Two runs had 370 and 535 ms, against a limit of 300. The slowest deposits arrive with the loader's first 50 transactions. In the 350 ms of one such stall, the worker ran for 75 ms and the front end for 89, so both mostly waited for a core.
On a quiet machine, the p99 was 93 and 79 ms, without a refusal. The script measures the machine; `FairQueueTest` and `SlowWorkers` test the shares without a clock.

## `election_storm` misses its p99 on a busy machine

There is no storm: the start took 1.0 elections per shard, and the p99 was 644 ms before the crash and 324 after it. The script gives 4,096 shards one worker per node, which then visits about 2,460 replicas at each heartbeat and at each of its peers' heartbeats.
Without any request, that took 0.74 of a core, and no function had 6% of it. A deposit waits for several such iterations. On a quiet machine it passed, with a p99 of 125 ms before and after the crash.
The idle cost remains. To remove it, idle shards would have to share one heartbeat, which changes the detection of failures.

## Floods

One node of a cluster with TLS, and four new clients for each row:

| Flood | A new client | An open connection |
|---|---|---|
| 2,150 handshakes a second from another address | Commits within 60 ms | Commits |
| The same from the client's own address | Times out after 5 s | All 393 deposits commit |
| Two clients with 5,000 pending snapshot scans of 500 rows each | Commits | Deposits have a p99 of 82 ms, and snapshot reads take at most 20 ms |

The second row is the documented limit, and [bug 125](125-floods-and-eviction.md) shows why it has no fix. A flood on the path between nodes, and a forged `age`, were not tried.

## `BenchCommand.RefusedOperationsAreResent` failed on a saturated machine

The failed run's output is lost. The command sends 33 payouts at once to one worker, and counted one as failed after the library's 10 s. `e4fa9989` raised that to 120 s. With it, 12 of 12 runs on two of the busy cores passed.
The slowest confirmed 3 payouts a second, at which 33 take 11 s, so that timeout is the likely cause.
