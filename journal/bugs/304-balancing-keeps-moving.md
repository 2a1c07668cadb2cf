# Balancing kept moving copies, and leaders stayed uneven

**Found** on 20 servers after the fix of [251](251-uneven-leaders-and-endless-balancing.md): 12 moves in nine minutes. In the model, the nodes of a site with a few busy shards differed by two leaders.

**Causes.** Balancing started and stopped at the same difference, 8% of a fair share, which is about one follower. The hourly averages drift by that much during their first hour, and with each new controller.
And the weight of the work could outweigh any count of leaders.

**Fix.** A site at rest needs a difference of 20%, and is then balanced down to 8%. While the disks are less than half full, no move makes the counts of leaders less even, and any that evens them is made.

**Tests.** `Balancing.RestsThroughSmallDriftsButFollowsALargeShift`, `Balancing.KeepsTheLeaderCountsOfASiteWithinOneUnderUnevenWork`.

**Cost.** Nodes can differ by a fifth for good. A node with a very busy shard keeps its share of the leaders, and sheds only followers.
