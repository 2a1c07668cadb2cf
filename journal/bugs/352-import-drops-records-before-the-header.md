# Bug 352: `import` drops the records that precede a CSV header

**Found by** an independent tester (a model) of the clients.

**Symptom.** `sort` had put the header after 90 of 1,000 accounts. The import wrote 910, and exited with 0.

**Cause.** Any of the first 99 lines passed for a title.

**Fix.** `check_title_lines` refuses a line above the header in two cases, also if it has a misplaced quote or is not UTF-8:

- It has the header's field count, a key, and a row: a number in an integer column, or beside empty integer columns, bytes or an item.
- It has more fields than the header, two of which have text, and is no prose, in which a space follows every delimiter.

The first fix lacked the item without a value, the surplus fields and the malformed lines, so it still dropped those records.

No rule can tell all titles from records: `Accounts,,,` is a padded title, and also a row with an empty item and empty bytes. Refusing every line with two fields would refuse the
`Account number:,12345` of bank exports, which 0.3.0 read. So `import` prints each line that it skips, before it writes anything.

**Tests.** `CsvReader.RefusesRecordsThatPrecedeTheHeader`, `RefusesARecordAboveTheHeaderThatIsMalformedOrHasNoValue` and `ReportsEveryLineAboveTheHeaderThatItSkips`. The first was seen to fail without the check.

**Cost.** A title that looks like a record, such as `Year,2027` above two columns, must be deleted. A malformed record with too few fields, or with text in all its integer columns, is skipped with that message.
