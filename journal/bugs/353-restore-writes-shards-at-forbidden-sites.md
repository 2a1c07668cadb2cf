# Bug 353: after a split, a restore writes every shard to every node

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `restore --node virginia-1` wrote the tables of a shard that was permitted only in Europe to its scratch directory.

**Cause.** A split made the restore route all rows, for which each node loaded all archived shards.

**Fix.** With the archive's shard count and prefixes, a node loads only its own buckets and their children. Each new shard then combines only their horizons.

**Test.** `test_a_node_reads_only_its_own_shards_after_a_split` in `tests/archive/test_shard_map.py`.

**Cost.** None. With other shards or prefixes, any archived shard can have rows for a node, so all still pass through its disk. The manual says so.
