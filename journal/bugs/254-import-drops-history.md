# An import of history succeeded and stored nothing

**Found by** an independent tester, which was a model. A retention of 5 s was corrected to 400 days, and an earlier export was imported. The command printed "imported 20 rows", and the cluster had none.

**Cause.** Horizons never fall. A put of history below one was committed and hidden, which is right only if the current retention would expire the row too.

**Fix.** Otherwise the leader rejects it with `RESERVED_ITEM`, and the import stops with the cause. The rows cannot be stored under their old items: lowering the horizon would revive whichever expired rows each replica's files still have.

**Test.** `Retention.CopiedHistoryThatOnlyAnEarlierRetentionWouldHideIsRejected`.

**Cost.** One more test of a flag for each operation. Such rows must be removed from the file, or get another prefix.
