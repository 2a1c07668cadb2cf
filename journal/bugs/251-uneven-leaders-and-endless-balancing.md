# Added nodes got twice the leaders, and balancing never stopped

**Found** by a tester, a model, under load: five added nodes led 8 or 9 shards and the old ones 4. The [trials on 40 servers](../decisions/twenty-and-forty-servers.md#moves-without-a-failure) had about 200 moves.

**Causes.** The planner took the move with the highest gain, which is always a leader's. So leaders alone evened out the work, whose weight then kept every further move from evening out the counts.
And it followed write rates with an average of two minutes, so each change of the workload caused moves. That this caused the 200 moves is an inference from the model; those trials were not repeated.

**Fix.** The same moves are eligible, but the planner ranks them by the difference between the two nodes, whatever the copy's size. Balancing uses an average of one hour; splits keep the short one.

In the model, with 64 shards and one node added to each site, as ratios between the two nodes of a site:

| Ranking | Leaders | Copies | Work | Moves |
|---|---|---|---|---|
| Gain, as in 0.3.0 | 3.0 | 2.17 | 1.03 | 66 |
| Gain for each unit of load. It subtracts a threshold that grows with the copy, and so still favors one kind of copy | 2.0 | 1.53 | at most 1.2 | |
| Difference; chosen | 1.17 | 1.11 | 1.08 | 96 |

With a tenth of the shards three times as busy, and another tenth every three minutes, the second hour had 104 moves before. It had 103 with the new ranking alone, 1 with the long average alone, and none with both.

**Tests.** `Balancing.GivesAddedNodesTheirShareOfLeadersAndCopiesUnderLoad`, `Balancing.RestsWhileTheBusyShardsChangeEveryFewMinutes`.

**Cost.** Growing under load takes more moves. A lasting shift of the load is balanced after tens of minutes. The average starts again when shard 0 gets another leader.
