# Arbiters

[The list of rules](../../src/protocol/replication/README.md#arbiters) has the result.

## The problem

A rebooted node is a new [incarnation](votes-belong-to-incarnations.md), which the two other voters must admit. With one site down, one reboot stopped 26 of 64 shards until an operator waived that site.

## Options

| Option | Result |
|---|---|
| Remove the absent copy from the voters | The other two then survive reboots. But if one of them fails as the absent copy returns, the shard stops, which it did not before. |
| A witness that survives a reboot, on another device | It needs hardware and configuration, and a snapshot of a whole machine restores it too. |
| Give the absent copy's slot to a node without a copy | Chosen. It is an ordinary change of the membership, and the arbiter needs only the two requests that a lagging copy already answers. |

## Details that building it changed

- **The membership remembers the displaced incarnation.** Otherwise a node that returns on the empty mount point of its volume would find no other incarnation of itself, and would rebuild instead of exiting.
  The field is encoded only while there is an arbiter.
- **An arbiter needs no release.** Copies do not move, so every quorum includes a copy, and a disk fault of a former arbiter is over once all three copies have caught up. `status` is not healthy before that.
  [Moving copies](moving-copies.md) has since added releases.
- **A slot moves only while both other copies answer,** and only to a node that has answered. A joint membership that cannot be completed would add the arbiter to every quorum.
- **The two copies need a direct link.** At first a relayed answer sufficed. In one of 32,000 seeds, a leader that could reach neither follower in both directions logged a joint membership with an arbiter. One follower
  received it, could not reach the arbiter, and so could not be elected by the other follower, to which it had a link.
- **An arbiter may be at the absent copy's own site,** so three sites with several nodes each survive a reboot beside a failed node.
- **A start no longer waits its second for a node that a running majority has no link to.** That second was a third of the outage after a reboot.
- **An arbiter that is being removed returns the slot to the absent copy.** It used to keep it unless another arbiter was available. An independent tester (a model) removed the only one, and after a reboot the shards
  stayed down even when all three copies ran. `remove-node` still does not wait for that change, so a reboot in the same second, or just before, can cause the same.

## Tests

The simulator draws delays from 0.5 s on, and gave 21 slots to arbiters in its first 40 seeds. `check_reboots` now stops the nodes without a copy for its checks of waivers, which would otherwise depend on
their speed, and then also checks a reboot beside an arbiter.

## The return of a rebooted copy

At 250,000 a second, `reboot-beside-outage` confirmed 3,719 ms after the node's start. `RebootBesideOutage` runs all 20 pairs of an absent and a rebooted site in the simulator, with a start after 3 s. They took 0.9 to 2.9 s.
In the three slowest, the remaining leader stepped down for lack of a second copy within 380 ms of the start of that copy's workers, and then waited a whole election timeout.

A leader now stays for one election timeout after a link to a copy returns. If it has stepped down without any such link, it campaigns as soon as it has one. All pairs then take less than 2 s. The two changes were not
measured separately, and the benchmark has not been repeated here. What remains is the election, a rejected first append, and up to two heartbeats before the leader asks the arbiter for its bound.
