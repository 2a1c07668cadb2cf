# An identity for each life of a cluster

## Problem

Bugs [196](../bugs/196-second-restore-accepts-tokens.md) and [220](../bugs/220-returning-node-refuses-added-peer.md) each had an expected failure with one cause. Two clusters that are created from one cluster file
have the same id, fingerprint and tokens. `init` and `restore` run on each node separately and must be repeatable, so they cannot give the nodes one random value.

## Choice

`init` writes "unknown". Every such node runs an empty update of the stored topology, and the first that commits stores a random **incarnation** of 32 bits. A node refuses clients until it knows the value.
A cluster that an earlier release has created keeps 0, and the tokens of format 1, for good. So each life has exactly one token prefix.
An archive records the value as a trailing field of its object `cluster`, so that another life neither writes to it nor restores it to its own token.

| Option | Why not |
|---|---|
| Serve at once, and switch the tokens when the value arrives | "The bytewise greater token covers the other" fails while nodes use two prefixes. |
| Append the value to the token | It keeps the order, but the manual promises 17 bytes. The tokens of the first second would lack it, and stay valid in every life. |
| Give upgraded clusters one at `finalize-upgrade` | The same two prefixes, and every stored cursor has the old one. Their successors have an incarnation, which is enough to refuse their tokens. |
| Refuse clocks between the restored instant and the first start | It misses a first cluster that still runs, and trusts the wall clock. |
| Choose it in `restore`, if one command restores all nodes | A second path, which the tests would take instead of the one of deployments. |

## Three cases that the first draft missed

- A node that is rebuilt while no peer answers derives its topology from the cluster file, like a migrated one. It would have refused valid tokens as foreign. Such a node now waits for a peer's topology, or for a peer that has derived its own too.
- `feed --from TIME` and `chaos` made tokens from the cluster id. They now ask `Describe`. A wildcard incarnation was the alternative, but archivers of 0.3.0 would refuse it during an upgrade.
- A node that has never learned the value cannot judge an offered topology, so it waits for shard 0. It has served no client.

## Two regressions, found by a tester (a model)

- Two nodes of a site that were rebuilt together took each other's derived topology for a migration, and refused valid tokens. One such node made its archiver refuse valid cursors.
  A node now also needs an intact replica or an answer of shard 0, and withholds a derived topology from its callers until then. `TopologyTest.NodesThatWereRebuiltTogetherWithoutPeersWaitForTheTopology`.
- New nodes adopted the old incarnation from a peer that still had the earlier cluster's directory. They now take it only from shard 0. `ForeignTopologyTest.NewNodeTakesNoIncarnationFromAPeer`.

## Added nodes

A node that first starts after an addition may not know the leader of shard 0. So it used to accept any peer's topology with added nodes, also that of an old directory.
It now needs the same incarnation from most nodes of `init`, which it asks at their client ports. If most have old directories, the earlier cluster is running, and is the right one to join.
`join` and `rebuild` took the highest version of any peer, and now fail if the peers' incarnations differ.

| Option | Why not |
|---|---|
| Require that the cluster file lists the added nodes | Operators need not update it on the other nodes, and the new cluster may add the same names. |
| Accept the offer once shard 0 has been silent for a while | It is silent for as long as the operator takes to start the next node. |
| Never accept it | A late node would need `rebuild`. Now it waits only while half of the other nodes of `init` are down or removed, such as two of five. Its log names that command. |

## Clusters of earlier releases (known issue 196)

Two clusters that 0.3.0 has created with one id have issued the same bytes for the same clock. No release can refuse such a token in one and accept it in the other, and both must accept their own, because cursors are stored for good.
Only tokens from after `finalize-upgrade` could differ, and no way to change the prefix is safe:

| Option | Why not |
|---|---|
| Each node switches when it learns the value | Libraries keep the bytewise greater token. A new prefix with an old clock then beats a later write's token, and a read misses that write. It would harm every upgraded cluster, to protect those that reuse an id. |
| Tokens above a stored clock have the new prefix | That keeps the order only if every node and archiver learns the clock before it passes, which no margin ensures across a pause or a clock jump. The archive and the spools would also change their incarnation in mid-life, which they are built to refuse. |

A backup and a restore give such a cluster an incarnation. `TopologyTest.ExpectedFailureIfAnEarlierReleaseCreatedTwoClustersWithOneId` shows the issue.

## Cost

- The first start takes one strict read and one write on shard 0 longer, and a node that `init` or `restore` has created serves only once it has reached shard 0. Later starts do not wait.
- A migrated cluster's node, until the topology first changes, serves only once it has heard one peer.
- An archiver that starts before its nodes compares the archive's value only at its next poll of the topology.
- The handshake of peers does not carry the value. An original node of the earlier cluster that starts with its old directory still gets a link, although its topology is refused.
