# 249: A site's outage takes other nodes over a budget of 512 MiB

**Found by** an independent tester (a model): 578 to 624 MiB at 250,000/s.

**Not attempted yet.** The tester traced about 45 MiB to the epochs that leaders cache for an absent follower. The rest is not traced, and the bug has no test.
