# The name of an erased item stayed in manifests and logs

**Found by** an independent tester, which was a model. An item such as `payee/EMAIL/` with a binary time was in every manifest and every later retention record of its shard, and `retention set` printed it.

**Cause.** A shard [records the prefixes](../decisions/plain-items-and-history.md) of plain items that end like a stamp, with up to 64 bytes, and never removed one.

**Fix.** Each purge cuts them to their first byte, which still covers every such item. Cutting at the first separator, as the tester proposed, would keep a name that comes first. Hashes could be guessed, and cannot be compared as prefixes.

**Test.** `RetentionScheduleTest.PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt`.

**A regression of this fix**, found by another model: one byte was too few. After a purge, an item under `holds/` blocked a retention of `history/`, and exports did not mark that history.
A purge now keeps up to four bytes, and none after the first that is no letter, so a number that comes first keeps one digit. `PurgeKeepsAtMostFourBytesOfAPlainPrefixAndNoneAfterANonLetter` tests that.

**Cost.** Up to four bytes of an erased item's name stay. Prefixes that share them [still conflict](280-purge-widens-plain-prefixes.md).
