# `transact` never reported the limit on appended bytes

**Found by** an independent tester (a model) of request ids, as a regression of [an earlier fix](transact-rejects-without-serial-order.md).

**How it showed.** A body read one key and appended to 20 values of 900 kB. It ran until its timeout and was unknown, also in every repeat.

**Cause.** A rejected write must also fail where the body's reads hold. That test knew `VALUE_TOO_LARGE` only as the limit of one value, and took
every rejection that it could not explain for a conflict.

**Fix.** Both libraries apply the test only if the value of the write's key alone decides the reason. That excludes unknown reasons, and
`VALUE_TOO_LARGE` if the appends can reach 16 MiB, which is also the lowest limit of a node. Such a rejection is reported once the reads are confirmed.

Rejected: reading all appended values with the checks, which exceeds the limit on results; and a maximum number of runs, which reports real conflicts as rejections.

**Tests.** `LimitOnAppendedBytesIsReportedIfAppendsCanReachIt` in `tests/client/rejected_write_test.cc`, and its equivalent in `tests/python/test_rejected_write.py`.

**Cost.** As with `RESULT_TOO_LARGE`, such a rejection is not tested again. If a value that the body read changes and changes back meanwhile, the appended values
may have been too large only while it differed.
