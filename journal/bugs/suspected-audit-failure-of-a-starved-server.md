# Suspected: a starved server failed its audit

Before 0.2.0, one run with a starved server and a lost machine [failed its audit](../decisions/scale-out.md) with 2,310,877 errors, while its history check passed.

**Repeated** once on one busy machine, with `payments` at 40,000/s on 500,000 accounts and 20 shards, and a timeout of 5 s. Oregon's node was paused for 90 ms of every
100 ms, for 120 s, and Tokyo's was killed for 100 s of that time. The run had 4,144,576 commits, 7,456 unknown outcomes and 30,258 refusals. The audit passed, and the five
servers together peaked at 3.9 GB.

**Verdict.** Not reproduced. The old run's listed errors were outcomes that the generators could not resolve. The audit leaves those out of its ledger, as in
bug 202, so their accounts and the totals differ on correct data. That explains the old run, but does not prove it: its data is gone, and this run had less load
and no steal time.
