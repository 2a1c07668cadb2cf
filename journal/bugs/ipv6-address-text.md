# With TLS, `status` failed for an IPv6 address in long form

**Found by** an independent tester (a model) of assumptions about Linux and libraries.

**Symptom.** With `client_address = "[0:0:0:0:0:0:0:1]:PORT"`, a running node was "unreachable", because its name was "not in peer certificate".

**Cause.** gRPC compares the host's text with the canonical text of the certificate's addresses.

**Fix.** `parse_address` stores the canonical text. It costs nothing. Endpoints that a program passes to a client library do not go through it,
and failed in the same way, so both libraries now convert them when they open a channel.

**Test.** `AddressTextTest.Ipv6HostIsCanonical`, `Ipv6ConnectionTest.LibraryConnectsToAnAddressInLongForm` and `tests/client_cluster/test_ipv6.py`.
