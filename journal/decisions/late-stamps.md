# Stamps that understate the time

## Problem

[Bug 281](../bugs/281-early-expiry-after-slow-clocks.md): a horizon that catches up with corrected clocks passes the stamps from before the correction too early. A shard cannot tell a correction of slow clocks
from a jump of correct ones, and after a restart it cannot tell either from an outage. The options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| The trusted clock never catches up | Every outage, and up to 10 s for each restart, would delay all expiry for good. |
| It waits for the longest retention before it catches up | With 400 days of history, request ids would be kept longer by each outage for 400 days. |
| Remember each step back of the clocks until a step ahead repays it | The correction of a jump ahead is such a step, and is never repaid. It also misses clocks that drifted behind. |
| Hold the horizons below all existing clock samples | Outages cause those too, and their ages omit the time without a leader. |
| **A second list of samples, which only limits horizons** | Chosen. |

## Why it is safe

A sample can only lower the horizon of history or results that the earlier rule gave, so it cannot lose data. It does not apply to request ids, whose rows follow the clients' times, and an erasure's own deadline overrides it.
It needs no message, so a leader with a false sample delays only its own shard. Samples are kept without a retention too, because one may be set later.

A jump ahead is sampled as well. So history from before a wrong jump now lasts its whole retention, where it lasted half.

## Outages

Take two histories. In one, the clocks are right, and a shard has no leader for a time G. In the other, they are behind by G, and are corrected during a short outage. After a reboot, the disks and all clocks are equal in both.
So any rule that keeps the second history's rows for their retention keeps those of the first longer by G. The first version chose punctual expiry, and lost data. Now an outage is sampled like a jump.

| Option | Verdict |
|---|---|
| Take the evidence of nodes or shards that ran throughout | It would shorten the delay after partial outages only, and needs a message. A wrong report would delete data. |
| `--current-time` drops the samples of outages | The operator has checked the present clock, not the earlier ones, and types it just after a correction. |
| **Sample every interval without a leader of over 2 s** | Chosen. A failover is shorter, and data from after the outage is not delayed. |

Samples are now common, so their merging matters. Merging the two oldest never let a sample reach the retention's age: with 100 outages in each retention, the delay grew without a bound.
Merging the pair with the closest ages had the same fault, because the oldest pair always becomes the closest. The rule now counts the whole span of a merged sample, and never merges the oldest.
In that test, the delay stays below twice the outages of one retention.

## A wrong guess

The test of an outage with correct clocks failed at first. Scenarios settle with the time of day switched off, which is rightly sampled, and a young sample does not age during an outage.
