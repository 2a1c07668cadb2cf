# What a node does while it does not know the time

## Problem

Two sites of five are a quorum of a shard, but no majority of clocks. [Bug 188](../bugs/188-time-stops-without-a-majority.md) showed that such
shards kept committing with a time that stood still. The options below were compared by reasoning; only the chosen ones were built.

## The time for `now`

| Option | Verdict |
|---|---|
| Use the median of the sites that are heard | Two wrong clocks of five are a minority, and would be that median. A stamp from the future is permanent. |
| Stop the shard | Payments need no clock. |
| Save the estimate on disk | It is an offset from the monotonic clock, which a reboot resets. The wall clock alone cannot bridge a reboot, since it is the unchecked input. |
| Save it in the local witness, and abort without one | Chosen. The witness lasts exactly as long as the monotonic clock. |

## Stamps

After a reboot without a majority, stamps stay late until a third site is heard. No rule can do better: a node cannot tell two correct clocks
from two that are a year ahead, and in the second case stamps must not follow. Late stamps are still a serial order, and they recover.

## Tokens

A real token and a slow clock look the same as a forged token and a fast clock. Waiting for the unknown time refuses every running client,
because libraries attach their highest token. Accepting any token lets one request move a shard's clock for good. The node's own clock as the limit
needs only one wrong clock beside a forged token. The second highest site needs two, and it is never below the true time while two heard sites
are correct. That was chosen.

## After most clocks were ahead

The shard's clock cannot return, so `now` can be right, monotonic or available, but not all three.

| Option | Verdict |
|---|---|
| Return the shard's clock, as 0.3.0 did | A wrong answer for the length of the jump: it is ahead, and stands still. |
| Return the cluster time | It is right, but decreases once. A hold that one transaction saw as expired could be captured by a later one. |
| Abort until the true time has caught up | Chosen. It costs availability, but breaks no promise. An application can compare with a constant meanwhile. |
