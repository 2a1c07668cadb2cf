# Replacing the certificate authority stops all archivers

**Found by** a tester (a model) who followed the manual as a new user.

**Symptom.** After the last step no archiver could connect. Each logged `access reloaded`, and kept running. A later renewal failed, because no step replaced `ca.key`.

**Cause.** SIGHUP reached only the feed's server. The admin certificate was read once.

**Fix.** A reload also reads the admin certificate and the authority, and replaces the connections to the nodes. If either is invalid, the reload fails as a whole, which `status` shows. The procedure copies `ca.key`.

**Test.** `test_a_reload_replaces_the_certificates_of_an_archiver` in `tests/archive/test_archiver_faults.py`.

**Cost.** None.
