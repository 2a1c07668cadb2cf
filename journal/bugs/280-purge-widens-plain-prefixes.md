# After a purge, a plain prefix blocks unrelated history

**Found by** an independent tester, which was a model.

**Cause.** A purge cuts plain prefixes to at most four bytes, because they may contain an erased name (bug 209). The short prefix covers items that no plain write has created.

**Not fixed** for prefixes that share those bytes, such as `transfers/` and `transactions/`. A fix needs to know which plain items still exist, or a new format for the prefixes.
`RetentionScheduleTest.ExpectedFailureIfAPurgedPlainPrefixSharesFourBytesWithHistory` shows it.
