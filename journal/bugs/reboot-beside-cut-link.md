# A rebooted replica waits for a link between its peers

**Found by** two independent testers (models), of the promises and of the operator's tools.

**Symptom.** The link between two copies was cut, one of them restarted, and the third rebooted. The shard had no leader until the link was repaired, although the third reached both.

**Cause.** The survey counts a peer's answer only if no epoch of that peer's earlier process can still reach the other. Only a connection between the two showed that.

**Fix.** A later term shows it too. The peer names the first term that its earlier processes cannot have led, and the survey gives the other that term.

The tester of the promises also showed that two rebooted followers wait for the unconfirmed epochs of a leader that answers their survey and then dies. One of them may be a restored disk that had confirmed those epochs, so that wait stays, and the manual now states it.

**Test.** `DiskVerification.RebootedNodeCountsAgainIfItsPeersCannotReachEachOther`.

**Cost.** A start of the whole cluster may skip a term.
