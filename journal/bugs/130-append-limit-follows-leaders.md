# Bug 130: a change of leaders could get valid appends rejected for good

**Found by** a review (a model) of the fixes of bugs 55 and 58.

**How it showed.** The limit on appended values applied to the shards that one node led at that moment. After a failover or `move-leader`, a transaction that otherwise commits was
rejected, and its request id stored that. The limit was also far below what `2334fa5` documented: 16 MiB on each shard, with no total.

**Fix.** `LargeSend` sums the appended values by the home node of their shards, which is static. A transaction within the limit is therefore never rejected for it, wherever its leaders are.
One beyond it at first committed while no node led enough of its shards to see the excess, which failed `AppendMemoryTest` on a loaded machine. So the decider now sums the votes too, at one more byte for each.

With [fewer copies](58-memory-budget-exceeded.md), the limit is a ninth instead of an eighteenth of the memory for work in flight. At 1 GiB, appends of 48 MiB at each of five sites committed, and
took the nodes from 157-225 to 358-381 MiB. At the default of 8 GiB the limit is 222 MiB, so no transaction reaches it with 64 shards on five nodes. That size was not run.

The origin [lowers that limit](../decisions/limits-of-small-budgets.md#appends) if the homes of one node would together exceed its memory.

**Why a total remains.** A prepared record has the whole new values, and stays in the memory of three replicas until the decision. With 64 shards a node has 39 replicas, so one copy
of 16 MiB on each is 624 MiB, whatever the budget. `2334fa5` did not commit such a transaction at a small budget either: it refused it for ever (bug 55). The changelog has the upgrade step.

**Tests.** `OwnPoolBytes.AppendsAreNotRejectedBecauseTheirLeadersHaveMoved` replaces a test that expected that rejection. `ShardsOfOneHome` tests the limit with the same sizes, also with three leaders.

**Cost.** A node that has taken over other homes' shards holds a leader's copies for them, about one more than a follower. At 256 MiB that can exceed the budget (known issue 58).
