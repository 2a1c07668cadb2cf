# Bug 31: a node filled its disk while it caught up, and could not start again

**Found by** two independent testers (models), of storage and of stress.

**Symptom.** A node whose volume was 60 to 70% full returned after a downtime, exited with ENOSPC, and failed at every later start.

**Cause.** All replicas received snapshots at once beside their old tables, and none looked at the free space. A start wrote `identity`
before it removed any temporary file.

**Fix.** `SpaceLedger` counts, by volume, what transfers and compactions have yet to write. A transfer reserves all that it lacks or nothing,
and repeats that with every chunk. While it waits, it asks for no table, and for a new manifest every 5 s, so its leader keeps no old files.
If it does not fit although nothing else is reserved, it removes its partial tables, so partial transfers cannot block each other.
A start removes partial snapshots, unreferenced tables and a retired segment from full volumes before its first write, and keeps `incoming/damaged`.
Rejected: a fixed limit of concurrent transfers, which ignores their sizes, and discarding the old store, which gives up a copy.

**Tests.** `SnapshotSpaceTest.*`.

**Cost.** One `statvfs` per chunk. Near the reserve, transfers run one at a time, and writes can be refused until the replaced tables are removed.
A waiting transfer sends ten small requests a second. A snapshot that is larger than the free space waits until the operator adds some.
