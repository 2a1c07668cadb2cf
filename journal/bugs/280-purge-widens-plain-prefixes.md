# After a purge, a plain prefix blocks unrelated history

**Found by** an independent tester, which was a model.

**Cause.** A purge cuts plain prefixes to at most four bytes, because they may contain an erased name (bug 209). The short prefix covers items that no plain write has created.

**Not fixed** for prefixes that share those bytes, such as `transfers/` and `transactions/`. No stored summary can fix it. One that tells for any prefix whether a plain item has it reveals the item's name, one byte for at most 256 queries.
That holds for hashes and filters too, so a summary either keeps an erased name or refuses some prefixes wrongly.
A scan could rebuild the summary from the remaining items, but a row does not record which operation wrote it. So a fix needs a new row format, or a scan of all partitions that finds no stamped item with the prefix. Neither was built.
`RetentionScheduleTest.ExpectedFailureIfAPurgedPlainPrefixSharesFourBytesWithHistory` shows it.
