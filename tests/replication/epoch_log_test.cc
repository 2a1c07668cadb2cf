#include "protocol/replication/epoch_log.h"

#include "replication/test_replica.h"

namespace tideline {
namespace {

Epoch make_epoch(EpochIndex index, Term term, Term previous_term, TermId term_id = 0) {
  return tideline::make_epoch(index, term, {.previous_term = previous_term, .term_id = term_id});
}

TEST(EpochLog, ConflictsOnlyWithAnotherLeaderOfATermOrAnotherDurableEpoch) {
  TestWorker worker;
  // Term 1 has the id 11 and is in the checkpoint. Term 3 has the id 33, and its epoch 4 is not durable.
  const EpochLog log(0, worker.services.replication.log, {{{1, 2}}, {11}},
                     {{.term = 3}, {make_epoch(3, 3, 1, 33), make_epoch(4, 3, 3)}});
  const auto conflicts = [&](const EpochIdentity& durable_epoch, const EpochIdentity& last_epoch) {
    return log.conflicts_with({durable_epoch, {last_epoch}}, /*durable_index=*/3);
  };
  EXPECT_FALSE(conflicts({}, {}));
  EXPECT_FALSE(conflicts({1, 11, 2}, {2, 22, 9}));
  EXPECT_FALSE(conflicts({4, 44, 4}, {4, 44, 4}));
  EXPECT_TRUE(conflicts({1, 12, 2}, {2, 22, 9}));
  EXPECT_TRUE(conflicts({1, 0, 9}, {1, 0, 9}));
  EXPECT_TRUE(conflicts({1, 11, 2}, {3, 34, 3}));
  EXPECT_TRUE(conflicts({2, 22, 3}, {2, 22, 3}));
}

// Log matching would keep the epoch of term 2, although another leader has written it.
TEST(EpochLog, ConflictsWithAnotherLeaderOfATermBetweenTheDurableAndTheLastEpoch) {
  TestWorker worker;
  const auto make_log = [&](TermId second_term_id, Term last_term) {
    return EpochLog(
        0, worker.services.replication.log, {{{1, 2}}, {11}},
        {{.term = last_term}, {make_epoch(3, 2, 1, second_term_id), make_epoch(4, last_term, 2, 99)}});
  };
  const EpochLog log = make_log(22, /*last_term=*/4);
  for (const TermId term_id : {22, 23}) {
    const HistorySummary summary = make_log(term_id, /*last_term=*/3).summarize_history(/*durable_index=*/2);
    EXPECT_EQ(log.conflicts_with(summary, /*durable_index=*/4), term_id != 22);
  }
}

TEST(EpochLog, MembershipAppliesOnAppendAndTruncationRevertsIt) {
  TestWorker worker;
  EpochLog log(0, worker.services.replication.log, {.membership = Membership::make_initial({0, 1, 2})},
               {{.term = 3}, make_default_epochs()});
  EXPECT_EQ(log.get_memberships().get_latest().voters, kListedVoters);
  EXPECT_EQ(log.get_term_history(4).membership.voters, kListedVoters);
  EXPECT_NE(log.get_term_history(3).membership.voters, kListedVoters);
  log.append_epoch(make_epoch(4, 3, 1));
  EXPECT_EQ(log.get_memberships().get_latest().voters[0].incarnation, kInitialIncarnation);
}

TEST(EpochLog, SnapshotReplacesTheMembershipUnlessLaterEpochsContinueIt) {
  TestWorker worker;
  EpochLog log(0, worker.services.replication.log, {}, {{.term = 3}, make_default_epochs()});
  const Membership joint = make_membership(replace_voter(2));
  log.restart_from_snapshot({{{1, 2}}, {11}, joint});
  EXPECT_FALSE(log.get_memberships().get_latest().is_joint());
  log.restart_from_snapshot({{{1, 3}, {3, 4}}, {11, 33}, joint, /*common_end=*/{1, 3}});
  EXPECT_TRUE(log.get_memberships().get_latest().is_joint());
  EXPECT_EQ(log.get_common_end(), (LogEnd{1, 3}));
}

}  // namespace
}  // namespace tideline
