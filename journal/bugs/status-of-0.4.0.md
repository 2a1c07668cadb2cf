# The state of the bugs of 0.3.0

Each bug's own entry has its cost. Bugs from 252 on were found by the testers (models) of this release.

| State | Bugs |
|---|---|
| Fixed | 171 to 177, 180 to 192, 194, 195, 197 to 199, 201 to 204, 206, 210 to 214, 216 to 219, 222, 224 to 230, 233, 235 to 243, 245 to 249, 252, 254 to 264, 282, 283, 322, C2, C4, L4, U3, W7 |
| Fixed, with a remainder that its entry names | 170, 179, 207, 208, 232, 234, 244, 250, 251, 270, 293 (A14) |
| Partly fixed, with an expected failure | 178, 193, 196, 200, 205, 209 (280), 215, 220, 223, 231, 281, C5 (267) |
| Open, with an expected failure | 58, 61, 221, 253, 265, 266 (W6) |
| Open, without a test | 284, A7, A10, U4 |
| Not reproduced | U2 |
| Not examined | A5, A8, A9, A13, C6, S2 to S4, U8, W3, W5 |

## Scripts whose setup a fix has changed

| Script | Why | Replacement |
|---|---|---|
| `storage_erased_item_name_stays` | It erases a nonzero integer, which now needs `--confirm` (201). With that flag it passes. | `Retention.PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt` |

## What the second testers showed

Five testers read the fixes, and tried them on the real system. They found about 25 faults, and over half were regressions that the fixes' own tests had passed: among them a prune that deleted
kept bases, an import that reported missing rows as imported, and a feed that skipped payments beside one wrong clock. Several of the repairs had faults again.
The last repairs, of the offered topology, imported history, the feed's start and the renewed import, have had no tester yet.

## One run of the scripts, on `1efa033d` and a saturated machine

- Of 95 scripts of open bugs, 91 passed. Those of 221 and 231 failed, one is in the table above, and `feed_cannot_start_in_long_archive` passed after a correction of bug 182's fix.
- Of 125 scripts of earlier fixes, 119 passed. `election_storm` and `bulk_loader_unfairness` missed their latencies, as they did before. Three failed their setup: two need the first release's
  program, and `catch_up_fills_disk` was refused by a full disk.
- `rolling_restart_aborts_retried_sends` had two aborts with `vote_timeout`. Six repeats passed, as did six of 0.3.0. The cause is not traced.
