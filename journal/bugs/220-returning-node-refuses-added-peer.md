# A node that missed an `add-node` refused the new peer

**Found** by a tester, a model: b-1 was replaced by b-2 while a-1 was down, and then site c was lost. a-1 and b-2 had intact copies, and no shard had a leader.

**Cause.** A node accepted only the peers of its saved topology, and learned later topologies only from those peers.

**Fix.** Every 2 s, a node asks each earlier node without a link for its topology, through the client port. If that lacks the asking node, it sends its own by `OfferTopology`. Only a node's certificate that the offered topology lists may call that.
Having the returning node ask the addresses of its cluster file was rejected, because its file need not list the new node. The regression below made that a requirement after all.

**Test.** `TopologyTest.NodeThatMissedAnAdditionLearnsOfItFromTheNewNodeAlone`.

**Cost.** A new gRPC method, and one thread. It works only if the new node reaches the other's client port, as `join` does, and if the other has this release.

**A regression,** found by a tester (a model). A cluster was created again from its original file, and a node that the earlier cluster had added started with its old directory. The new nodes adopted its topology for good.
Both clusters have the same id and fingerprint, so the offer was a valid successor. A node now adopts an offer only if both hold:

- Its cluster file, as last loaded or reloaded, lists every node that the offer adds.
- Shard 0 does not answer within 1.5 s. If it answers, its topology applies.

| Option | Why not |
|---|---|
| Refuse while a known peer has a link | Two nodes of a site that missed the addition together would refuse it. |
| Only read shard 0 | It has no quorum while the new cluster's first node starts. |

`ForeignTopologyTest.TopologyOfAnEarlierClusterWithTheSameIdIsRefused` checks both conditions. The first test now reloads the returning node's file.
A returning node with an outdated file and no earlier peer stays cut off until the file is reloaded; the new node logs that advice. An earlier cluster's offer is still adopted if the new cluster's file lists all of its added nodes before their `add-node`, and shard 0 does not answer.

`ForeignTopologyTest.ExpectedFailureIfTheClusterFileListsTheAddedNodeAndShard0IsDown` shows that. A fix needs a random identity that all nodes of a cluster share before its first change, which `init` cannot create on each node separately.
