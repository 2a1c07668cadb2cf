# Erased values stay in the archive and the feed for up to two days beyond `--keep`

**Found by** a tester (a model) of the operator's tools.

**Symptom.** With `--keep 5s`, the feed still had the value 30 s after `erase --wait`, and a table had it for a day.

**Cause.** Three delays added up: the next base, the next prune, and the day for which unused tables stay.

**Fix.** An archiver takes a base as soon as its source has completed a purge. It prunes when that base becomes the oldest needed one, and that prune deletes the earlier unused tables at once. See [the decision](../decisions/archive-age-and-erasure.md).

**Test.** `PruneTest.DeletesTheTablesFromBeforeAPurgeWithTheirLastBase`, and `test_an_erasure_waits_for_the_archiver_and_then_leaves_the_archive` in `tests/archive/test_archiver_faults.py`.

**Cost.** One base of each shard for each purge, with the tables that it has rewritten. The deadline still slips by the time until those bases start, and by up to a thousandth of `--keep`. If the archiver beside a source is down, another waits for up to an hour.
