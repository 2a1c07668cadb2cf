# The checks of the release 0.4.0

The program was that of `845f1d70`. Later commits change only tests and documents. [The check of the promises](promise-check-0.4.0.md) has the recorded histories and the upgrade.

## The reproductions of 0.3.0's bugs

96 scripts ran three times, 7 to 14 at once, beside other tests and a load average of up to 490. 90 passed every time. The four scripts about load were not among them.

| Script | Result | Cause |
|---|---|---|
| `two_copies_wait_for_arbiter`, `local_read_of_live_and_stalled_shard` | Failed three times | Known issues 221 and 231 |
| `storage_erased_item_name_stays` | Failed in its setup three times | [It needs `--confirm`](../bugs/status-of-0.4.0.md#scripts-whose-setup-a-fix-has-changed) |
| `revoked_certificate_occupies_streams` | Failed in its setup once | The rest of [bug 426](../bugs/426-feed-precedes-the-first-upload.md) |
| `drain_stalls_feed_and_archive` | Failed in its setup once | The feed lagged by 7.8 s before the drain, on the saturated machine |
| `archiver_forgets_spool_of_split_shard` | Failed in its setup once | The script did not restart a killed node. Half of all process ids were in use, so it may have seen another process under that node's id. That is unproven; 15 repeats of that step passed. |

## The reproductions of earlier bugs

125 scripts ran once, 12 at a time. A sanitizer's tests shared the machine for the first minute. 122 passed.

| Script | Result | Alone |
|---|---|---|
| `table_with_older_content_is_served` | [Failed in its setup](../bugs/status-of-0.4.0.md#scripts-whose-setup-a-fix-has-changed) | |
| `election_storm` | Its start took 18.6 s, against 10 | Passed: 4.2 s, and a p99 of 125 ms after the crash |
| `rolling_restart_aborts_retried_sends` | One of 3,647 sends was refused with `log_sync_delay`. An earlier run beside other scripts had two. | Passed three times |

## Simulation

| Simulator | New seeds | Failures |
|---|---|---|
| The final one | 58,500, from 83,000,000 | [2](../bugs/428-two-simulator-seeds-fail.md) |
| That of `bb7f7138`, which differs in the clock guard's estimate for feeds | 41,500, from 82,000,000 | 0 |

## The package

The package that `make package` built was installed, and `tideline demo` passed its audit outside the checkout.
