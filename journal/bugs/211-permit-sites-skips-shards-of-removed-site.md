# `permit-sites` skipped the shards of a removed site

**Found** by a tester, a model: after a site had left the cluster file, a narrower top-level list did not reach its shards, and a repair copied one to a forbidden site.

**Cause.** The request had one list for each site of the file, and shards of other home sites stayed as they were.

**Fix.** The request also has the top-level list, which applies to those shards. It only narrows them: their site may have had a stricter list of its own, and deleting its entry must not widen that.
The command says so, and fails if a node of 0.3.0 has ignored the new field.

**Test.** `Residency.DefaultListNarrowsTheShardsOfAnUnlistedSiteAndNeverWidensThem`.

**Cost.** To permit another site for such shards, the file has to list their home site again.
