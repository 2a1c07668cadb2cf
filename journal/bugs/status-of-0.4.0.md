# The state of the bugs of 0.3.0

Each bug's own entry has its cost. Bugs from 252 on were found by the testers (models) of this release.

| State | Bugs |
|---|---|
| Fixed | 171 to 177, 180 to 192, 194, 195, 197 to 204, 206, 210 to 214, 216 to 219, 222, 224 to 230, 233, 235 to 243, 245 to 249, 252 to 264, 266, 267, 282 to 284, 322, 323, 326, 328, 330 to 332, 340 to 342, 350, 351, 353 to 357, 360, 370, 380, 381, A13, C2, C4, L4, U3, W7 |
| Fixed, with a remainder that its entry names | 170, 179, 193, 196, 207, 208, 220, 232, 234, 244, 250, 251, 265, 270, 281, 293 (A14), 327, 329 |
| Fixed without a test | 371 |
| Closed by a lower limit | 58 (budgets under 256 MiB, and transactions over 4 MiB under 512 MiB, are refused), 61 |
| Partly fixed, with an expected failure | 178, 205, 209 (280), 215, 223, 231, 324, 352 |
| Open, with an expected failure | 221, 325 |
| Open, without a test | A10, the `transact` below the limit of 4 MiB, spools at a forbidden site, the reload of an archiver without a feed |
| No fix, for the reasons in the journal | A5, S3, W3, W5, parts of S2 and S4 |
| Breaks no promise, or passes on a quiet machine | C6, U4 |
| Not reproduced | U2 |
| Not examined | A9 |

## Scripts whose setup a fix has changed

| Script | Why | Replacement |
|---|---|---|
| `storage_erased_item_name_stays` | It erases a nonzero integer, which now needs `--confirm` (201). With that flag it passes. | `Retention.PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt` |

## What the second testers showed

Five testers read the fixes, and tried them on the real system. They found about 25 faults, and over half were regressions that the fixes' own tests had passed: among them a prune that deleted
kept bases, an import that reported missing rows as imported, and a feed that skipped payments beside one wrong clock. Several of the repairs had faults again.
Later testers found faults in two of those repairs, the feed's start and the renewed import, and in the fixes of 196, 324, 352 and A13.
These repairs have had no tester since: the last ones of 193, 196 and A13, and 328, 329, 357 and 380. Nobody has attacked those of 58, 178, 281 and 360, or `archive status` on S3.

## One run of the scripts, on `1efa033d` and a saturated machine

- Of 95 scripts of open bugs, 91 passed. Those of 221 and 231 failed, one is in the table above, and `feed_cannot_start_in_long_archive` passed after a correction of bug 182's fix.
- Of 125 scripts of earlier fixes, 119 passed. `election_storm` and `bulk_loader_unfairness` missed their latencies, as they did before. Three failed their setup: two need the first release's
  program, and `catch_up_fills_disk` was refused by a full disk.
- `rolling_restart_aborts_retried_sends` had two aborts with `vote_timeout`. Six repeats passed, as did six of 0.3.0. The cause is not traced.
