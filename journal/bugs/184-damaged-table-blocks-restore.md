# One damaged table makes an instant unrestorable, although an older base is intact

**Found by** a tester (a model) of the operator's tools.

**Symptom.** The replica had compacted the table away, so the documented repair did not bring it back.

**Cause.** A restore always took the newest base. A prune would also have deleted the older one.

**Fix.** A restore falls back to older bases, and from a damaged log object to one that overlaps it. A prune keeps an older base in place of one that lacks a table. `verify` names the bases that need a damaged table, so that the operator can delete them.

**Test.** `test_restores_from_an_older_base_if_a_table_is_damaged` in `tests/archive/test_backup.py`, `PruneTest.KeepsAnOlderBaseInPlaceOfOneThatLacksATable`.

**Cost.** Such a restore replays more log. A prune does not read tables, so it misses damage that keeps their size.
