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

The resulting rules are [beside the code](../../src/server/topology/README.md).
