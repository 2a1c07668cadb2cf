# Bug 26: shard numbers were octal, and wrapped

**Found by** an independent tester (a model) of assumptions about libraries.

**Symptom.** `move-leader 010` moved shard 8, `65537` shard 1 and `""` shard 0, all with status 0. `compare-replicas`,
`--fault-shard` and `--isolated-shard` did the same.

**Cause.** `ShardId` is a class, so the decimal conversions of `cli/number_flags.h` did not apply, and its constructor narrows.

**Fix.** `ShardId` has its own conversion, through that of `uint16_t`. It is the only id that is an argument. Empty values are refused
for all arguments ([bug 21](21-command-line-arguments.md)). A check in the constructor was rejected: it runs on hot paths, and
could only abort.

**Test.** `ArgumentsTest.RefusesNumbersThatWouldChange` and `PassesUnusualValuesToTheCluster`. **Cost.** None.
