# Import accepts the empty file of a failed export

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** An empty JSON Lines file imported with the status 0.

**Cause.** The trailer was required only after a header.

**Fix.** A file without any line is an error. A complete export without rows is not.

**Test.** `JsonLinesReader.RefusesAnEmptyFileButNotAnEmptyExport`.

**Cost.** None.
