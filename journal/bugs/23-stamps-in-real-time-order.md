# Bug 23: a fresh snapshot had a later commit and lacked an earlier one

**Found by** an independent tester (a model) of snapshot reads, from a caveat in the manual. A tester of histories found the same cause in stamped rows.

**How it showed.** With one site 0.8 s ahead, which the manual permits, 29 to 113 pairs in 100 fresh snapshots had a put without one that was
confirmed before it was sent. With a slow link as well, the stamped rows of one partition sorted against real time.

**Cause.** A snapshot is a prefix of the stamps' order. The other sites adopted the fast clock only from heartbeats, and stood still between them,
so they were up to 100 ms plus a one-way delay behind. A confirmation takes less.

## Fix

Before a later transaction reaches leader B, the earlier one's epoch has travelled from its decider A to a second replica, has been synced, and has
been reported to a client. That path is longer than the direct one from A to B. So it suffices that B lags A by no more than the direct delay. Two
mechanisms give that, and each covers the other's gap:

- **Every node follows the highest time of day that is not wrong** (`session/clock_guard.cc`). It intersects its samples of each
  peer's clock, so a late or lost message changes nothing, and takes the middle if that clock is certainly ahead. Only uncorrected clocks are exchanged, so no error circulates. This needs a sample
  since the last step of a clock, and does not help while the stamps are ahead of every time of day.
- **A worker announces its stamps** to all others in the iteration that creates them, and later stamps exceed them. This needs no time of day, but
  the announcement must not be delayed.

| Rejected | Why |
|---|---|
| Wait out the clock error before a confirmation, as Spanner does | A second for each payment. |
| Always take the middle of a sample | An asymmetric delay would create skew between clocks that are right. |
| Always take its lower bound | Built first. It suffices by the argument above, but with no margin: a test client that is at two sites at once still reversed 1 of 8 histories in two of three runs. |
| Extrapolate the stamps' clock | The fastest oscillator would lead for ever, and stamps that are ahead would never return to the true time. |
| Choose the snapshot's clock in further rounds | Each round covers the predecessors of the commits so far, and admits new ones. Under load it never ends. |
| Hold confirmations above the snapshot's clock until all leaders have passed it | It is exact, but writers would wait for readers, and for the slowest shard. |

## A slow or failed link

Both mechanisms used only the direct link from A to B. Now each also takes other paths.

- **A worker passes on the highest stamp that it has heard** whenever it sends anything (`Worker::State::announce_stamps`). A confirmation needs a follower's
  publication, which goes to all nodes, and a later transaction through the same gateway brings the stamp itself.
- **A hello reply has the highest clock that its sender samples**, so B follows A through any common peer. An estimate is passed on once, so no error circulates.

The first claim was wrong for a later transaction: the announcement took the control lane, and the transaction could overtake it. A scenario failed when an unrelated change
altered its jitter. Now a worker also takes the stamp from each report, and repeats a new one before its next message to a leader, in that message's lane. That costs about
12 bytes per packet of transactions. `StampOrder.RespectsRealTimeThroughOneGateway*` fail without it.

Rejected: passing a stamp on at once. One commit on an idle cluster would make every worker broadcast.

## What remains, and why

The order can still be wrong if the clocks differ and a client gets from A's gateway to B sooner than any chain of the nodes' messages: across a partition, or while
all links into B are slow just after a clock is set.

An independent tester (a model) of histories showed a second trigger. After all clocks had been an hour ahead, the stamps only count commits. A shard whose nodes were down during a commit, and
whose peers have restarted since, continues from its own count. It is the partition below, with the restart in place of the cut: no running node knows the stamp, and waiting for its shard would let one failed shard stop all.

No protocol closes this within the project's goals. Partition the sites into {A, F}, {B, G} and a fifth, with A and F a majority of one shard and B and G of another. The clocks
of A and B then drift or step apart by d, up to the two seconds that the permitted errors add up to. A client confirms T1 at A, and then sends T2 to B.

1. B's side cannot tell this run from one without T1, so T2's stamp depends only on its own clock. Nor can it tell the run from one in which its clock is the faster.
2. So T1's stamp is below T2's in every such run only if each side holds each confirmation until the other's clock must have passed its stamp, which takes d.
3. Neither side can tell the partition from a failure of the other sites. So a failure would add up to two seconds to the commits of all shards that still have
   their majority. That is the slowest-shard stall that those goals forbid, and no longer "tens of milliseconds".
4. A delay of all links into B looks like no fault until an answer is overdue. Covering it needs B's acknowledgement before each confirmation, which makes every
   payment wait for the farthest site, 220 ms instead of 70, and for the slowest one.

Strict transactions are not affected, since they use no stamp for their order. A reader that needs T1 passes its token, or starts a fresh snapshot after its confirmation.

## Tokens on writes

In every remaining case the client itself is the fastest path, so it now carries the clock. `Transaction.tokens` takes the tokens of earlier answers, and the
libraries add their greatest one to each write. The origin raises its shard's clock to the token, its vote takes that to the decider, and the stamp exceeds it.
What remains is a pair of clients that order their requests outside the cluster, and pass no token.

A token is not authenticated, and a shard's clock never runs backwards. So the origin adopts a token only once its time of day, or a clock that it has heard from
another node, has reached it. Until then the piece waits without locks, for half of `lock_timeout` at most, and is then aborted as `token_timeout`.

| Rejected | Why |
|---|---|
| Adopt any token | One forged or corrupt token would move all later stamps. |
| Adopt a token within a margin of the shard's clock | Repeated forgeries would add up. |
| Adopt one within 2 s of the time of day | Any client could hold all stamps 2 s ahead. Waiting costs only that client, and only under the two faults. |
| Sign tokens | It needs a cluster secret, its rotation and a MAC for each answer and write. |
| Let the gateway announce the token as a heard stamp | It needs no new field between nodes, but a link that resets can lose the announcement and still deliver a later send. |
| One token, the greater of the caller's and the library's | A malformed or foreign token that sorts lower would be ignored silently. |

Nodes of earlier releases refuse unknown fields, so the libraries send their token only if `ClusterDescription.api_version` is at least 1.
A write is 19 bytes longer from the client, and about 8 between nodes. The expected failure `StampOrder.ExpectedFailureIfAClockIsSetWhileAllLinksToALeaderAreSlow`
became the two tests of `StampOrderBehindSlowLinks`, with and without a token.

## Tests and cost

`tests/scenarios/stamp_order_test.cc` and `ClockGuardTest.FollowsTheHighestClockThatIsNotWrong`.
One expectation of `ReplacesReadingThatJumpsBetweenSamples` changed: a reading that is a second slow is now raised to the peers' time.

Each iteration that commits broadcasts about 12 bytes more, which under light load can be a packet of its own, and so does the next iteration of each other worker that sends anything. A hello reply has about 8 bytes more. Not measured at 250,000/s. Stamps follow the fastest permitted clock,
as they did through heartbeats.
