# Five seconds of `SlowDown` abort a backup or a restore

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** Both exited with 1, far within `--timeout`.

**Cause.** A request had six attempts in 3.1 s.

**Fix.** A request is repeated with jitter for `--timeout`, or 60 s. `archive status` uses 10 s, and an archiver 3 s, since it repeats its tasks.

**Test.** `test_backup_and_restore_outlast_throttling` in `tests/archive/test_s3_errors.py`.

**Cost.** A wrong endpoint fails after that time. A warning appears after 3 s.
