# The state of the bugs of 0.3.0

Bugs from 252 on were found during the work on 0.4.0, most by its testers (models). Each has its own entry.

| State | Bugs |
|---|---|
| Fixed | 171 to 177, 180 to 192, 194, 195, 197 to 204, 206, 210 to 214, 216 to 219, 222, 224 to 230, 233, 235 to 243, 245 to 249, 252 to 264, 266, 267, 282 to 284, 300 to 304, 311, 322, 323, 326, 328 to 332, 340 to 342, 350, 351, 353 to 357, 360, 370, 371, 380, 381, 401, 403, 406, 408, 412, 413, A13, C2, C4, C5, L4, U3, W6, W7 |
| Fixed, with a remainder that its entry names | 170, 179, 207, 208, 220, 232, 244, 250, 251, 265, 270, 281, 293 (A14), 327, 352, 400, 402, 404, 405, 414, 415, 425, 426 |
| Partly fixed, with an expected failure | 58, 178, 193, 196, 205, 209 (280), 215, 223, 231, 234, 324, 390, 411 |
| Open, with an expected failure | 221, 325, 410, 427, 428 |
| Open, without a test | A10 and A12, which are missed figures of speed. 407, an archiver's memory, whose excess did not repeat. |
| A documented limit, with an expected failure | 61 |
| No fix, for the reasons in the journal | A5, S3, W3, W5, W10, parts of S2 and S4 |
| Breaks no promise, or passes on a quiet machine | A9 (391), C6, U4 |
| Not reproduced | U2 |

## What the fixes cost

The entries of the other fixes name no cost in speed or availability beyond a few bytes, comparisons or requests, and some name none because it was not measured. All fixes together are in
[the measurements](../decisions/measurements-of-0.4.0.md): less CPU time than 0.3.0, but **about 145 ms longer until shards confirm after the loss of a site,** for a cause that was not traced.

| Bug | Cost in speed or availability |
|---|---|
| 58 | A node with under 256 MiB refuses to start. A small budget limits appends to over 48 keys. Under 1 GiB, releasing memory at once costs 2 to 11% of the CPU time. |
| 170, 327 | An absence of 2 to 5 s, or a hung disk, exposes a shard to issue 221. |
| 171, 281 | An outage delays expiry by its length. |
| 172 | `retention set` takes one more replication. |
| 176 | An archiver that stops after its cluster takes 20 s instead of 5. |
| 177, 258 | An erasure takes up to an hour longer while a shard's archivers are absent. |
| 183, 403 | One more request for each reused table, and for each object that a standby archiver drops. |
| 188 | Transactions that read `now` abort while the time is unknown, and for the length of a corrected jump of most clocks. |
| 190, 198 | Some declines and discarded rejections take one more round trip. |
| 193, 411 | A node without a majority starts no feed without a cursor. While a node is silent, such a feed repeats one second. |
| 196 | A new or restored cluster serves only once shard 0 does. A node's late first start can wait for absent peers. |
| 200, 223 | No split while a shard is down, and no halving by hand before `finalize-upgrade`. |
| 207 | One more base of each shard for each purge. |
| 210 | `permit-sites` waits for the moves off an omitted site. |
| 213 | Up to 200 ms of the listener's thread in each second after a reload. |
| 215 | A cluster file that lacks its grants by mistake refuses all clients of that node. |
| 219 | With one copy down, a leader with a slow uplink keeps its shard. |
| 222, 262 | A send that waits during the reset of a link is resent needlessly. |
| 226 | A node whose links drop 30 times in an hour is replaced. |
| 228 | A start reads some log segments twice. |
| 237, 244 | Each silent node or archiver can add 5 s to a feed's timeout. |
| 238 | Lagging consumers can read an object several times. |
| 245 | While any shard lags, gateways decode every send. |
| 246 | Exact accesses to a busy partition wait for the end of its shard's handover. |
| 248 | One more checkpoint for each split. |
| 249 | With 512 MiB, storage has 144 instead of 208 MiB. |
| 250, 340, 342 | A long shortage reaches callers as refusals, and a resend to a returned shard can wait 2 s. |
| 251, 304 | Balancing takes tens of minutes, and nodes can differ by a fifth. |
| 264 | A node with a full disk exits at each change of the topology. |
| 270, 283 | `finalize-upgrade` waits up to 15 s for outdated callers. |
| 282 | The oldest restorable instant on S3 needs `--full`, which lists the whole log. |
| 301, 302, 323 | A catch-up can be slower under random loss, and stays on the bulk lane for one more heartbeat. |
| 303, 370 | A second of starvation moves a shard to another site, until its home has recovered. |
| 324 | A write of three or more shards beside a lagging one takes one more round trip. |
| 329, 350 | A new spool or archive waits for a node's answer. |
| 390 | A node with a full index copies each epoch once more while its archivers are absent. |
| 402 | A consumer that resumes after 5 s needs a new handshake. |
| 412 | A malformed revocation stops a client at its next connection. |
| 425 | While a path reorders many datagrams, a real loss is retransmitted up to 1 s later. |
| A13 | Each SIGTERM takes a round trip and up to two heartbeats longer. |
| W6 | `scan --paged` can take as long as an export. |

## Scripts whose setup a fix has changed

| Script | Why | Replacement |
|---|---|---|
| `storage_erased_item_name_stays` | It erases a nonzero integer, which now needs `--confirm` (201). With that flag it passes. | `Retention.PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt` |
| `table_with_older_content_is_served` | It needs two tables of one size, and shard 0's first table now has the topology's row (196). With one earlier flush it passes. | `DiskFaultTest.TableWithTheContentOfAnOlderOneIsNeverServed` |

## What the testers of the fixes showed

Every group of testers that read fixes found faults in them, and about half of those were regressions that the fixes' own tests had passed. Among them were a prune that deleted kept bases,
an import that reported missing rows as imported, feeds that skipped payments, and a reorder window that slowed lossy links. The last group found eight faults.

No tester has read the repairs that followed: the second reorder window (425), the restart of 390, the spool's creation (329), the last change of 411, and 405 to 408, 415 and 426.
They were part of [the final check](../decisions/promise-check-0.4.0.md).
