# Revocation ignores the issuer

**Found by** a reviewer (a model) who read the code against RFC 5280.

**Symptom.** A leaked certificate had the same serial number as the intermediate authority. Listing it made every node refuse its own chain, so the reload failed at the level `info`, and the key kept its access.

**Cause.** An entry of `revoked_serials` was compared with every certificate of a chain, although a number is unique only for one issuer.

**Fix.** An entry without an issuer spares the authorities of the process's own chain. An entry `KEY_ID/SERIAL` names the issuer by the authority key identifier, which separates two certificates with one number. A failed reload is logged as an error.

Matching only the first certificate of a chain would have been simpler, but would silently trust an intermediate authority that 0.3.0 had revoked. The issuer's name would not do: all authorities of `tideline certificates` have the same one, and its text has several spellings.

**Tests.** `CertificateChainTest.SerialWithoutIssuerSparesTheNodesOwnAuthority`, `SerialWithIssuerRevokesOnlyTheCertificateOfThatIssuer` and `SerialWithoutIssuerRevokesAnotherIntermediateAuthority`.

**Cost.** 0.3.0 refuses a cluster file with the new form of entry. An entry without an issuer still revokes too much, if another intermediate authority has its number.
