# Bug 67: a large table of an earlier release with another's content is served

**Found by** the developer of the fix of [bug 6](bug-06-table-with-older-content.md), as its remainder.

**Symptom.** A table of 1 MiB that `2334fa5` wrote got the content of an older one. After the upgrade, a deposit of 1 on a confirmed 120 stored 101 on the intact replicas.

**Cause.** Such a table has no id, and its block checksums cover only their content. Only the manifest's checksum of the whole file recognizes it, and a first read verifies that only up to 32 to 128 KiB.

**Open. Left to try:** verify these tables before the replica leads or serves reads, which delays each start until compactions have replaced them, or rewrite them once after the upgrade.

**Test.** `tests/reproductions/large_table_of_earlier_release_is_served.py`, expected to fail.
