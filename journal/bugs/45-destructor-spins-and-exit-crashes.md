# Bug 45: the C++ library spun in its destructor, and crashed at exit

**Found by** an independent tester (a model) of the clients. The crash had been suspected since the command line showed it.

**How it showed.** If `on_final` resubmitted an unknown request, `~Client` ran callbacks for ever. With TLS and a node down, 10 of 408 programs died at exit.

**Cause.** The shutdown ended requests until no callback submitted one. At exit, OpenSSL's handler freed locks that a connecting gRPC thread still used;
only `main` of the command line disabled it.

**Fix.** During the shutdown, the application may submit one request for each unfinished one and 1,000 more, so bounded retries still get their
callbacks. Further submissions are discarded. The library's own continuations are finite, and not counted. Ending resubmissions as invalid or aborted
was rejected: the caller would take a payment that may have committed for a failure, and a callback that always submits would still spin.

The library disables OpenSSL's handler in a static initializer. The constructor would be too late for a program that has already used OpenSSL.

**Test.** `tests/client/shutdown_test.cc`.

**Cost.** None in operation. A program that links the library does not free OpenSSL's memory at exit.
