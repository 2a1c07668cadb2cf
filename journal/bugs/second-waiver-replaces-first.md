# A second `waive-site` replaced the first

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Two commands, one for each lost site, both succeeded, but the next start waived only the second site.

**Cause.** Each command overwrote the file `waiver`.

**Fix.** It adds its sites to those of the file.

**Test.** `DataDirectoryTest.ASecondWaiverAddsItsSites`.

**Cost.** A mistaken waiver is withdrawn only by deleting that file.
