# Bug 63: the order of operations decided whether the provisional answer was local

**Found by** an independent tester (a model) of the commit protocol.

**How it showed.** A remote credit, followed by a local debit and a get, had its first answer after 153 ms instead of 2.

**Cause.** A send that commits must have its provisional results, and a resend has the stored ones. Only an origin with the first
operation's partition could rule out a resend.

**Fix.** Any origin that stores the id can rule it out, and since bug 17 that is any origin that writes. Its row is missing only if an
earlier release, or a send with another `id_partition`, stored the id. The gateway then sees a duplicate with other results than it has
sent, and aborts the send. The lowest bit of that answer's `age` says so, and the resend gets no such provisional answer. At first any `age` had that
effect, which also delayed the resends of all other aborts.

An origin that stores no row waited at first: one that only reads, or that `id_partition` leaves out. It could simply answer, but then every
resend through it would be aborted once, after a wrong provisional answer, and a client that does not pass `age` on would never get its stored outcome.

Such a shard now gets a **resend hint**, a row under another key that causes no id conflict. Only a shard with all reads, checks and bounds of a transaction can answer alone, and that
follows from the operations. So every send stores the hint there, whatever its origin is. If the hint is absent, the send is the first. If it is present, perhaps from another payer, the send waits as before.

**Tests:** `tests/scenarios/provisional_results_test.cc`. **Cost:** one abort for such a resend of an old id on a stream. One more row, kept forever, for each transaction of that form.
