# A global TLS client could still crash at exit

**Found by** an independent tester (a model) of the libraries.

**Symptom.** About 2 in 100 programs with a client at namespace scope died at exit, as in [bug 45](45-destructor-spins-and-exit-crashes.md).

**Cause.** The library disabled OpenSSL's exit handler in an ordinary static initializer, which runs after those of the program.

**Fix.** It is now a constructor function of priority 101, which precedes them. **Cost.** None.

**Test.** `ShutdownDeathTest.OpenSslIsNotFreedAtExit` now initializes OpenSSL in a static initializer.
