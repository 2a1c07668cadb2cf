# A node that missed an `add-node` refused the new peer

**Found** by a tester, a model: b-1 was replaced by b-2 while a-1 was down, and then site c was lost. a-1 and b-2 had intact copies, and no shard had a leader.

**Cause.** A node accepted only the peers of its saved topology, and learned later topologies only from those peers.

**Fix.** Every 2 s, a node asks each earlier node without a link for its topology, through the client port. If that lacks the asking node, it sends its own by `OfferTopology`. Only a node's certificate that the offered topology lists may call that.
Having the returning node ask the addresses of its cluster file was rejected, because its file need not list the new node.

**Test.** `TopologyTest.NodeThatMissedAnAdditionLearnsOfItFromTheNewNodeAlone`.

**Cost.** A new gRPC method, and one thread. It works only if the new node reaches the other's client port, as `join` does, and if the other has this release.

**A regression,** found by a tester (a model). A cluster was created again from its original file, and a node that the earlier cluster had added started with its old directory. The new nodes adopted its topology for good.
Both clusters have the same id and fingerprint, so the offer was a valid successor. A topology now has the cluster's [incarnation](../decisions/cluster-incarnation.md). A node adopts an offer only if shard 0 does not answer within 1.5 s,
and the offer has the incarnation that the node knows. In a cluster that an earlier release has created, which has none, its cluster file must list the added nodes instead.

| Option | Why not |
|---|---|
| Refuse while a known peer has a link | Two nodes of a site that missed the addition together would refuse it. |
| Only read shard 0 | It has no quorum while the new cluster's first node starts. |
| Only require that the cluster file lists the added nodes | This was the first fix. A file can list them before their `add-node`, and a returning node with an outdated file stayed cut off. |

`ForeignTopologyTest` checks both kinds of cluster.
