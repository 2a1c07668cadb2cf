# Import accepts a repeated key in an export

**Found by** the tester of the operator's tools (a model).

**Symptom.** An edited export had one key twice. The import reported two rows and exited with 0.

**Cause.** A file with the header of an export skipped the check, to save a hash for each row.

**Fix.** Validation keeps one hash for each run of ascending items of a partition. Only if a partition has several runs does another pass compare all keys.

**Test.** `JsonLinesReader.RefusesARepeatedKeyInAnExport`.

**Cost.** 8 bytes of memory for each partition of an export.
