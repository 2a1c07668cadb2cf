# After a jump of the clocks, bases stop, and the alert passes without archivers

**Found by** a tester (a model) who tried bug reports of other systems.

**Symptom.** With stamps a day ahead, no base was taken, and `archive status --max-age 5s` reported an age of 0 s with all archivers dead.

**Cause.** Both ages were the wall clock minus a stamp.

**Fix.** For a stamp in the future, `estimate_time` takes the modification time of its object. If that is in the future too, `--max-age` fails, and a base ages by the archiver's monotonic clock.

**Test.** `PruneTest.TheAgeOfAClockInTheFutureIsThatOfItsObject`.

**A remainder, fixed later.** While the stamps are ahead, the age is that of the last upload, so the alert passed beside archivers that ran but lagged without limit. An archiver that extends the log more than
ten log intervals late now writes a failure report, which `--max-age` reports. `LagReporterTest` shows it. With real nodes a day ahead and a slow store, the alert passed before, and now fails until the uploads recover.

**Cost.** While the stamps are ahead, a lag below ten log intervals, or in the first ten after an archiver's start, is not seen. A cluster without any write logs nothing meanwhile, so its alert fires although nothing is missing (seen after 5 s with `--max-age 5s`), and its prunes pause.
