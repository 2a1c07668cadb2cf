# Bug 19: a Python body missed its own add of a NumPy integer

**Found by** an independent tester (a model) of the clients.

**How it showed.** "Pay 70 if the balance covers it", three times in one body on a balance of 100, read 100 each time and committed -110.

**Cause.** The encoder took any type with `__index__`, but the body's write buffer kept the unconverted object, and skipped what was no `int`.

**Fix.** Each argument is converted once, before anything is recorded, and both the operation and the buffer get the result. Refusing such
types would have broken programs whose adds work. The review of the other arguments found more of the kind:

- An expression as a body's amount was sent but not seen. As a put's value it raised an exception after the put was recorded. Both are refused first.
- `put`, `check_equals` and `check_range` refused the integers that `add` took.
- Durations and bounds of other types (`Decimal`, NumPy) failed or overflowed on the client's thread. `max_staleness` was rounded up.
- A port above 65,535 was passed to gRPC.

**Test.** `tests/python/test_arguments.py`.

**Cost.** One more function call for each value. Not measured.
