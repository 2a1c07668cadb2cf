# A body's small scan was rejected because of its own writes

**Found by** an independent tester (a model) of the clients.

**How it showed.** A body put 2,000 small rows, and then scanned 10 rows of a partition with 2,000 values of 5 kB. It was rejected with `RESULT_TOO_LARGE`.

**Cause.** The libraries raised the scan's limit by the number of buffered writes in its range, although only a delete can hide a stored row.

**Fix.** They count only deletes. Rows that the body has deleted must still be read, because the commit checks the whole range that it saw.

**Tests.** `InteractiveTest.OnlyDeletesWidenScan`, and `test_only_deletes_widen_scan` in `tests/python/test_interactive.py`.

**Cost.** None.
