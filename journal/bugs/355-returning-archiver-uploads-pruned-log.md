# Bug 355: an archiver that returns after `--keep` uploads erased values

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An erased and pruned value was in the archive again until the next prune, and `feed --from oldest` could fail at the gap after it.

**Cause.** An archiver uploaded every spooled object that the archive lacked.

**Fix.** A prune records the last epoch that it deletes in the optional object `pruned`, and archivers drop what precedes that.
The oldest base would not do as the limit: the first epochs of a split's child precede its bases, and a restore needs them.

**Test.** `test_a_returning_archiver_uploads_no_pruned_epoch` in `tests/archive/test_archiver_faults.py`.

**A second use.** After a purge, a prune deletes logs before their bases. If it was interrupted, `archive verify` reported those logs as missing. It now skips the bases before `pruned` that have lost their log, which
`test_verifies_an_archive_whose_prune_has_deleted_logs_before_their_bases` shows.

**Cost.** One read for each upload that fills a gap. Archivers and prunes of 0.3.0 ignore the object.
