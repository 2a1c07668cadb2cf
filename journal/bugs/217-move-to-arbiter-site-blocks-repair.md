# A move to the arbiter's site never ended, and blocked the shard's repair

**Found** by a tester, a model: with one node down, `drain-node` chose the site of the arbiter. The move never ended, no repair started, and two further losses stopped the shard.

**Cause.** Three rules formed a cycle. Voters need different sites, so the learner got no slot. Only a repair would have removed the arbiter, but a moving shard got none. And the idle epochs that the learner applied counted as progress, so nothing cancelled the move.

**Fix.** Each of the three is changed.

- Once the learner has caught up, an arbiter at its site returns the vote to the absent copy, as a draining arbiter does. A new arbiter follows at another site. This needs two connected copies, or the joint membership would stop the shard.
- The controller repairs a moving shard. The learner can then take the failed copy's slot.
- A learner that has what its leader had applied 5 to 10 s ago makes no progress.

Giving the learner the absent copy's slot at once was rejected: it drops a desired copy that may return in a second.

**Tests.** `Move.EndsAtTheSiteOfTheArbiter`, `Repair.DoesNotWaitForAnotherMoveOfTheShard`, `Cancellation.CopyThatHasCaughtUpMakesNoProgress`.

**Cost.** The shard has no arbiter for the few round trips of the exchange.
