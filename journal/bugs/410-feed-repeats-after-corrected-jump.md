# Bug 410: a feed without a cursor repeats commits after a corrected clock jump

**Found by** a tester (a model) of the clients.

**Symptom.** All clocks were an hour ahead for 3 s. Feeds that started 12 to 57 s later first delivered all 217 to 1,110 commits since the jump. None skipped a commit.

**Cause.** The stamps advance by 1 µs a commit until the time reaches them, and a start is early by 1 s of stamps.

**Open.** [The decision](../decisions/feed-start-and-failover.md#clock-steps) says what a fix takes.

**Test.** `test_omits_commits_between_a_corrected_jump_of_all_clocks_and_the_call`, an expected failure.
