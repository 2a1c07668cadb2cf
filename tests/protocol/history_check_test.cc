// What a replica may do before and after its peers have compared its history with theirs.
#include "protocol/replica.h"
#include "protocol/test_worker.h"

namespace tideline {
namespace {

constexpr EpochIdentity kLastEpoch{.term = 2, .term_id = 22, .index = 1};
constexpr EpochIdentity kForeignEpoch{.term = 2, .term_id = 23, .index = 1};
// It differs from the continuity id of a TestWorker.
constexpr uint64_t kEarlierContinuityId = 1;

// Node 0's replica of its home shard, after a start. Its log consists of kLastEpoch.
class StartedReplica {
 public:
  explicit StartedReplica(const VoteState& vote_state, const std::vector<SiteId>& waived_sites = {})
      : worker(/*recovery_start=*/0, waived_sites),
        replica(worker.services, {.store = &store, .log = {vote_state, {make_last_epoch()}}}) {}

  void receive_message(NodeId sender, const auto& message) {
    EXPECT_TRUE(replica.receive_message(sender, message, encode(message)));
  }
  // Answers both rounds of the survey. The log of each of `peers` consists of `epoch`.
  void answer_survey(const std::vector<NodeId>& peers, const EpochIdentity& epoch) {
    for (const uint64_t round : {1, 2}) {
      for (const NodeId peer : peers) {
        receive_message(peer, SurveyReply{.round = round,
                                          .term = epoch.term,
                                          .log_end = {epoch.term, epoch.index},
                                          .was_connected_to_other = true,
                                          .history = {.durable_epoch = epoch},
                                          .has_durable_epoch = true});
      }
    }
  }

  TestWorker worker;
  testing::NiceMock<FakeStore> store;
  Replica replica;

 private:
  static Epoch make_last_epoch() {
    const EpochHeader header{.format_version = kTermIdVersion, .term_id = kLastEpoch.term_id};
    return {kLastEpoch.index, kLastEpoch.term, std::make_shared<const std::string>(encode(header))};
  }
};

TEST(HistoryCheck, VoteCountsOnlyIfTheVoterHasTheSameHistory) {
  for (const bool is_foreign : {false, true}) {
    StartedReplica node({.term = 2});
    node.answer_survey({1}, is_foreign ? kForeignEpoch : kLastEpoch);
    node.replica.advance_replica();
    node.receive_message(1, VoteReply{3, /*is_pre_vote=*/true, /*is_granted=*/true, 2});
    EXPECT_EQ(node.replica.get_status().role, is_foreign ? Role::kFollower : Role::kCandidate);
  }
}

TEST(HistoryCheck, ReplicaPublishesOnlyAfterAPeerHasShownTheSameHistory) {
  for (const bool is_foreign : {false, true}) {
    StartedReplica node({.term = 2});
    node.answer_survey({1}, is_foreign ? kForeignEpoch : kLastEpoch);
    node.receive_message(1, LeaderStatus{.term = 2});
    EXPECT_EQ(node.replica.take_publication(/*repeats=*/true).has_value(), !is_foreign);
  }
}

TEST(HistoryCheck, UnverifiedReplicaTakesNoBoundFromAnotherHistory) {
  for (const bool is_foreign : {false, true}) {
    StartedReplica node({.term = 2, .verified_continuity_id = kEarlierContinuityId});
    node.answer_survey({1, 2}, is_foreign ? kForeignEpoch : kLastEpoch);
    EXPECT_EQ(node.replica.is_history_known(), !is_foreign);
  }
}

TEST(HistoryCheck, WaiverSkipsTheTermsThatTheWaivedPeerMayHaveSeen) {
  StartedReplica node({.term = 2, .verified_continuity_id = kEarlierContinuityId}, /*waived_sites=*/{2});
  node.answer_survey({1}, kLastEpoch);
  EXPECT_EQ(node.replica.get_status().term, 2 + 256);
}

TEST(HistoryCheck, UnverifiedReplicaOffersItsLostEpochsOnlyIfTheThirdDiskIsFaulty) {
  StartedReplica node({.term = 2, .verified_continuity_id = kEarlierContinuityId, .min_log_end = {2, 5}});
  node.answer_survey({1, 2}, kLastEpoch);
  const TailRequest request{.first_index = 2, .log_end = {2, 1}};
  node.receive_message(1, request);
  EXPECT_EQ(node.worker.log_read_count, 0U);
  node.receive_message(2, SurveyReply{.is_rebuilding = true});
  node.receive_message(1, request);
  EXPECT_EQ(node.worker.log_read_count, 1U);
}

}  // namespace
}  // namespace tideline
