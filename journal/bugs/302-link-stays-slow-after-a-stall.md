# A link stayed slow for seconds after its peer's machine had stalled

**Found** by a developer, a model, on [20 servers](../decisions/slow-servers.md#what-a-lost-site-costs): the links to a stalled server fell to 0.3 MB/s, a fifth of their traffic, and a request took 7.3 s.

**Cause.** The rate grows along a curve that is flat for the first seconds, on the assumption that the last delivery rate is the path's capacity.

**Fix.** A rate that has fallen below 70% of the earlier traffic doubles in each round trip without queue or loss, up to twice that traffic. If that meets a bottleneck again, the curve applies.

**Test.** `TransientBottleneckTest.RateReturnsToTheEarlierTrafficWithinSecondsOfItsEnd`: the worst delay falls from 4.6 to 1.9 s.

**Cost.** A lasting fall of the capacity is overflowed once more. A first version recovered after every reduction, and failed `ReplicationBacklogOnSlowLinkDoesNotStarveControlLane`.
