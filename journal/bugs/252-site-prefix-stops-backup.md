# `require_site_prefix` stops backups and the feed's default start

**Found by** a tester (a model) of the clients.

**Symptom.** `backup` always failed, a feed could not start at the present, and archivers exited with 0 without confirmed writes.

**Cause.** They read the cluster's clock from the partition `backup`, which has no site's prefix.

**Fix.** They read a partition with the first prefix. [Bug 176](176-archiver-stops-without-confirmed-writes.md) covers the exit status.

**Test.** `test_works_in_a_cluster_that_requires_a_site_prefix` in `tests/archive/test_archiver_faults.py`.

**Cost.** None.
