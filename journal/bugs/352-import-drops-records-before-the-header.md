# Bug 352: `import` drops the records that precede a CSV header

**Found by** an independent tester (a model) of the clients.

**Symptom.** `sort` had put the header after 90 of 1,000 accounts. The import wrote 910, and exited with 0.

**Cause.** Any of the first 99 lines passed for a title.

**Fix.** A line before the header is an error if it has the header's field count, a key, and a value: a number in an integer column, or bytes beside empty integer columns.

**Test.** `CsvReader.RefusesRecordsThatPrecedeTheHeader`, which was seen to fail without the check.

**Cost.** A title that looks like a record, such as `Year,2027`, must be deleted.
