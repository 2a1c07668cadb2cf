# Bug 41, in part: health watches grew a node without a bound

**Found by** an independent tester (a model) of resource limits.

**Symptom.** 200 watches with service names of 4 MiB took a node with a budget of 256 MiB to 852 MiB.

**Cause.** A watch kept its request, outside every pool, and parsed it again every 100 ms.

**Fix.** It parses the request once, and keeps one byte. Reflection calls had the same mistake ([bug 43](43-reflection-blocks-admin.md)).

**Test.** `IdleCallTest.HealthWatchesKeepNoRequest`. **Cost.** None.
