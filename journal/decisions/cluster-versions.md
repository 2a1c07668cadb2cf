# A schema and cluster versions for the peer protocol

## Problem

A message's type was its index in a tuple of 42, and its route was a range of indexes, so any new message renumbered
others. The handshake compared one version for equality. Every upgrade therefore stopped all nodes.

## Schema

Each message declares its type, route, lane, relay rule and first version. Each subsystem has one header and one range of
types. Code that has only an envelope reads a table of 256 entries, so only the worker's dispatch includes all headers.

The golden files come from a visitor that fills any message with seeded values. Hand-written samples were the alternative,
but they miss conditional fields, and every new message would need one. Each file lists three samples and the checksum of
1,000. Two limits remain:

- Swapping two fields of one type is detected only in a message that uses `TIDELINE_FIELDS`, whose names are listed.
- A new value of an enum changes the samples of every version, although old bytes keep their meaning.

## Where the version is named

| Option | Result |
|---|---|
| Once per link | Wrong for relayed packets, and for nodes that switch while a link lives. |
| Once per packet | The frame scheduler concatenates packets, and a stalled worker's backlog splits them. Both would have to parse versions. |
| In each message's envelope (chosen) | One byte per message, and no change to either. |

Leaders keep and forward the encoded fields of a message in the fair queue, in pieces, in open attempts and in the router.
Carrying a version beside each copy would touch the whole commit path. Instead, fields inside a worker always have the
newest encoding, and are converted on arrival and on departure. That costs time only between an upgrade and its
finalization. The first draft re-encoded an arrived message without decoding it again, which would have left its views
pointing into the old bytes.

A worker adopts a newer version from the first message that has it. Otherwise a node that has not yet heard of the switch
would drop the new fields of a message that it forwards.

## Handshake

Each handshake message has the sender's oldest, active and newest version. A plain intersection of ranges is not enough: a
node that still sends version 5 and supports 6 would connect to one that supports only 6 and 7. The hello is signed, and both
triples enter the key derivation. The newest common version is recorded for the link, for a later change of the transport's
reports or of the session frames, which are never relayed.

A node of 0.3.0 that was started among four of 0.2.0 got no link. They logged "protocol version is 5, expected 4", and `status`
named both releases. The new node logged no refusal in 4 s, presumably because the others kept their old sessions and sent no hello.

## What remains for `finalize-upgrade`

- `ServerOptions::versions.active` is the oldest supported version at every start. It must come from the stored topology.
- A worker's switch does not reach the transport, whose handshakes keep the version of the start, nor the disk.
- Epochs, snapshots and files do not follow the active version yet.

## The rules in 0.3.0

Workers exchange packets through the [peer transport](../../docs/internals/network.md). A packet is a sequence of length-prefixed messages.
Each message starts with three varints: its cluster version, its type and its target. Its fields follow, in the encoding
of `src/base/codec.h`.

- Two nodes connect only if each supports the other's active version. With TLS, both nodes' versions enter the session
  keys, so a handshake that was altered to force a downgrade fails.
- A message of a later version declares that version in its `kSchema`. A field of a later version is visited under
  `if (visit.has_version(...))`, and otherwise keeps its default.
- The active version is part of the [stored topology](../../docs/internals/topology.md). A worker that receives a message of a newer supported version does not wait for that:
  it saves the version in the data directory, and then switches to it. So a directory never has data of a version that it does not name.
- Strings inside a message, such as an encoded transaction or epoch, are not converted. Code that writes something new
  into them must check the active version first.
