# A restored disk exited if it had gained a copy since its backup

A node was rebooted, got a copy by `move-replica`, and was then restored from an earlier backup. It exited at every start, saying that its directory was as `init` had left it. That check took any replica without a logged
membership for one of `init`, but a move or a split creates such replicas in any directory. It now applies only to a shard's first copies. `Move.IsRepeatedOnADiskThatIsRestoredFromBeforeIt` fails without that.

One case remained: a first copy that had moved away when the backup was taken, and had moved back since. Its vote state has the bound of that release, which no directory of `init` has, so the check now skips it.
`Move.ReturnsToADiskThatIsRestoredFromWhileItWasAway` covers that.
