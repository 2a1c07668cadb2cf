# 428 (open): Two simulator seeds fail

**Found by** the [last run of seeds](../decisions/release-checks-0.4.0.md#simulation), too late for a fix. Both also fail on `4d30a1be`. Neither cause was traced, and neither was tried on real processes.

| Seed | Failure | Conditions | Guess |
|---|---|---|---|
| 83008628 | A local scan lacks a committed history row that is 1,157 ms old by its stamp, under a retention of 1,193 ms. | Seventeen faults of clocks, then crashes of sites and reboots with waivers | Early expiry, as in the rest of [bug 281](281-early-expiry-after-slow-clocks.md). If the row is missing for another reason, this is a wrong answer. |
| 83024876 | A local read that scans seven shards is still aborted as unavailable 120 s after healing, mostly after about 4 s. | Disk reads of 30 ms, and versions that are kept for 2 s | The read outlasts its snapshot each time. |

**Tests.** `Simulator.ExpectedFailureOfSeed83008628` and `Simulator.ExpectedFailureOfSeed83024876`. A change of the protocol draws other schedules, and can make them pass without a fix.
