# Bug 42 and K30: clients' data and loss silenced heartbeats

**Found by** an independent tester (a model) of replication. K30 was in the manual.

**Symptom.** Eight clients that read 7.5 MB each over links of 30 MB/s deposed the leader every few seconds, without any fault.

**Causes.** Three, of which the last two showed only once the first was fixed:
1. Requests, prepares and results shared the ordered control lane with heartbeats, and preceded the epochs. Relayed packets did too.
2. A burst that overflowed a link in under 150 ms never lowered the rate, because the quiet intervals between its retransmissions reset the count.
   3 MB on a link of 1 MB/s were sent 20 times over, and control datagrams were lost with them. An idle link also returned to 64 MB/s within seconds.
3. Each lost control datagram held its lane for a round trip, and so did each lost retransmission: up to 1.6 s of silence at 20% loss.

**Fix.**
1. Two more lanes. The control lane has priority, and the transaction, replication and result lanes take turns. Priority for either data lane would
   let reads starve epochs, or the reverse. The bulk lane takes turns as long as clients' data waits, since such a link never has spare capacity.
2. Thin traffic between bursts does not reset the count, and a reduction is remembered for 30 s.
3. The control lane repeats its unacknowledged bytes while loss is likely. A budget of 20% of the rate limit cost a full link 13% of its epochs and made the
   recovery from an outage overflow, so it is 4% of the delivery rate, with a minimum.

**Orders that the protocol uses.** None is needed for safety, but three for speed: a `HandoverAcknowledgement` follows its origin's attempts, a
`DecisionQuery` follows the participant's vote, and `CancelledSends` follows its sends. So all messages of transactions moved together, and splitting them by size
was rejected. A provisional report must not arrive after a later provisional one, so only a final report, after which the gateway ignores all others, uses the result
lane. Heartbeats, publications and cut tables already raced with transactions, since they also come from third nodes. A `ReplicaRead` could already overtake its lease.

**Tests.** The scenarios `FullLink.*`, and `FullLinkTest` and `HeavyLossTest` in `tests/net`. The simulator's lanes now share a link's bandwidth as the real ones do.

**Cost.** A report has four more offsets, and a node that sends both heartbeats and transactions in a tick sends one more frame. After a loss that parity
did not repair, repetitions take up to 150 kB/s or 4% for 5 s. On a full link, transactions get a third to a half of it instead of priority.

**Remains.** A payment still waits behind a large request, or a large part of a transaction on several shards, on the same link. A full link of 1 to 3 MB/s with 20% loss silenced
the control lane for up to 750 ms at a round trip of 200 ms.
