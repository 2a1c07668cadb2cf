# An added `id_partition` lacked results of over 1 MiB

**Found by** an independent tester (a model) of the libraries.

**Cause.** Its row has the digest of a secondary row, and those lose results that are too large to copy.

**Fix.** A record with one row keeps its results. **Cost.** One more copy of them. **Test.** `RequestIdScope.AddedIdPartitionHasLargeResults`.

The same tester found that the `id_partition` of a C++ id conflict may lack the id, against the header. A client cannot know which partition had it, so only the comment changed.
