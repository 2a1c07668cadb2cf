# `top` lists the libraries' probes

**Found by** the `top` and `locate` tests of `diagnostics_cluster`, which failed on a saturated machine.

**Symptom.** `top` listed partitions and shards that the test's client had never used.

**Cause.** A library whose node is slow sends probes to random partitions, and the sampler counted them.

**Fix.** The sampler omits probes.

**Test.** `LoadSamplerTest.OmitsTheProbesOfLibraries`. On two shared cores, the unchanged `top` test failed at once before the fix, and passed four times after it.

**Cost.** The totals of `top` omit the probes too.
