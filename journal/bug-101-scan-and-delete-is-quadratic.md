# Bug 101: scans between deletes make a commit of quadratic size

**Found by** an independent tester (a model) of the libraries. It is open.

**Symptom.** A body that took 100 rows of 2,000 bytes from a queue, one at a time, made a commit of 10 MB.

**Cause.** Both libraries widen a scan by the number of buffered deletes, and read and check each widened scan by itself.

**Left to try.** Serve the start of a scan from the ranges that the attempt has observed, in the same way in both libraries, so that each recognizes the other's repeat.

**Test.** `tests/reproductions/transact_scan_and_delete_is_quadratic.py`, expected to fail.
