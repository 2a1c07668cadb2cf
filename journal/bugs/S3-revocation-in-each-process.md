# A revocation applies only in the processes that have loaded it

**Found by** the author of access control, a model, who documented it. **It stays.**

A node that is cut off serves local reads, and receives the same inputs whether or not a key has been revoked elsewhere. So it either admits the key, or refuses every caller during each partition. No design revokes everywhere without reaching every process.

Between connected nodes, the stored topology could carry the union of all lists. That was designed, and rejected:

- One wrong serial in one node's file would end a node's or the last admin's access everywhere. Withdrawing it needs shard 0, whose quorum the mistake may have taken. Today the operator corrects that file.
- A union cannot tell a deleted entry from an outdated file, so it needs a command that removes entries, and it grows without bound.
- Any node's key could then revoke all others.

The other two parts of this row are fixed: [a failed reload](215-failed-reload-is-invisible.md) makes `status` unhealthy and raises an alert, and an archiver reloads its admin certificate on SIGHUP.
