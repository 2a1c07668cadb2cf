# Bug 42: skipped writes logged old values, and scans took quadratic time

**Found by** independent testers (models) of the commit protocol and of overload.

## Skipped writes

A request of 3 KB checked 60 values of 1 MiB, and deleted each under a guard of 0. It logged 60 MiB, and the leader peaked at 359 MiB with
a budget of 256. Lock modes are chosen before guards are known, and the evaluator logged a put for every key in write mode. It now logs
one only if a write ran, and otherwise takes a read lock. **Test:** `SkippedWrite.LogsNoValueAndKeepsTheReadLock`. **Cost:** none.

## Writes beside range locks

20,000 puts beside 120,000 range locks blocked a worker for 26 s, and caused an election. Each write was tested against each lock.

`RangeIndex` keeps the begins and the ends of the locked ranges in two ranked trees. An item is covered if more ranges have begun than
ended. Sorting the piece's writes and walking the locks once was rejected, because every small write would still walk all locks.

The same product was in two more places. The search for an older queued scan now walks the queue once per partition, against the
sorted writes. A scan no longer tests the prefixes of stamped puts that an earlier scan of its piece has tested.

**Test:** `RangeIndex.AgreesWithATestOfEveryRange` checks the answers; only the reproduction measures the time. **Cost:** two tree nodes per
range lock.

## Scans behind unconfirmed deletes

1,000 scans of partitions whose first rows had just been deleted took 3.3 to 4.7 s instead of 0.4. Each scan ran out of loaded rows, and
restarted the evaluation from the first operation. After the first such scan, `Evaluator::load_later_scans` now runs the later ones only to
load their rows, eight at a time, and resumes where it stopped. Doubling every later scan's load was rejected: one partition with many
deletes would make all others load rows that they do not need.

**Test:** `HiddenRows.ScansOfManyPartitionsLoadTheirMissingRowsTogether`. **Cost:** such a piece reads its later ranges once more.
