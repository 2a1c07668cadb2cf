# What a partition makes impossible

Two faults of earlier releases became documented behaviour. This entry asks whether a fix exists.

## Stamps out of real-time order (bug 23)

**Claim.** No design gives all of these: each shard confirms while two of its copies reach each other, clocks may be wrong, and a write that starts after another was confirmed always has the higher stamp.

Take five sites, cut into Virginia and Oregon on one side, and Tokyo and Singapore on the other. Each side has two copies of a shard, so each must confirm a write: A in Virginia, and B in Tokyo. The clients share no token.
In one run, A is confirmed before B starts. In a second run, everything on the Virginia side happens an hour later, and its clocks are an hour further behind, so that B is confirmed before A starts.
No node can tell the runs apart, since no message crosses, and all clocks show the same. So both give the same two stamps, and in one of the runs these contradict real time.

A bound on the clocks' error would exclude the second run, but the fault model has none, and waiting it out would delay every confirmation. A token is a message that crosses, and the libraries pass it by themselves.

## Locks of a write whose decider is cut off (the rest of bug 157)

**Keys that it writes.** A prepared participant that hears nothing cannot tell a decider that has committed and confirmed from one that has aborted. If it serves the old value, the first case breaks strict serializability, and if it
serves the new one, the second does. A replicated decider survives a crash, but no protocol helps a side that reaches no quorum of it. So these locks must stay. Adds need no exclusive lock, and continue.

**Keys and request ids that it only checks.** Here a fix exists, and was not built. If the participant just released its lock, another write U could change the checked key and be confirmed. A read that starts after U could then
miss the write T, which the decider commits later. T precedes U, U precedes the read, and the read precedes T. Reads avoid this cycle by a proof after the decision, and are aborted without it. A write cannot be aborted after its decision.

So the check would have to come between the others' prepares and the decision, as a validation without a lock. The decider would hold its own locks for that round trip, which is what its choice avoids on hot keys, and each write
with such a shard would take one more round trip. That is a cost at all times, for keys that are blocked only while two shards have no contact, even through a relay.
