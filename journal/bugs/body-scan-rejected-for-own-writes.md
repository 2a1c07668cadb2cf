# A body's small scan was rejected because of its own writes

**Found by** an independent tester (a model) of the clients.

**How it showed.** A body put 2,000 small rows, and then scanned 10 rows of a partition with 2,000 values of 5 kB. It was rejected with `RESULT_TOO_LARGE`.

**Cause.** The libraries raised the scan's limit by the number of buffered writes in its range, although only a delete can hide a stored row.

**Fix.** They count only deletes. Rows that the body has deleted must still be read, because the commit checks the whole range that it saw.

Another tester then deleted the oldest 2,000 rows and read the newest, with the same result: a delete may lie beyond the scan. So a page now grows by at most 64 rows, or by as many as
were hidden so far. The first version began without any widening. A tester of that fix made 150 scans after a few deletes each, whose pages exceeded the limit of 1,000 scans. With 64, the
20,000 operations of a transaction cause at most about 300 further pages. A later page also has at least 64 rows, or the scan's limit, since a loop of wide scans and single
deletes would otherwise read one row each time (`InteractiveTest.WideScansBetweenSingleDeletesShareTheirPages`).

**Tests.** `InteractiveTest.OnlyDeletesWidenScan` and `.PagesOfAScanDoubleWhileTheirRowsAreDeleted`, and their twins in `tests/python/test_interactive.py`.

**Cost.** A scan past n deleted rows takes about log2(n / 64) more round trips. The 64 further rows still count against the limit on results, as the manual says.
