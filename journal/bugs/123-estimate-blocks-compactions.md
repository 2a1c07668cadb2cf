# Bug 123: one estimate that was too low blocks later compactions

**Found by** an independent tester (a model) of the fixes, from reading, and reproduced in a storage test.

**Symptom.** A compaction with 5 MiB of output ran out of 3 MiB of space. After nearly all rows were deleted, the space was never freed, although the output would have fitted.

**Cause.** Twice the excess was added to every later estimate of the family, whatever its inputs, until a compaction succeeded.

**Fix.** The store keeps only what the failure proved: these inputs yield more than the bytes that were written. Smaller inputs ignore that bound.
Larger ones may contain deletes, so they obey it only for ten times the duration of the failed attempt.

**Test.** `CompactionEstimateTest.AnOutputThatExceededItsEstimateDoesNotBlockASmallerOne`.

**Cost.** While the store is written, a compaction that does not fit and whose sample misleads is tried again, for up to a tenth of the time.
