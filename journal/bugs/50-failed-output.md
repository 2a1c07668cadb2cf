# Bug 50: failed output

**Found by** independent testers (models) of the clients and of assumptions about libraries.

**Symptom.** With standard error on a full disk, an id conflict ended with SIGABRT. `sample-config > /dev/full` exited with 0.

**Cause.** `fmt::print` throws inside the handler of `main`. Only the data commands flushed standard output and checked it.

**Fix.** `cli/standard_streams.cc`. Errors are printed without throwing, and `main` checks standard output after every command. A write
prints its outcome past that buffer, so its status still describes the payment. A standard descriptor that is closed at the start gets
a placeholder; otherwise a socket or a data file would take its number and receive the output.

**Test.** `ArgumentsTest.FailsWithStatusOneIfAStreamFails`. **Cost.** None.
