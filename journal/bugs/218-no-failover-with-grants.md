# Bug 218: no library fails over with a narrow grant

**Found by** an independent tester (a model) of the clients.

**Symptom.** With a grant for some prefixes, or with `require_site_prefix`, no payment committed while the first endpoint's site was isolated.

**Cause.** Probes are look-ups in the partitions `probe-N`. Nodes denied them, so no other endpoint ever counted as healthy.

**Fix.** A node accepts a look-up of the id `probe` in `probe-` and digits from any caller that it has admitted. That also fixes the released libraries. A library cannot choose partitions within its grant, which it does not know.

**Test.** `tests/conformance/test_cluster_faults.py` also runs with a narrow grant. `PermissionsTest.OnlyTheProbeOfALibraryNeedsNoGrantAndNoSitePrefix`.

**Cost.** Any caller can see the outcome of a request with exactly that id and such a partition.
