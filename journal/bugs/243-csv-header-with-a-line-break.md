# A CSV header with a quoted line break is refused

**Found by** a reviewer (a model) who read the code against RFC 4180.

**Symptom.** A wrapped column title made the import report a missing column that was present.

**Cause.** The search for the header cut each candidate at its first line break.

**Fix.** A candidate ends at the first line break outside quotes.

**Test.** `CsvReader.ReadsAHeaderWithAQuotedLineBreak`.

**Cost.** None.
