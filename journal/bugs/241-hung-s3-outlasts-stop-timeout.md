# A hung S3 server keeps an archiver beyond the stop timeout of its unit

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** It still ran 60 s after SIGTERM.

**Cause.** A request took six attempts of 20 s, and nothing could interrupt it.

**Fix.** The drain gives up after 20 s without progress, and then cancels all requests to the store and to the nodes.

**Test.** `test_an_archiver_stops_with_an_error_while_the_server_hangs` in `tests/archive/test_s3_errors.py`.

**Cost.** None.
