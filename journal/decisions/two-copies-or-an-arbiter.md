# Two copies, or an arbiter

**Problem** (issue 221, found by an independent tester, a model). A shard has the copies A, B and C. C is absent, and the arbiter D gets its vote. B and D fail, and C returns.
A and C have all data and reach each other, but confirm nothing until B or D returns. Release 0.2.0 had no arbiters, and served.

## No quorum rule gives both

Assume a rule with both properties, for a shard whose voters are A, B and D:

1. A and C confirm without B and D.
2. The arbiter's gain: after a reboot of A, the nodes A, B and D confirm without C.

Cut {A, C} from {B, D}, and compare two runs.

- In the first, A and C confirm a write, by 1. Then C is cut off, and A reboots with its disk restored to the instant of the first cut. It joins B and D.
- In the second, A loses power at that instant, and reboots with an intact disk. It joins B and D.

A, B and D have the same state and get the same messages in both runs, because a restore across a reboot leaves no evidence. By 2 they confirm in the second run, and so in the first,
without the write. The first run has one disk fault at one site, which is within the fault model. So the rule loses confirmed data.

A first idea was to keep 1 and admit only reboots of the same machine, which prove that the old process is gone. The first run defeats that too.

## The choice

| | Stops the shard | Ends |
|---|---|---|
| With arbiters | Three nodes fail, and C is the first to return. A partition that changes its shape can do the same. | When B or D returns |
| Without | One node is down, and one machine reboots. | When C returns, or with a waiver |

The second needs fewer faults, one of which is routine, so arbiters stay. This is an argument from the number of faults; no rates were measured. The vote returns as soon as C answers a leader.

The delay before an arbiter trades the same two risks, and went from 5 s to 2 s. It was not cut further, because pauses and restarts of a process would then move votes all the time.

## If B and D never return

Their disks are then lost at two sites, which is outside the fault model. Letting A and C continue once both run on empty disks looks safe, since two of the three copies store each epoch.
It is not: B and D alone can add a new copy and confirm with it, unknown to A and C. The operator would have to certify that this has not happened, which a waiver does not.
No such command exists, so the way out is a restore from the archive.

`status` names the voters that a shard without a leader lacks. `Arbiter.ExpectedFailureOfTwoCopiesWithoutTheArbiter` shows the issue.
