# Import accepts records of totals

**Found by** the tester of the operator's tools (a model), and the tester who followed the manual as a new user (a model).

**Symptom.** `Total:`, `Subtotal`, `Summe`, and a `Total` above a footer became accounts, which doubled the money.

**Cause.** Only the very last record was compared, with four exact labels.

**Fix.** `TotalDetector` ignores records without rows, and knows the labels of a dozen languages. It refuses a subtotal anywhere, a total as the last record, and any record with such a word whose amount is the sum of those above it, or as the first record of those below it. A label alone would refuse a customer called Sum, and a sum alone the amounts 1, 2, 3.

**Second fault.** A tester (a model) found that this refused real accounts: a last one named `soma`, and `Total Wine` or `Sum` with a coinciding amount. The only remedy was to convert the file. Now `soma`, `suma` and `summa` are totals only with the sum, and the error names `--not-total PARTITION`. A coinciding amount is still refused by default, because it looks exactly like the total of a group of one.

**Test.** `CsvReader.RefusesTheCommonFormsOfATotal`, `KeepsAnAccountThatOnlyResemblesATotal`, `RefusesALabelThatIsAlsoANameOnlyWithTheSum` and `ImportsAPartitionThatLooksLikeATotalWithTheOptionThatTheErrorNames`.

**Cost.** One search of a regular expression for each record. A total with an unknown label still passes, and so does a `Soma` that is not the sum.
