# Bug 59: snapshot reads failed that should have succeeded

**Found by** an independent tester (a model) of snapshot reads. The journal already named the last case.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cut-off site stopped serving reads of several shards after 13 s | Its idle store wrote a checkpoint, and dropped the older versions 2 s later. The other shards never reached the clock of its last write. | A replica whose clock stands still and whose age exceeds 0.4 s keeps its versions, within their memory budget. | `RareCheckpoints` |
| Near 128 pins, 1 to 4% of the sums got a pin and then `snapshot_expired` | Gateways granted at the same time, and replicas dropped the leases beyond their own limit. | Only the gateway applies the limit, and replicas accept every grant. A page that overtakes its grant at a full table is refused as `snapshot_memory`, which is resent. | `Pins.EveryGrantedPin…` |
| A pass ended as `snapshot_expired` although two copies had the pin | Unreachable copies counted as refusals without a cause. | The cause is `no_replica` unless all copies were asked. | `ShortRetention` |
| One client took all pins | The limit had no shares. | At most 32 pins of a client count against the others. | `Pins.ClientAtTheLimit…` |

The tests are in `tests/scenarios/snapshot_limit_test.cc`.

| Rejected | Why |
|---|---|
| Wait for the replicas to acknowledge a pin | A further wide-area round trip, and a rule for missing replicas. |
| A fixed share per client | A loop of sums in one client can hold 128 pins today. |
| An explicit release | It needs new clients, and does not help against one that has crashed. |

**Cost.** A replica can hold more than 128 pins: by the grants that are in flight, and up to 320 if four clients each take all that they can. Four clients with 32
pins each still fill the cluster for 15 s. A pass over a pin that has really expired ends only at its timeout while a copy is unreachable.
