# A bucket with Object Lock refuses every upload, and two variables are ignored

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** `backup` failed with `InvalidRequest`. `AWS_ENDPOINT_URL_S3` and `AWS_DEFAULT_REGION` had no effect.

**Cause.** Uploads had no checksum header, and the client read only the other two variables.

**Fix.** Each upload has `Content-MD5`, and both variables are read.

**Test.** `test_uploads_have_a_checksum_and_use_the_standard_variables` in `tests/archive/test_s3_errors.py`.

**Cost.** An MD5 of each uploaded byte. A lock that outlasts `--keep` makes prunes fail.
