# The load generator and its audit

## Problem

At 1,000,000 transactions/s, the clients share one machine with the servers, so the generator may add about
1 us to each transaction. It must still be open-loop, and keep enough to audit every account that it touched.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Zipf sampling over 40 million accounts | A full alias table (hundreds of MB, a cache miss per draw); rejection-inversion (several `pow` calls); an alias table over geometric buckets | Buckets: about 900 per site, exact for the top ranks. A test compares the distribution function with the exact one, within 0.003. |
| Audit state | A dense array of deltas in each generator (a cache miss per leg, 320 MB or more per process); an append-only list of legs | The list: 7.5 bytes per transaction of `payments`. The random accesses move to the audit, after the measurement. |
| Arrivals | A wake-up for each; slices on a thread of their own; slices on the client library's thread | The last, once per batch of the library. It replaced slices of 0.25 ms on a second thread (`client-library.md`). Latency runs from the scheduled arrival, so the slicing counts against the store. |
| 5% of debits without funds | Small balances, whose rejection rate drifts as money flows to the merchants; amounts above any balance | Large amounts. They never wait in escrow, so nearly empty wallets are a separate workload (the example in docs/benchmarks.md). |
| Histogram | HdrHistogram for C is not in Debian | A log-linear one of about 70 lines that reports upper bounds |

Only the chosen options were built. Drawing, building, recording and entering a `payments` transaction in the
ledger took 0.66 to 0.68 us of CPU (one thread, 40 million accounts, three runs of 2 million transactions on a busy
machine, without the client library). Without building the transaction it took 0.42 to 0.60 us.

## What went wrong

- **Fixed merchant rates in small runs.** At 5,000/s, the merchants' refunds were 8% of the traffic. Their origin
  decides, which cost 82 ms of median excess, so they alone set the p99 (101 ms, against 27 ms for deposits). The
  p99 would then fall as the rate rises, which breaks a capacity search. Below `reference_rate` (100,000/s), the
  fixed rates now shrink in proportion.
- **The partition of an interactive request id.** The audit looked ids up at the payer, and did not find 369 of
  them in a run of about 750 transactions. The library ordered its checks by key, so the id was at either account.
  The audit now asks both, and requires exactly one outcome.
- **A look-up does not resolve an unknown outcome.** An interactive transaction on a hot account timed out with its
  commit in flight. The look-up found nothing, the commit followed, and the audit reported an unexpected entry.
  The generator now sends a different transaction under the same id: either that commits, or it gets an id conflict
  and the look-up is definite.
- **A slow shard adds 1 s, not 2 s.** Its round trips take 2 s longer, but followers publish their positions to the
  gateways directly, so a confirmation crosses only one slow link.
- **The overload would never end** if refused requests were resent until their timeout: 10 s at 2.5 times the
  capacity leaves 15 s of backlog in the clients. The generator first turned resends off during that fault, which hid
  the same problem from every other user of the library. It now uses the library's default budget (`admission.md`).
- **The capacity search did not end** on a noisy host. No rate met the 25 ms, so it halved the rate down to 100/s. It now
  stops after 16 trials, and after three trials that keep up but miss the bound, it searches for the highest sustained
  rate instead. On a quarter-size cluster it took five trials and 55 s.
- **The resend budget failed audits.** One run of `interactive` at 20,000/s ended without a result, and its log was lost. A search
  drew seeds, 20,000 to 100,000 accounts, 3,000 to 40,000/s, timeouts from 0.15 s, and a leader crash, an overload, a site loss or no
  fault. On four cores, 5 of 13 runs failed their audit, and every printed error was an outcome that could not be resolved. The
  generator sent all resolutions at once, the cluster refused some, and the run had used up the client's resend budget. A second client
  now sends them, with no budget and at most 4,000 in flight. Then 56 of 56 runs passed, with 3.6 million commits and 2.6 million unknown
  outcomes: the five that had failed, 37 new draws, and 14 at 20,000/s for 15 s on six cores. Reading the interactive path found no way to
  lose or repeat an outcome. The lost run was of a commit after `3335a0c`, which had this bug, so that is its likely cause.

## Auditing limits, holds and snapshot reads

The balance audit compares only totals, so it would pass a running balance or a snapshot that is wrong in between. Stamp order is a
serial order, so the audit now sorts each sampled account's commits by stamp, and derives its balance at every stamp backwards from the final one.
That one timeline checks both the running balances and the snapshot reads. A capture never sends its amount, so the payee's balance checks the expression.

- A limit that accounts reach would change the mix during a run. `limits` has a high one, and 1% of its debits ask for more than all of it.
  The tests use a low limit, where the audit also proves each rejection from the final total.
- A client cannot see whether a copy has reached its token. A token that is older than `max_staleness` adds nothing to the bound, so only younger ones
  count as pending. That is 5% of the reads of `local-reads` at 20,000/s on a million accounts; their p50 was 6 ms and their p99 174 ms.
- The audit of `interactive` expected each request id in exactly one of the two accounts, and failed 9,890 times in its first run with anchors, which
  store it in both. It now requires at least one row, and the expected outcome in all.
