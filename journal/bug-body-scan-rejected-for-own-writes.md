# A body's small scan was rejected because of its own writes

**Found by** an independent tester (a model) of the clients.

**How it showed.** A body put 2,000 small rows, and then scanned 10 rows of a partition with 2,000 values of 5 kB. It was rejected with `RESULT_TOO_LARGE`.

**Cause.** The libraries raised the scan's limit by the number of buffered writes in its range, although only a delete can hide a stored row.

**Fix.** They count only deletes. Rows that the body has deleted must still be read, because the commit checks the whole range that it saw.

Another tester then deleted the oldest 2,000 rows and read the newest, with the same result: a delete may lie beyond the scan. So the first page now has the scan's own limit, and a
later one grows by at most the rows that were hidden so far.

**Tests.** `InteractiveTest.WritesThatHideNoRowDoNotWidenScan`, `.PagesOfAScanDoubleWhileTheirRowsAreDeleted`, and the former's twin in `tests/python/test_interactive.py`. That test used to expect a page
of 11 rows for a limit of 10 and one delete, which is this bug; it now expects 10.

**Cost.** A scan past n deleted rows takes about log2(n) more round trips, and each page counts against the limit of 1,000 scans.
