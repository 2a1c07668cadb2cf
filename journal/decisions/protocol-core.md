# The protocol core: where it departs from the first design

The first design came with a randomized model. These mechanisms were replaced while it was turned into code. Each
keeps its invariants, and the simulator checks the result.

## Followers only write

**Problem.** A follower that applies a delta must read the old value. That needs a cache of all accounts on three
copies instead of one, or merge operands in the store.

**Choice.** The leader's `Resolve` record carries the value that results from each delta. A follower keeps a hash
table of open records and writes final rows. It costs about 4 bytes per delta in the log. A new leader starts with a
cold cache, which it fills through the same asynchronous reads as any other miss.

## One state machine for the log

`LogState` knows only that records open and close. Followers run it to feed their stores, a checkpoint is its
serialization, and a new leader runs a copy over its unapplied epochs and rebuilds locks, writes and commits from the
open records. The simpler option, to wait until the first epoch is durable and everything is applied, adds a round
trip to a failover: for Singapore's shards, whose followers are 220 ms apart, that is about 1,450 instead of
1,230 ms by arithmetic, too near the 1.5 s target.

## At-most-once frames instead of named prepares

The design named each prepare by position and offset in the commit, and had the decider remember executed attempts,
to survive duplicated messages. Neither protects a duplicated `Submit`, whose first copy can be reported as aborted
while the second commits. The session layer now numbers frames per lane and addresses them to one process. A piece
then runs at most once, an attempt id is enough to name a prepare, an abort by a decider that consumed the piece is
definite at once, and a replica that no longer leads can forward a message safely. Forwarding is what makes a
handover abort nothing.

## One number detects a stale disk

The design had witnesses record a term and a position per shard, with rules for comparing them, and disk ids. All
shards of a node share one log, and every vote and publication follows a sync of it, so the pair (start count,
synced sequence) says it all. It also catches a vote forgotten within one term, and synced bytes lost from the tail.

**Wrong guess.** Witnesses at first saved their records lazily, once a second, on the argument that frames to a
restarted witness are dropped anyway. The simulator lost confirmed data: an offline backup, a start, a term as
leader, a crash of every witness within the second, and then the restore. A start now has a second round, in which
the witnesses save the new count before the node runs.

## Elections without split votes

With round trips of up to 220 ms between the two followers, random timeouts that avoid split votes would need a
spread of several hundred milliseconds. Instead both ask for pre-votes at once, and the one with the longer log, or
else the one nearer to the home, continues.

## A bug that only the simulator found

A cut table is announced once, before it is final. A reply with the previous final table could overwrite it at every
worker, after which nothing of the old term was ever settled. About 1 seed in 1,500 hung.

## Three ways in which a planned stop still aborted

The rolling-restart test failed about one run in ten on two starved cores, and never in the simulator.

- A handover waited one round trip for the attempts that named its term. A lagging origin withholds those for longer, and a
  lagging leader never ran out of withheld votes. Origins now consent explicitly, and a leader that hands over withholds
  nothing. Two of 12 starved runs still failed.
- Messages held for a briefly silent shard were released only after its handover, which contended attempts can stretch
  past the hold timeout. They are now released once it is available. One of 12 still failed.
- The front end refused sends that it had read just as the stop began. It now runs them. None of 24 failed.

The first two causes were read from logs and code, not isolated by experiment.

Later, with two such tests on each pair of cores, 23 of 48 runs failed again. Logging showed gateways answering unknown 640 ms after a
handover, for sends that were only slow. After a handover they now wait as long as a lock may, and 3 of 24 runs failed. In those a handover
took 1.4 to 4 s, which exceeds the client's `failover_timeout`; that they failed for this reason was inferred from the logs, and wrong:
[starved-clients.md](starved-clients.md) has the causes. The system tests declare two processors each.

## Considered and dropped: reads by timestamp

A read of a key with undecided deltas could take a timestamp, wait only for the present holders, and let new ones
pass. It is not strictly serializable without clocks: a holder that is already confirmed elsewhere may have a
higher timestamp, and raising the read's timestamp to cover it needs a second round of waiting. A drain needs one.

A second idea was to take a blocked read's position when it arrives, so that its proof of leadership overlaps the wait
for the holders. That would save a round trip, but a deposed leader can still learn a holder's decision. The read would
then see that holder and miss an earlier delta of the new leader. Neither idea was built.

## Relays

One cut link between two leaders blocked every transaction that touched both, for as long as it lasted. The independent
promise check found it as a timeout.

- The first plan was to send through the followers of the destination, which already forward messages. With Tokyo cut from
  Oregon and Singapore, no replica of the destination is of use, and answers and heartbeats need a path too.
- Relaying whole packets is simpler, but a relayed heartbeat keeps a leader that cannot replicate. A relayed publication
  could also come from a start that the receiver has already fenced as a witness.
- So each hello reply lists the replier's round trips, and only commit messages, answers, leader heartbeats and cut tables
  take the shortest path of two links.

## A node without CPU time

On real machines, a server that lost half of its cores to other tenants kept nine shards for 3.5 minutes and refused 17
million sends. Its disk was fine, and it sent a heartbeat often enough to prevent elections. Counting it as unhealthy would also
have kept it from campaigning, which stops a cluster whose nodes are all slow. Workers now report how late their heartbeats run, and
a leader that is 40 ms late hands over to a follower that is eight times less so. On real machines the first handover came after 2.7 s, but the
shards then returned to the starved node eight times in 24 s, probably because a worker that leads nothing is punctual again. A probation
that grows with each such handover is the next thing to try.

## Messages

Peer messages and log records use a small varint codec instead of protobuf, because decoding must not copy or
allocate: each record is decoded on three copies, and values stay views into the epoch.
