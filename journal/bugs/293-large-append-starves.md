# 293: A valid append of 32 MiB is aborted at every resend (mitigated)

**Found by** a release check on a loaded machine: ten of ten sends ended with a lost dependency or a change of leader.

**Cause.** Page faults and `madvise` took 82% of the workers' time for such an append, about 270 ms on each of three nodes. A budget of 256 MiB keeps only 4 MiB of free large blocks, so each copy faulted in
small pages and released them. A starved worker then missed the election timeout, and the resend did the same.

**Fix.** The whole huge pages within a large block get `MADV_HUGEPAGE` for as long as it is allocated. Touching and releasing 64 MiB takes 5 instead of 45 ms. The evaluator also copies an appended value once instead of twice.
The workers' samples in faults and `madvise` fell from about 10,900 to 4,400. With two clusters on the same three loaded cores, 2 of 10 appends were aborted before, and 0 of 10 after.

**Test.** `LargeBlockHeapTest.UsesHugePagesOnlyWithinABlock`.

**What remains.** A worker that is slow enough still loses its shards, because it sends no heartbeat during an iteration. Values of 1 MiB still use small pages, as do all blocks where the kernel has no huge page.
