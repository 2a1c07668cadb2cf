# Bug 44: programs loaded and judged certificates by different rules

**Found by** an independent tester (a model) of assumptions about libraries.

**Symptom.** With an empty `ca.crt`, admin commands trusted the system's authorities. An intermediate authority expired, and stopped the
cluster, without a warning in `status` or the metric.

**Cause.** The admin client passed its files to gRPC unchecked. The monitor read the first certificate of each file, while sessions end
with the first expiry on the verified chain.

**Fix.** `net/tls_context.h` has the one rule for loading and for expiry. The transport, the client port, the monitor and the admin client use
it. So an unrelated, expired authority in `ca.crt` no longer makes a cluster unhealthy either. `certificates` refuses an expired authority.

**Tests.** `AdminClientTest.RefusesAnAuthorityFileWithoutCertificate` and `CertificateChainTest.StatusHasTheFirstExpiryOnThePathToTheAuthority`.

**Cost.** None.
