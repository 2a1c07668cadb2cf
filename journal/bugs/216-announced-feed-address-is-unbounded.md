# An announced feed address is not bounded

**Found by** the tester of guards (a model).

**Symptom.** Twenty calls of `AnnounceFeed` with addresses of 15 MiB, and one `ReadFeed`, took a node with a budget of 512 MiB to 1,006 MiB.

**Cause.** The node limited the number of announcements, but not their size.

**Fix.** An address has at most 260 bytes, like a node's.

**Test.** `AccessTest.AnnouncedFeedAddressHasTheSizeOfAHostAndAPort`.

**Cost.** None.
