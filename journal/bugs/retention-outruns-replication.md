# Retention records outran a slow replication

Seed 50026042 refused every write as `write_memory` for two minutes after its faults had ended. Its followers had so little memory that they took about one epoch per round trip, and the leaders
logged new horizons at every heartbeat. Those records bypass admission, so the unapplied epochs of two shards filled the pool of their node.

A leader now logs the next advance only once the previous one is applied. `Retention.HorizonsDoNotGrowALogThatIsNotBeingApplied` checks that. Seed 50025960, which installed snapshots without end, also passes
with this change, but the change shifts its schedule, so that does not prove a common cause.

# A later, shorter prefix expired a longer history

`retention set --history history/=2s` was accepted after `history/ledger/=3650d`, and expired the ledger. The command compared only its own flags with the stored prefixes. The rule is now part of
`find_policy_error`, which the nodes apply too.
