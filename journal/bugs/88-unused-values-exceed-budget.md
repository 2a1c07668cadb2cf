# Bug 88: one small transaction loaded gigabytes

**Found by** an independent tester (a model) of expressions and limits.

**Symptom.** A transaction had guarded appends to 2,000 documents of 1 MB, and only one guard was true. The leader's memory rose to 2,216 MiB, with a budget of 1 GiB.

**Cause.** The loader reads up to 64 MiB ahead, before any guard is known. The limit of a transaction counts only the values that it uses, so the loader was sent on, and the keys kept what it had read.

**Fix.** An evaluation that lacks a value first frees those that its earlier operations did not use. Loading nothing before its guard is known would bound the reads too, but would
restart the evaluation for each guarded key.

**Test.** `OverdraftTest.ValuesThatAPieceDoesNotUseDoNotAccumulate` fails without the fix.

**Cost.** A key that a skipped operation names and a later one uses can be read twice. The skipped values are still read from the disk.
