# The clock guard

## Problem

A stamp is `max(shard clock + 1, wall clock)`, and votes and decisions carry clocks between shards. One node that ran for five
seconds with its clock a year ahead left the stamps of all five sites a year ahead, also after the clock was corrected and every node
restarted. `status` said healthy. Serializability was never at stake, but histories are keyed by stamp.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Refuse a clock in a vote or decision that is far from the local one | Stamp order must be a serial order, so a shard has to accept them. The error must be stopped where it is read. |
| Stop a node whose clock is wrong | It turns a cosmetic fault into an outage, and a jump between two comparisons still reaches a stamp. |
| The median of the sites that answer | With two of five sites down, two wrong clocks are the median of the other three. |
| Count a silent site as minus infinity | Safe against fast clocks, but with one of three sites down, one slow clock holds all stamps back. |
| Estimate a peer's clock at half the round trip | A request that is delayed for 10 s, or a paused replier, puts the estimate 5 s ahead. |
| Intervals | Chosen. |

## Design

A reply's wall clock was read between the request and its arrival, which bounds the peer's offset without any assumption about delays.
A site without a sample from the last second has an infinite interval. The median of the lower bounds and that of the upper bounds enclose
the true median, and the estimate is the previous one, clamped to them. That one rule covers sites that are down, partitions, pauses and
asymmetric delays: each widens the interval, so the estimate stays. The same median first reduces a site's nodes to one vote.

Workers check every reading against the estimate, which catches a jump between samples. Nodes exchange only uncorrected clocks, so an
error in an estimate cannot circulate. The estimate travels with the link states, and costs no further wakeup.

A client's `age` never reaches a stamp. One from the future is replaced by the current time, so that it does not lose every conflict.

## Evidence

- With the same year of error, the stamps of all five sites are now within 0.5 s of the true time.
- The simulator checks every stamp against the clocks that a majority of sites has had. The planted bug `trust_wall_clock` fails 9 of
  the first 100 seeds.
- The guard would have hidden most of the simulator's skew from the serializability check. So three in ten clock faults now move all
  wall clocks independently, and two scenarios that relied on one wrong clock move all of them.

## Limits

- A majority of fast clocks still moves stamps, and nothing moves them back.
- A monotonic clock that runs fast while its node is cut off moves that node's estimate by what it gains. The simulator's check allows for this.
- A node that starts with a bare majority of sites, one of them slow, follows the slow clock until it hears more. Its stamps are then late, which is not permanent.
