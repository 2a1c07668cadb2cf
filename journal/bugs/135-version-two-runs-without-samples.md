# Bug 135: deleting rows that `496d624` wrote frees nothing on a busy shard

**Found by** an independent tester (a model) of storage.

**Symptom.** After an upgrade and the rewrite of the tables, 90% of 200 MiB were deleted, while one small delete arrived each second. After 121 s the tables still had 197 MiB, and on a low disk puts were still refused.

**Cause.** Runs of format version 2 have no sample, and the rewrite gave them none. Only an idle shard counted them as garbage.

**Fix.** The thread of the rewrite reads each such run, draws a sample, looks it up in the newer runs and commits it. That needs space only for the manifest. Both families of a mixed run start from the same sample, and each tracks its own rows in it. A run that the rewrite has split is sampled again. The same case now frees its space in 4 s.

**Tests.** `UpgradedStoreSpaceTest.ABusyStoreFreesRowsThatAreDeletedAfterTheRewrite`.

**Cost.** Each run of version 2 is read once more, or twice if its rewrite has to wait. Its garbage stays until then, also on an idle shard.
