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

## A wrong guess

The test of an outage with correct clocks failed at first. Scenarios settle with the time of day switched off, which is rightly sampled, and a young sample does not age during an outage.
