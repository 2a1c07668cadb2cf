# Bug 101: scans between deletes made a commit of quadratic size

**Found by** an independent tester (a model) of the libraries.

**Symptom.** A body that took 100 rows of 2,000 bytes from a queue, one at a time, made a commit of 10 MB.

**Cause.** Both libraries widen a scan by the number of buffered deletes, and read and checked each widened scan by itself.

**Fix.** A scan over buffered deletes reuses the pages that the attempt has read with the same bounds, and continues after them. Both libraries send the same pages.

Rejected: serving any scan from any observed range. The reads of a concurrent body would depend on which task finishes first, and its repeat would be an id conflict.

**Tests.** `InteractiveTest.ScansBetweenDeletesCheckEachRowOnce`, and `test_scans_between_deletes_commit_and_repeat`.

**Cost.** None measured. Each page still counts against the limit of 1,000 scans, and a scan with other bounds reads the deleted rows in them again.
