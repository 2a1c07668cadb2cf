# Bug 151: `copy.copy` of a Python `Transaction` shares its operations

**Found by** an independent tester (a model) of the clients.

**Symptom.** Three payments of 100 from copies of one template paid 300, 200 and 100.

**Cause.** The default copy shared the list of encoded operations.

**Fix.** `Transaction.__copy__` copies the list. Reading the other classes showed two more copies that shared only a part of the state. That of a pinned snapshot lost its lease once the original was garbage, and that of a client had its own flags for one event loop. Their `__copy__` now returns the object itself. An interactive transaction only refers to its attempt. In C++, a transaction is a value, copies of a snapshot share the pin, and a client cannot be copied.

**Test.** `tests/python/test_copy.py`.

**Cost.** None.
