# A transaction that kept reading blocked all writers of a key

**Found by** two independent testers (models), of histories and of the clients.

**How it showed.** A `transact` body in its third attempt paged through a partition, and deposits there waited 4.5 s. With raw reads that
never commit, they were aborted at the lock timeout. The manual promises about two round trips.

**Cause.** Each read renewed the intent, and a writer's total wait had no bound.

**Fix.** A writer passes an intent once both the intent's first read and its own start are more than one lifetime of an intent ago. Not
renewing intents was rejected: the next read would place a new one at once, and a cross-shard writer, which retries instead of waiting,
would rarely hit the gap.

**Test:** `IntentRenewal.DoesNotStarveLocalOrRemoteWriters`.

**Cost.** A body that reads a busy key for longer than two round trips is no longer protected from its writers, and may time out.
