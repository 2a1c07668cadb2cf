# A cancelled move returned a copy to a forbidden site

**Found** by a tester, a model: `move-replica --no-wait`, then `permit-sites` without the source, while the target was down. The controller cancelled the move, and the settled cluster kept the copy at the forbidden site.

**Cause.** Commands, the planner and the cancellation each decided what was permitted. `permit-sites` ignored outgoing copies, the cancellation ignored the lists, and nothing looked at the stored result.

**Fix.** `TopologyUpdate` applies `check_residency` to every change, for desired and outgoing copies. A topology of 0.3.0 may already have a violation, so the check refuses only new ones;
refusing all would have blocked the move that removes it. The controller relocates such a copy, even of a pinned shard, and never cancels a move back to it. `status` is degraded until it has gone.

**Tests.** `tests/controller/residency_test.cc`, `ClusterStatus.CopyAtAForbiddenSiteIsAProblem`.

**Cost.** `permit-sites` is refused until the moves off an omitted site have ended.
