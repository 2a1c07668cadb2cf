# A node that missed an `add-node` refused the new peer

**Found** by a tester, a model: b-1 was replaced by b-2 while a-1 was down, and then site c was lost. a-1 and b-2 had intact copies, and no shard had a leader.

**Cause.** A node accepted only the peers of its saved topology, and learned later topologies only from those peers.

**Fix.** Every 2 s, a node asks each earlier node without a link for its topology, through the client port. If that lacks the asking node, it sends its own by `OfferTopology`. Only a node's certificate that the offered topology lists may call that.
Having the returning node ask the addresses of its cluster file was rejected: its file need not list the new node, and a node that was only cut off does not read the file again.

**Test.** `TopologyTest.NodeThatMissedAnAdditionLearnsOfItFromTheNewNodeAlone`.

**Cost.** A new gRPC method, and one thread. It works only if the new node reaches the other's client port, as `join` does, and if the other has this release.
