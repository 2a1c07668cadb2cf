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
  The exception is a peer's topology with added nodes, without which a node that starts late might never reach shard 0. So an old directory with added nodes can still mislead a node at its first start.

## Cost

- The first start takes one strict read and one write on shard 0 longer, and a node that `init` or `restore` has created serves only once it has reached shard 0. Later starts do not wait.
- A migrated cluster's node, until the topology first changes, serves only once it has heard one peer.
- Two clusters that earlier releases have both created with one id still cannot be told apart.
- An archiver that starts before its nodes compares the archive's value only at its next poll of the topology.
- The handshake of peers does not carry the value. An original node of the earlier cluster that starts with its old directory still gets a link, although its topology is refused.
