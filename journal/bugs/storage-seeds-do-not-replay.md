# Seeds of the storage simulation did not replay

**Found by** a developer (a model), in 2,000 seeds that were run to check a stricter model.

**Symptom.** Seeds 1560 and 1960 failed with "two runs of this seed differ", 2 of the 100 that run twice. Any change of the storage could have moved such a
seed among the seven that `make test` repeats.

**Cause.** A start on a full volume checks that each table of the manifest exists, and did so in the order of a hash set, which depends on addresses.
The check ends at the first missing table, so the number of file operations varied.

**Fix.** An ordered set. No result of the product depended on the order.

**Test.** The repetition of every twentieth seed. Seed 1560 failed 4 of 6 runs before, and 0 of 4 after.

**Cost.** None.
