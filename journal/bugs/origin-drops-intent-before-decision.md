# An origin that decided dropped its commit's intents a round trip early

**Found by** an independent tester (a model) of the transaction core.

**Symptom.** A `transact` on accounts in two regions, each with 20 deposits a second, timed out after 20 to 30 attempts.

**Cause.** The origin's first evaluation ended the intents. It takes no locks, so the waiting deposits ran before the second one, whose check failed.

**Fix.** That evaluation leaves the intents. **Test.** `AgeClaim.IntentLastsUntilAnOriginHasDecided`. **Cost.** The deposits wait one round trip longer, within an intent's lifetime.
