# Bug 51: a confirmed write behind an unconfirmed one stopped a healthy shard

**Found by** two independent testers (models), of the commit protocol and of snapshot reads.

**How it showed.** A shard lost its majority just after it decided a put of one key. A second transaction put that key and another, and was confirmed.
Local reads of the other key's partition failed. After 8 MB of further writes to that key, its healthy shard refused every write.

**Cause.** A record resolves as a whole, and a key's writes resolve in log order. So the second record stayed open for all its keys, and later writes queued behind it.
The guard against such queues looked only at blind puts, and only at the age of one write. A busy read-modify-write chain always has a recent last write, and
a decider was exempt, so both also grew without a bound.

**Fix.** A write that follows an unresolved write of its key is logged in a record of its own, with the same dependencies and in the same epoch. No format changes.
A prepare's effects cannot be split, so its `Writes` record is closed at once and the parts follow. That record must exist: it tells `AgeTracker` that the prepare
has committed. The earlier split for large copies of results logged only `Close`, so a local read could count as more recent than it was. It now takes the same path.

Once a shard's unresolved writes exceed its stall limit, every write that would follow or depend on a write that another shard is late for waits, or is retried by its origin.

Rejected:
- Making a blind put depend on the write before it. The failed shard would then delay, and roll back, a transaction that has read nothing from it.
- Letting the later write replace the earlier one. Snapshots between the two stamps need the earlier one, so the store would have to take versions out of order.
- Splitting only when a record is found to be stuck. The new record would follow later writes of its key in the log.

**What remains.** Further blind puts of the very key with the unconfirmed write wait, as `dependency_timeout` documents. A transaction with over 1,024 such keys shares records among them.

**Tests:** `tests/scenarios/failed_shard_test.cc`. 100 random seeds split about 3,000 records.

**Cost.** One more key look-up for each write in a partition that is in use, and one more record for each put that follows an unresolved write. A prepared piece
with such a put logs its effects twice. Throughput was not measured.
