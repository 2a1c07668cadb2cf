# The stored topology, and finalizing an upgrade

## Problem

Every process derived the node ids, the placement and a fingerprint from the cluster file. One more `[[nodes]]` entry changed all three, so every data
directory was refused. The active cluster version was negotiated, but stored nowhere, so nothing could raise it for good.

[The manual](../../docs/internals/topology.md) describes the result. These were the choices.

## How a worker gets a new version

| Option | Verdict |
|---|---|
| A shared pointer that every context dereferences | About 40 uses change, and each routing of a partition reads memory that other threads share |
| Each worker owns a copy, and assigns to it between iterations | Chosen. The contexts keep their `const Topology&`. A copy has a few KiB at 64 shards |

The memory pools that are indexed by node have room for all 1,024 ids from the start (8 KiB each), because several threads use them.

## Where a node saves it

The node record was the obvious place, but it is read with the directory's owner, which includes the fingerprint, and with the list of replicas, which the
topology determines. So the topology has its own file, which is read before the directory is locked. That also gives the downgrade check its property:
an older release fails before it has opened anything for writing.

## Who notices a confirmed version

A reader beside the leader of shard 0 could poll the row. Its reads would count as `commits` in the metrics of an idle cluster, and it would cover only
one case: the node that made a change fails between the confirmation and its own save. The command then sees no answer and repeats the change through
another node, which reads the row and passes it on. So nothing polls. A controller that changes the topology reads the row in any case.

## Restores

A restore could delete the row, but a restore with the same shards copies tables without reading them. With the cluster id as the row's item, the restored
cluster never finds it. The stale row stays, and pages skip it.

## Removal in two steps

With one step, peers refuse the node before it learns why, so its requests in flight end as unknown and it keeps running. Keeping its sessions for a grace
period does not help, because workers stop publishing to a removed node. The state "leaving" lets it make an ordinary planned stop first.

## A new node activates itself

If `add-node` made a node a full member, the cluster would be degraded until its machine is ready, every start would wait for it, and a new site would
count as a failed one in the vote on the cluster time: three sites, one of them down, and one new site have no majority.

## Saving the cluster version

Nodes learn of the new version up to a few hundred milliseconds apart, so one can receive an epoch of the new version before it has saved that version.

| Option | Verdict |
|---|---|
| Drop the frames of a peer with a later version | Loses acknowledgements and heartbeats for longer than a round trip, on every link |
| Two topology versions: first "supported", then "active" | A node that is restored or rebuilt between the two still gets such epochs |
| The worker saves the version when it sees the first such message | Chosen. It blocks for two small syncs, once per upgrade |

## The second build

`tideline-next-version` differs from `tideline` only in `main.cc`, where it claims one more cluster version. It costs one small compilation and one link.
It has no encoding of its own, so the test covers negotiation, refusals and the stored version. `tests/messages` covers fields that depend on the version.

## The rules in 0.3.0

`tideline init` derives version 1 from the cluster file, and a migrated directory derives version 0. Later versions are one row on shard 0. Its
partition is one byte longer than a client may name, and pages skip it, so no sum or export contains it. Its item is the cluster id. A backup has the
row, but a restored cluster has another id, and so starts from its own cluster file.

Any node can make a change (`TopologyUpdate`). It reads the row strictly, applies the change, and writes the next version with a check of the bytes that
it read. After a conflict or an unknown outcome it starts again, so every change is idempotent. The write is admitted while disks are low, like a delete.
The commands request changes through `proto/tideline/v1/topology.proto`.

1. A node saves a confirmed version in its [`topology` file](../../docs/internals/formats.md#the-data-directory).
2. It passes the version to its transport, its sessions and its workers, in that order. Each worker replaces its own copy between two iterations.
3. Its replies to hellos name the version. A peer that has an earlier one requests it, and continues with step 1.

A node accepts only a successor of its version: one with the same fingerprint, and with all of its ids. Transactions never wait for any of this. A worker
ignores packets of a node that it does not know yet.

The **fingerprint** is a hash of the first version. Handshakes and data files carry it, so nodes that were initialized from different files refuse each other.
`join` and `rebuild` get it, with the node's id, from a peer.

| State | Set by | Meaning |
|---|---|---|
| joining | `add-node` | Peers accept it. Clients are not told of it, and its absence is no fault. |
| active | The node itself, after its first start | Its site votes on the cluster time. |
| leaving | `remove-node` | It makes a planned stop, while its peers still serve it. |
| removed | `remove-node`, once the node has stopped | Peers end its sessions and refuse its handshakes. |

An active node may also be **draining**. It then gets no copy and no arbiter's slot. The controller marks it **drained** once every node that reports has that
topology, and every shard has a leader whose durable membership omits it. Only a drained node can become leaving.

A change of a shard's desired copies records its topology version, and keeps the replaced nodes as **outgoing**. The shard's leader converges by itself.
The controller clears the outgoing nodes once the leader has a durable membership of that version with exactly the desired copies. A cancellation is one more
change, back to the old copy. Repairs and drains keep the shard's **preferred sites**, so that it can return to them.

Every node sends a `LoadReport` to the leader of shard 0 once a second, or four times while copies move. It uses the peer links, and a relay if its link is cut. That
leader's node plans one step per interval, and writes it only if the stored topology is still the one that it planned from. So two controllers do no harm, and a new
one needs nothing from the old. Each node sums the absences of its peers all the time, so a new controller knows them, unless its own process is new.
