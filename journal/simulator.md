
## Planted bugs that need hundreds of seeds

Any change of the protocol draws other schedules, so a bug that one seed in several hundred finds fails its test by chance: no seed up to 1,000 found `checkpoint_drops_prepare_clock` at `185f8c2`, and
`skip_joint_membership` needed nearly all of them. These two, `overlap_membership_changes` and `campaign_below_bound` are now scripted bugs, which a deterministic test must find. `tideline-sim-bugs --bug` still accepts them.
`decision_without_clock` followed later, when its search took over a minute.
The other bugs get 3,000 seeds instead of 1,000, which costs nothing, since the first failure ends the run.
