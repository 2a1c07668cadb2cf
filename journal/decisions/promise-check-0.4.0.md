# The final check of 0.4.0

The program and libraries were those of `845f1d70`. No run showed a confirmed write that was lost or applied twice, or a wrong read.
One run found a new bug, [427](../bugs/427-resend-aborts-while-the-time-is-unknown.md), and another reproduced known issue 58. Both are open.

## Method

Models wrote three checks: of the core, the operator's tools, and the clients. Another model ran them, and added probes. The scripts are not part of the project.
They run the unchanged program as separate processes, record requests and answers, and compare the record with a sequential model, exports, feeds and restores.
Faults include crashes, pauses, partitions, emulated power loss, damaged and full disks, wrong clocks and archive outages. The core's and clients' counts of faults include splits and moves.

The three checks ran at once on one saturated machine with 32 cores (load average up to 490). Most runs had five sites, data on tmpfs, and at most a few hundred requests a second.

The three record checkers reported all of 30, 11 and 19 deliberate corruptions. The smaller runs' own assertions have no such test, apart from one falsified value in the added probes.
The clients' check accepts timeouts and unavailable feeds, so it says little about availability.

## Runs

| Check | Runs | Requests | Faults | Violations |
|---|---|---:|---:|---:|
| Core | 21 histories | 546,031 | 473 | 0 |
| Core | Wrong clocks at most sites | 17,531 | 25 | **1** |
| Core | The same, repeated with its seed | 40,899 | 32 | 0 |
| Core | High volume | 673,938 | 14 | 0 |
| Core | Probes of limits and commands | 299 | 10 | 0 |
| Operator | Archive in a directory; 5 restores, 4 erasures | 82,252 | 14 | 0 |
| Operator | Archive in versioned S3 (radosgw); 4 restores, 2 erasures | 77,730 | 5 | 0 |
| Operator | Wrong clocks; 5 restores, 3 erasures | 58,827 | 14 | 0 |
| Operator | Two gaps in the archive; 6 restores | 27,534 | 3 | 0 |
| Operator | Rolling upgrade | 44,298 | 0 | 0 |
| Operator | Rolling upgrade with faults and encryption | 66,930 | 13 | 0 |
| Operator | 63 checks of commands, and 2 reproductions | not counted | 12 | 0 |
| Operator | 12 pages and 117 library tests of 0.3.0 | not counted | 0 | 0 |
| Clients | 5 histories of all five libraries, with TLS and grants | 27,808 | 99 | 0 |
| Clients | Access, commands, and feeds beside prunes | 3,602 | 44 | 0 |
| Added | 34 probes of gRPC, health, metrics and migration | 657 | 4 | 0 |
| Added | 14 reproductions of earlier bugs | not counted | not counted | 0 |
| Added | Largest transactions at a budget of 256 MiB, twice | not counted | 0 | **2** |

In the operator's run with wrong clocks, 1,999 first calls were not confirmed. Their resends settled all of them.

## The failures

**Bug 427 breaks I2.** All clocks had jumped a day ahead and returned. A committed write had a partition-scoped id, and read the time on other shards.
All eight final resends were aborted as `time_unknown`, although a look-up returned the commit. That run therefore made no final pass, and its history was not replayed against the model.
The repeat passed, but a seed does not fix the timing. A short script shows the bug in 2 of 2 runs; it passes without the jump, and on 0.3.0.

**Known issue 58 is the exception to L7.** One node reached 270 MiB, and 266 MiB in the repeat.

## The upgrade

Each run replaced five nodes and their archivers three times under load: from 0.3.0 to 0.4.0, back, and forward again. `finalize-upgrade` refused beside a node of 0.3.0, and succeeded at the end.

| | Without faults | With 13 faults |
|---|---:|---:|
| Requests, through the old and the new Python library | 44,298 | 66,930 |
| First calls not confirmed within 10 s | 0 | 0 |
| Slowest request | 2.4 s | 6.8 s |
| Checked resends | 5,424 | 7,893 |
| Payments through 0.3.0's Go and C++ libraries, each applied once | 18,397 | 27,851 |
| Correct restores, one of them from an archive of 0.3.0 | 4 | 4 |

One example of 0.3.0's manual needed `erase --confirm`, as the changelog says.
A three-node cluster of `496d624` was also migrated: its balances were right, and all 300 resends were duplicates.

## Not checked

These runs do not check B8 to B11, B18, T12, I14, S6, F21, M10, E9, E15, D11, U3, U4, U7, U9, C3, C7, C10 to C13, C17, O1, O9, O18, O19, L5, L11, L16, or P1 to P13.

Only one reproduction or a few probes check each of T13, T15, F4, F10, F16, F18, F20, F23, M19, U2, C19 to C22, O10 to O14, O16, O17, L6, L7, L9, L10 and L14.
Many other promises are checked in part, usually without their timing. Data sets were small, and the emulated power loss keeps unsynced renames.
