# 250: Pacing starves refused requests

**Found by** an independent tester (a model). **Not fixed.**

**Symptom.** 3% more load than the capacity gave a p99 of 7 s. At twice the capacity, many requests ended with an unknown outcome.

**Cause** of the first symptom. A refusal costs `ResendPacer` the credit of 32 confirmations. While more than about 3% of the sends are refused and 256 requests are in flight, it permits no resend, but new requests are still sent.

**Test.** `RetryTest.ExpectedFailureOfPacerAtFourPercentRefusals` shows that 100,000 sends permit no resend. No test shows the unknown outcomes.

**What remains.** On 32 quiet cores, `payments --rate 1200000 --fault overload` confirmed 1,504,000/s during the overload, with no unknown outcome. But latency was not normal again within the 9 s that followed, and 3.2 million
sends were refused as `store_backlog`. The cause was not traced. [The measurements](../decisions/measurements-of-0.4.0.md) have the run.
