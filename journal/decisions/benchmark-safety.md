# Keeping the benchmark away from live data

## Problem

`tideline bench payments --dir DIR` reset `virginia/~42` from a user's balance of 7 to 1,000,000,000, without asking.
`bench load`, `bench generate` and `--skip-load` could change such accounts too. `bench operations` and `chaos --config` could not:
their partitions have a new name in each run. `demo` and the Python benchmark start their own clusters.

## Options

| Option | Result |
|---|---|
| A new prefix for each run | Not built. It changes the shard and the key size of every account, so `payments` would not compare with earlier results, and each load would leave 40 million more accounts. |
| Refuse every given cluster without a flag | Not built. Every run on real machines would need the flag, so it would be in every script on the day that one names the wrong cluster. |
| A marker row in each account | Not built. It adds half as many rows to the data under test. |
| **One record for each completed load** | Chosen. An account is either named by a record, or its partition must be empty. |

The load checks all unrecorded partitions before its first write, so a refusal leaves nothing behind. Its batches check again
that the balances are absent, because a user may create one in between. The record comes last: written first, it would
claim an account that this second check refused. So an interrupted load needs `--overwrite-accounts`.

## Cost

2 million accounts on a new local cluster, one run each, on a host with a load average of 45:

| Load | Time |
|---|---|
| First, with both checks | 3.9 s |
| Second, covered by the record | 1.7 s |
| With `--overwrite-accounts`, as on a temporary cluster | 1.3 s |
