# Contradictions and weakened promises

A reader (a model) of the documents of 0.3.0 listed 14 contradictions (Z), and 15 promises that were weaker than in 0.2.0 (W). Another model checked each against the code of 0.4.0, by reading unless a run is named.
**Users did lose something in W3, W4, W5, W6, W8, W9, W10 and W13,** and Z1 is a goal that cannot be met.

| Id | What was found | Verdict | Change |
|---|---|---|---|
| Z1 | The goals ask for answers in tens of milliseconds, and for rollbacks to be reported as aborted. | **No fix is possible.** To survive a site's loss, a confirmation needs a second site, 70 ms or more away. The provisional answer takes about 3 ms. A node does answer a rollback as aborted. A library says unknown for a caller's id, since another process may have committed that id, and "aborted" would invite a second payment. | None |
| Z2 | One provisional answer with final results, yet several | The text was wrong. The promise holds for each attempt, and a withdrawal always comes between two. | The guarantees, the `.proto` |
| Z3 | Disk faults at one site or at several; two or three copies after a power loss | The text was wrong. Two rows allow several sites, and a power loss is a reboot. | The fault model |
| Z4 | An export with the feed equals a snapshot | It holds apart from expired history and hidden partitions. Both need an operator's setting, and neither existed in 0.2.0. A consumer must expire history by itself. | The feed's page, the guarantees, `feed.proto` |
| Z5 | Erased rows leave reads at once | True of strict reads. Local reads keep their staleness, and pins their snapshot, for which a purge waits. | The table of erasure |
| Z6 | Where an id is stored; a conflict has "no effect" | The text omitted the scope. A conflict changes no data, but can copy the outcome. | Two pages, `transaction.h` |
| Z7 | An admin certificate allows transactions, yet `erase` needed a client one | **A bug, [now fixed](../bugs/381-commands-ignore-the-admin-certificate.md).** Nodes and archivers accept the role admin for the feed. | The commands, `feed.proto` |
| Z8 | The archive lags by 15 s after a site's loss, yet by 5.8 s in `site-loss` | That fault stops no archiver, so the figure did not show a takeover. The lag after a real loss is **not measured** at full load. | The claim is removed. |
| Z9 | Sizing quoted a run whose audit had failed | The benchmark [was at fault](../bugs/202-audit-fails-under-retention.md), but that run was not repeated. | Sizing quotes [an audited one](allocator-fragmentation.md#a-long-run-under-a-retention), at 15,000/s. |
| Z10 | An overloaded account "keeps its throughput"; payments need less CPU time | Both were overstated. A merchant kept 83% in 0.3.0, and about 80% [in 0.4.0](backlog-in-clients.md). CPU time fell on 20 servers, but not on one machine at 250,000/s. | The changelog, the page on overload |
| Z11 | Never delete files, yet delete an unreadable one | Both are right: a deletion costs a rebuild, so it repairs a file but gains no space. | Both pages |
| Z12 | Successive losses of sites; balancing within sites | The first needs `permitted_sites`. Without it, a repair could move data abroad unasked. The return of copies is the only balancing between sites. | The page on nodes, the limits |
| Z13 | Two status fields are always empty; Go has six errors | The comments were wrong. The changelog names the fields that replace them. | The `.proto`, `client.go` |
| Z14 | A restart aborts no send; a moved leader stays | The text was wrong. Handovers abort nothing, but the stopping node's own clients must resend. An impaired leader does hand over. | Both pages |
| W1 | A rollback is reported as aborted | Nothing was lost, only the sentence. | Promise 3 has it again. |
| W2 | Ids and results were kept forever | They still are, until an operator sets a retention. A cluster that has forgotten an id cannot tell a retry with a fresh time from a new request. | None |
| W3 | Full results in the debited partition | **Lost** for results whose copies exceed 1 MiB. The outcome is still there, and the results are in the first partition. Grants hide them only if an operator writes some. | A table in "Look-ups" |
| W4 | Ids per payer needed only `id_partition` | **Lost,** with an upgrade step. The same two sends can be two payers or one retry, so [no rule serves both](request-id-rule.md) without a declaration. The default now errs towards a conflict, not a second payment. | None |
| W5 | Issues 23, 157 and 18 became documented behaviour | For stamps and for locks on written keys, [no fix is possible](limits-of-partitions.md), nor [for ids of `496d624`](../bugs/18-retry-of-an-old-id.md#what-no-fix-can-reach). **Locks on keys that a write only checks could be released,** at the cost of a round trip for each such write. That was not built. | None |
| W6 | Reads across regions take 60 ms more; provisional results need a local id | **Both lost.** The first is the price of [bug 157](../bugs/157-read-locks-of-failed-decider.md), and the second of [the rule of ids](request-id-rule.md#what-was-given-up). No attempt was made to regain them. | The guarantees are clearer. |
| W7 | One provisional answer for each send | Nothing was lost. It still holds without `resend_timeout_ms`, and the libraries of 0.2.0 already withdrew an answer and gave another. | As Z2 |
| W8 | Disk faults at any two sites are outside the model | **Narrower:** a site without a copy can now hold an arbiter's vote, so its disk matters too. In return, a reboot beside an outage needs no operator. The rules on replaced machines exclude cases in which 0.2.0 lost data. | The fault model |
| W9 | Local reads wait only for their partitions; exports are equal byte for byte; tokens abort no write | The first holds (`UndecidedTransferHoldsBackOnlyItsPartitionAndNeitherWaits`). The second is **lost at a split**: exports of 20,000 rows from three sites were equal, differed after `split-shard --all`, and were equal once sorted. A write that cannot reach its token is resent, which is the price of ordered stamps. | The first two are stated again, with an upgrade step. |
| W10 | A hot account gets other transactions of its shard refused | **Lost,** and still so. Without [the throttle](hot-shard-overload.md), the whole shard confirmed half as much. Refusing only that account's pieces looks possible, but changes a message, and was not built. | The page names the remedy, a shard of its own. |
| W11 | The rate of the scrub; the thresholds of garbage | Nothing was lost. `src/storage/README.md` has the same thresholds, and the scrub is now faster on large nodes. | None |
| W12 | Only the endpoints; a return at once; no failover for one slow shard | `discover_nodes` restores the first. The wait of 2 s before a return keeps requests off a flapping node, and fails none. The third holds (`UnconfirmedRequestCausesNoFailoverWhileProbesConfirm`). | It is stated again. |
| W13 | Migration, elections after 250 ms, `ADD` of 0, names in logs | **All four cost users something,** and each has an upgrade step. They pay for the new formats, a faster failover, the rejection of a misspelt amount, and the log of slow requests. | None |
| W14 | 1,600,000/s on twenty machines; 1,000,000/s within 25 ms on one | **Neither shown nor refuted.** The first was a healthy run, and later ones on twenty machines offered 1,000,000/s, with faults. One machine now confirms 1,300,000/s at 33 to 37 ms. The benchmark reports the earlier floor too. | None |
| W15 | Seven details are no longer stated | Six hold: the hints of 50 ms and 1 s (now plus a backoff), the end of an outage, the blocked log, the sandbox, the handshake budget and the MTU fallback. The queue's 100 ms holds except for a backlog, which now waits instead of being refused. [The slow seeds](../bugs/C2-three-simulator-seeds-fail-a-check-of-progress.md) have their own entry. | Monitoring states the end of an outage again. |
