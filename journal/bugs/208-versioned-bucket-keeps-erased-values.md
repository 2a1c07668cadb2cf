# A bucket with versioning keeps erased values for good

**Found by** a tester (a model) who read the code against outside specifications.

**Symptom.** A prune reported deleted objects, and all their versions stayed.

**Cause.** A DELETE without a version id only adds a marker.

**Fix.** The first deletion of a process goes to an absent key, and its response tells whether the bucket makes markers. If so, each removal lists the versions of its key and deletes them, the newest last. A refusal fails the prune with its cause, which reaches `archive status`.

**Test.** `test_a_prune_leaves_no_version_in_a_bucket_with_versioning` in `tests/archive/test_s3.py`, against Ceph.

**Cost.** With versioning, one more request for each deletion, and two more permissions. Versions that earlier releases have hidden stay until a lifecycle rule expires them.
