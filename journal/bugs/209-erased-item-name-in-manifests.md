# The name of an erased item stayed in manifests and logs

**Found by** an independent tester, which was a model. An item such as `payee/EMAIL/` with a binary time was in every manifest and every later retention record of its shard, and `retention set` printed it.

**Cause.** A shard [records the prefixes](../decisions/plain-items-and-history.md) of plain items that end like a stamp, with up to 64 bytes, and never removed one.

**Fix.** Each purge cuts them to their first byte, which still covers every such item. Cutting at the first separator, as the tester proposed, would keep a name that comes first. Hashes could be guessed, and cannot be compared as prefixes.

**Test.** `RetentionScheduleTest.PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt`.

**Cost.** On a shard with such items, after a purge, a new history prefix with the same first byte needs `--include-plain-items`. Until it has a retention, exports do not mark its rows as history.
