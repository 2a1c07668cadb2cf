# `scan --paged` shows part of a write

**Found by** earlier reviews (models).

**Symptom.** A write to the first and the last row during a paged scan showed in the last row only.

**Cause.** Each page was a transaction of its own.

**Fix.** A range that exceeds one transaction is read from a pinned snapshot. Reading it twice and comparing would not do, because a value can change and change back.

**Test.** `test_paged_scan_shows_no_part_of_a_concurrent_write`.

**Cost.** A pinned pass cannot seek to a partition, so such a scan can take as long as an export, and needs the leaders of all shards. `--reverse` holds its rows in memory.
