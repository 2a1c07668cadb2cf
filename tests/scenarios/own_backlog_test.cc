// On an idle cluster, the bytes of a transaction do not get that transaction refused.
#include "model/limits.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class OwnBacklog : public Scenario {
 protected:
  static constexpr size_t kValueBytes = 600 << 10;

  void configure_cluster(ClusterSpec& spec) override { spec.options.max_unconfirmed_bytes = 256 << 10; }

  const std::string value_ = std::string(kValueBytes, 'x');
};

TEST_F(OwnBacklog, OriginThatDecidesCommitsALargeTransaction) {
  // Frequent reads make the origin the decider.
  await_answers(
      run_sends(200, 10ms, [&](int) { return submit_transaction(kVirginia, {make_get(virginia_wallet_)}); }));
  EXPECT_EQ(await_answer(submit_transaction(
                kVirginia, {make_put(virginia_wallet_, value_), make_add(tokyo_wallet_, 1)})),
            "committed");
}

TEST_F(OwnBacklog, DeciderCommitsALargeWriteAfterLargeVotes) {
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, value_)}), "committed");
  run_for(1s);
  const SendHandle send =
      submit_transaction(kVirginia, {make_get(virginia_wallet_), make_put(tokyo_wallet_, value_)});
  EXPECT_THAT(await_answer(send).substr(0, 32), StartsWith("committed"));
}

// Virginia leads the three shards that it has a replica of.
class OwnPoolBytes : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.options.memory_limits = {.guaranteed_replica_bytes = 16 << 10,
                                  .leader_bytes = 1 << 20,
                                  .control_packet_bytes = 1 << 20,
                                  .appended_bytes = size_t{40} << 20};
  }

  void TearDown() override {
    for (const Site shard : {kOregon, kFrankfurt}) move_leader(shard, shard);
    Scenario::TearDown();
  }

  // Stores `row_count` large values on each of those shards, and returns their keys.
  std::vector<Key> put_large_rows(int row_count) {
    std::vector<Key> keys;
    for (const ShardId shard : row_shards_) {
      for (int index = 0; index < row_count; ++index) {
        keys.push_back(make_key(shard, fmt::format("log-{}", index)));
        EXPECT_EQ(execute_request(shard % kSiteCount,
                                  {make_put(keys.back(), std::string(kMaxValueBytes - 100, 'x'))}),
                  "committed");
      }
    }
    run_for(1s);
    for (const Site shard : {kOregon, kFrankfurt}) move_leader(shard, kVirginia);
    run_for(300ms);
    return keys;
  }
  std::string append_to_rows(int row_count) {
    Operations operations;
    for (const Key& key : put_large_rows(row_count)) operations.push_back(make_append(key, "y"));
    operations.push_back(make_add(singapore_wallet_, 1));
    return await_answer(submit_transaction(kVirginia, operations));
  }

  std::vector<ShardId> row_shards_{kVirginia, kOregon, kFrankfurt};
};

TEST_F(OwnPoolBytes, AppendsOnSeveralShardsOfOneNodeCommit) { EXPECT_EQ(append_to_rows(12), "committed"); }

// Each shard has another home, whose limit it keeps to.
TEST_F(OwnPoolBytes, AppendsAreNotRejectedBecauseTheirLeadersHaveMoved) {
  EXPECT_EQ(append_to_rows(15), "committed");
}

class ShardsOfOneHome : public OwnPoolBytes {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec = make_cluster_spec(kSiteCount, 1, 3 * kSiteCount);
    OwnPoolBytes::configure_cluster(spec);
    row_shards_ = {kVirginia, kVirginia + kSiteCount, kVirginia + 2 * kSiteCount};
  }
};

TEST_F(ShardsOfOneHome, AppendsWithinTheLimitOfTheHomeCommit) { EXPECT_EQ(append_to_rows(12), "committed"); }

TEST_F(ShardsOfOneHome, AppendsBeyondTheLimitOfTheHomeAreRejected) {
  EXPECT_THAT(append_to_rows(15), StartsWith("rejected value_too_large"));
}

TEST_F(ShardsOfOneHome, AppendsBeyondTheLimitAreRejectedAlsoIfThreeNodesLeadThem) {
  move_leader(row_shards_[1], kOregon);
  move_leader(row_shards_[2], kFrankfurt);
  EXPECT_THAT(append_to_rows(15), StartsWith("rejected value_too_large"));
  for (const ShardId shard : row_shards_) move_leader(shard, kVirginia);
}

// Virginia stores all three shards, whose homes differ.
class HomesOfOneNode : public OwnPoolBytes {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    OwnPoolBytes::configure_cluster(spec);
    spec.options.memory_limits.stored_appended_bytes = size_t{18} << 20;
  }
};

TEST_F(HomesOfOneNode, AppendsWithinTheLimitOfTheNodeCommit) { EXPECT_EQ(append_to_rows(6), "committed"); }

TEST_F(HomesOfOneNode, AppendsBeyondTheLimitOfTheNodeAreRejected) {
  EXPECT_THAT(append_to_rows(7), StartsWith("rejected value_too_large"));
}

TEST_F(HomesOfOneNode, OnlyHomeWithAppendsGetsMoreThanAnEqualShare) {
  row_shards_ = {kOregon};
  EXPECT_EQ(append_to_rows(15), "committed");
}

TEST_F(OwnPoolBytes, ResultsBeyondTheirLimitAreRejected) {
  Operations operations;
  for (const Key& key : put_large_rows(7)) operations.push_back(make_get(key));
  operations.push_back(make_get(singapore_wallet_));
  EXPECT_THAT(await_answer(submit_transaction(kVirginia, operations)).substr(0, 40),
              StartsWith("rejected result_too_large"));
}

}  // namespace
}  // namespace tideline::sim
