# 219: On a slow link, leaders step down and resend without end

**Found by** an independent tester (a model), with one epoch of 19 MB on a link of 1 MB/s and the third site down.

**Symptom.** Every 17 s the leader stepped down, was elected again, and sent the same epochs behind those of its old term. Nothing was confirmed.

**Causes and fixes.**

1. A leader stepped down after 14.4 s without a durable epoch, although no other pair of copies could do better. It now does so only while it reaches both
   followers, and while neither acknowledges epochs. A test showed the same mistake in the handover for `replication_stalled`, which sent a large epoch twice.
2. With both followers on slow links, every leader in turn had the same 14.4 s. A replica's timeout now doubles with each such step-down. The factor is not
   reset by progress, because the first epoch of each term is small and arrives; it expires after two minutes for each unit.
   The next tester (a model) found that this lengthened each outage (17, 31, 60 s) when only the home's uplink was slow, and leadership kept returning to it. A completed
   handover now resets the factor, because it shows that another copy could lead.
3. A new term has no watermark, so a follower's whole catch-up counted as live replication. The applied index now counts too.

Progress of the transport's lane was the other candidate for 1. It would keep a leader whose own uplink crawls, while its followers could serve.

**Tests.** `SlowLinkBacklog.*`, one for each cause. Both scripts pass with no step-down: 21 MB crossed the link instead of 109 without an end,
and the catch-up took 84 s and 210 MB instead of 259 s and 753 MB.

`ElectionProgress.FollowerThatRestoresTheMajorityAppliesEpochsAsTheyArrive` limited only the replication lane, which its catch-up no longer uses. It now
limits all lanes to the same rate, with the same bound.

**Cost.** With one copy down, a leader whose outgoing link is slow keeps the shard, even if the other direction is fast.
