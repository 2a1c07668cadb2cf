# Requests to change the topology had no size limit

**Found** by a tester, a model: a refused request of 15 MiB was logged whole, and a name of 20 KB came back in an error that gRPC could not deliver.

**Cause.** The service logged before it validated, and two errors repeated their input.

**Fix.** A request over 256 KiB is refused first. The log has 2 KiB of a request, and errors a short prefix of a name.

**Test.** `TopologyTest.LargeRequestIsRefusedAndALongNameIsNotEchoed`. The fix costs nothing.
