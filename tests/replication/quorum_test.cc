#include "protocol/replication/quorum.h"

#include "replication/test_replica.h"

namespace tideline {
namespace {

QuorumReply make_listed_reply(NodeId node) { return {node, make_identity(kListedVoters[node].incarnation)}; }

QuorumReply make_new_reply(NodeId node, DataLoss data_loss = DataLoss::kNone) {
  return {node, {.incarnation = kNewIncarnation, .data_loss = data_loss}};
}

Quorum count_replies(const std::vector<QuorumReply>& replies,
                     const Membership& membership = make_membership()) {
  return find_quorum(membership, replies);
}

TEST(Quorum, IsTwoListedIncarnationsOrAllThreeNodes) {
  EXPECT_EQ(count_replies({make_listed_reply(0)}), Quorum::kNone);
  EXPECT_EQ(count_replies({make_listed_reply(0), make_listed_reply(2)}), Quorum::kListed);
  EXPECT_EQ(count_replies({make_listed_reply(0), make_new_reply(2)}), Quorum::kNone);
  EXPECT_EQ(count_replies({make_listed_reply(0), make_new_reply(2), make_new_reply(3)}), Quorum::kNone);
  EXPECT_EQ(count_replies({make_new_reply(0), make_new_reply(1), make_new_reply(2)}), Quorum::kUnlisted);
}

TEST(Quorum, JointMembershipNeedsOneOfEachList) {
  const Membership joint = make_membership(replace_voter(2));
  EXPECT_EQ(count_replies({make_listed_reply(0), make_listed_reply(2)}, joint), Quorum::kNone);
  EXPECT_EQ(count_replies({make_listed_reply(0), make_new_reply(2)}, joint), Quorum::kNone);
  EXPECT_EQ(count_replies({make_listed_reply(0), make_listed_reply(1)}, joint), Quorum::kListed);
}

TEST(Quorum, WaiverCountsOnlyForTheIncarnationsThatItNames) {
  QuorumReply reply = make_new_reply(1);
  reply.identity.waived_incarnations = {kInitialIncarnation};
  EXPECT_EQ(count_replies({make_listed_reply(0), reply}), Quorum::kNone);
  reply.identity.waived_incarnations.push_back(101);
  EXPECT_EQ(count_replies({make_listed_reply(0), reply}), Quorum::kUnlisted);
}

TEST(Quorum, WaiverOfARestoredDiskDoesNotReplaceAnAbsentVoterBesideAListedOne) {
  const auto make_waived_reply = [](NodeId node) {
    QuorumReply reply = make_new_reply(node, DataLoss::kRolledBack);
    reply.identity.waived_incarnations = {kListedVoters[node].incarnation};
    return reply;
  };
  EXPECT_EQ(count_replies({make_listed_reply(0), make_waived_reply(1)}), Quorum::kNone);
  EXPECT_EQ(count_replies({make_waived_reply(0), make_waived_reply(1)}), Quorum::kUnlisted);
  EXPECT_EQ(
      count_replies({make_listed_reply(0), make_waived_reply(1), make_new_reply(2, DataLoss::kLogLost)}),
      Quorum::kUnlisted);
}

TEST(Quorum, UnanimityFailsAfterLossesAtTwoSitesUnlessTheClusterWasRestored) {
  const auto is_unanimous = [](DataLoss first, DataLoss second, DataLoss third) {
    return count_replies({make_new_reply(0, first), make_new_reply(1, second), make_new_reply(2, third)}) !=
           Quorum::kNone;
  };
  using enum DataLoss;
  EXPECT_TRUE(is_unanimous(kNone, kNone, kLogLost));
  EXPECT_FALSE(is_unanimous(kNone, kRolledBack, kLogLost));
  EXPECT_FALSE(is_unanimous(kNone, kRolledBack, kRolledBack));
  EXPECT_FALSE(is_unanimous(kRolledBack, kLogLost, kLogLost));
  EXPECT_FALSE(is_unanimous(kLogLost, kLogLost, kLogLost));
  EXPECT_TRUE(is_unanimous(kRolledBack, kRolledBack, kLogLost));
  EXPECT_TRUE(is_unanimous(kRolledBack, kRolledBack, kRolledBack));
}

TEST(Quorum, VoteThatIgnoresItsBoundCountsOnlyAsThatOfTheFaultySite) {
  QuorumReply reply = make_listed_reply(1);
  reply.ignores_bound = true;
  EXPECT_EQ(count_replies({make_listed_reply(0), reply}), Quorum::kNone);
  EXPECT_EQ(count_replies({make_listed_reply(0), reply, make_new_reply(2)}), Quorum::kUnlisted);
  EXPECT_EQ(count_replies({make_listed_reply(0), reply, make_new_reply(2, DataLoss::kLogLost)}),
            Quorum::kNone);
}

// Node 3 is a copy without a vote, at the site of node 0.
TEST(Quorum, TwoCopiesAtOneSiteMakeNothingDurable) {
  std::vector<VoterProgress> progress = {
      {.reply = make_listed_reply(0), .site = 0, .stored_index = 9},
      {.reply = make_new_reply(3), .site = 0, .stored_index = 9},
      {.reply = make_listed_reply(1), .site = 1, .stored_index = 4, .bound_index = 8}};
  EXPECT_EQ(find_durable_index(make_membership(), progress), 4);
  progress[1].site = 3;
  EXPECT_EQ(find_replicated_index(progress), 9);
  EXPECT_EQ(find_durable_index(make_membership(), progress), 8);
  EXPECT_EQ(find_common_index(make_membership(), progress), 0);
}

}  // namespace
}  // namespace tideline
