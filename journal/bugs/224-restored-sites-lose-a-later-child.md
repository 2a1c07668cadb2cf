# 224c: The procedure for two restored sites never brings back a later child

**Found by** an independent tester (a model). Another noticed that an offline `rebuild` marks only the shards of the cluster file as damaged.

**Symptom.** Two sites were restored to copies from before a split. After the documented procedure, the child had no leader, although the third site had all of its data.

**Cause.** The restored node had no replica of the child, so it voted as an arbiter, and arbiters ignored waivers.

**Fix.** A node without a replica uses its waiver if a candidate lists one of its earlier incarnations, and a waived voter is unreachable or has lost its log. It asks those
voters with the existing `HistoryQuery`, which a node without a replica now answers if it has lost its log. The replica that the new leader then creates continues that waiver.
Creating empty replicas at the start was the other option. It would not have helped real arbiters, nor a rebuilt peer without the child.

That alone would have been unsafe. A start marks a known loss only in the shards of its own topology, so the child looked intact on a node that knew it was restored, and
its waiver would have counted beside a stale third copy. A node that has no bound for a child now inherits the loss that it has recovered for the child's ancestors,
unless the membership lists its present incarnation. That covers the offline `rebuild` too.

**Tests.** `RestoreBeforeSplit.ProcedureForTwoRestoredSitesBringsBackTheChild`, `KnownRestoreKeepsTheChildWaitingForTheWaivedSite`.

**Cost.** No new message or stored field. The mark is not inherited if the parent has admitted the node, and the node restarts, before any candidate or leader of the child has reached it.
