# Bug 154: a request id with a reserved suffix shares the outcome of another id

**Found by** a developer (a model), from a lead of an independent tester (a model) of the clients.

**Symptom.** After a commit with the id `X\xff\xfeshadow`, the first send of `X` was an id conflict whose stored result was that commit. After a commit of `X` with an `id_partition`, the first send of `X\xff\xfeshadow` in its other partition got the same.

**Cause.** That id is the key of the shadow row of `X`. The manual called it reserved, but nodes accepted it.

**Fix.** A send whose id ends in `\xff\xfeshadow` or `\xff\xferesend` is `INVALID`. A look-up of such an id stays valid, so that what a release stored remains reachable. It ignores the shadow row of `X`, which unlike those rows has no digest.

**Tests.** `OperationsTest.RefusesAWriteButNoLookUpWithAReservedRequestId` and `RequestIdScope.LookUpOfAReservedIdFindsNoShadowRow`.

**Cost.** A request that an earlier release stored under such an id must be settled by a look-up, because its resend is `INVALID`.
