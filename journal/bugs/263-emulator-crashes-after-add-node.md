# 263: `cluster add-node` corrupts the link emulator's heap

**Found by** an independent tester (a model). After five added nodes, the next `cluster fault` crashed the emulator, and with it all links of the local cluster.

**Cause.** The control thread appended to the poller's vector while the forwarder's thread was in `ppoll` on it. The kernel then wrote into freed memory.

**Fix.** The forwarder's thread adds the descriptors itself.

**Test.** `EmulatorTest.DeliversToNodesThatAreAddedWhileItWaits`, which CI also runs under ThreadSanitizer. The tester's script now passes its five trials.

**Cost.** None.
