# Bug 158: two bounds of `AddOptions` could not be compared

**Found by** an independent tester (a model) of the clients.

**Symptom.** `options.min == options.max` compiled with both releases, but was ambiguous now.

**Cause.** The bounds had become `OptionalInteger`, which checks its conversions. The operators of its base, `std::optional`, take such a derived object for a plain value.

**Fix.** It has its own equality with itself and with `std::optional`, which an absent bound had never equalled. An ordering makes a constraint of GCC 12's library depend on itself.

**Test.** `OptionalIntegerTest.ComparesLikeAStandardOptional`.

**Cost.** An ordering of a bound and another optional does not compile. The changelog has that upgrade step.
