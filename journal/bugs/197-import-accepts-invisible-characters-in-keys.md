# Import accepts invisible characters in keys

**Found by** the tester who followed the manual as a new user (a model).

**Symptom.** A no-break space or a byte order mark in a CSV key created a second account that looked like the first. `#N/A` became an account too.

**Cause.** Keys were only stripped of ASCII whitespace.

**Fix.** A CSV key with a control or format character, a space other than U+0020, or a formula's error is refused with its line. Removing the character would guess at the application's key. JSON Lines still takes any key, because exports must import unchanged.

**Test.** `CsvReader.RefusesAKeyWithAnInvisibleCharacterOrAFormulaError`.

**Cost.** Keys that need such a character, as some Persian names and emoji do, need JSON Lines.
