# After a jump of the clocks, bases stop, and the alert passes without archivers

**Found by** a tester (a model) who tried bug reports of other systems.

**Symptom.** With stamps a day ahead, no base was taken, and `archive status --max-age 5s` reported an age of 0 s with all archivers dead.

**Cause.** Both ages were the wall clock minus a stamp.

**Fix.** For a stamp in the future, `estimate_time` takes the modification time of its object. If that is in the future too, `--max-age` fails, and a base ages by the archiver's monotonic clock.

**Test.** `PruneTest.TheAgeOfAClockInTheFutureIsThatOfItsObject`.

**Cost.** While the stamps are ahead, the age is that of the last upload, so it does not show archivers that run but lag. A cluster without any write logs nothing meanwhile, so its alert fires although nothing is missing (seen after 5 s with `--max-age 5s`), and its prunes pause.
