// A send that finds its id elsewhere stores the outcome in its empty id_partition.
#include "protocol/request_id/stored_row.h"
#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

class IdPartitionFill : public RequestIdScenario {
 protected:
  const Operations payment_ = make_transfer(virginia_wallet_, tokyo_wallet_, 10);
  const Operations payment_with_get_ = {payment_[0], payment_[1], make_get(virginia_wallet_)};
  // It shares no partition with payment_.
  const Operations disjoint_payment_ = make_transfer(oregon_wallet_, singapore_wallet_, 10);
};

TEST_F(IdPartitionFill, RetryThatAddsAnIdPartitionStoresTheOutcomeThere) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_with_get_}), "committed 90");
  const Stamp stamp = last_send_->final->answer.verdict.stamp;
  for (int site = 0; site < kSiteCount; ++site) {
    const Key order = make_key(site, "order");
    EXPECT_EQ(send_once(kTokyo, {"payment", 0, payment_with_get_, order.partition}),
              "committed 90 (duplicate)");
    EXPECT_EQ(look_up_id(order), "committed 90 (duplicate)");
    EXPECT_EQ(last_send_->final->answer.verdict.stamp, stamp);
    expect_conflict(disjoint_payment_, "committed 90", order.partition);
    EXPECT_EQ(send_once(site, {"payment", 0, payment_with_get_, order.partition}),
              "committed 90 (duplicate)");
  }
  EXPECT_EQ(read_values({tokyo_wallet_, singapore_wallet_}), "110 100");
}

TEST_F(IdPartitionFill, ChangedRetryThatAddsAnIdPartitionMakesLaterRetriesConflict) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_with_get_}), "committed 90");
  for (int site = 0; site < kSiteCount; ++site) {
    const Key order = make_key(site, "order");
    EXPECT_EQ(send_once(kTokyo, {"payment", 0, payment_, order.partition}), "id_conflict");
    if (site % 2 == 0) {
      restart_all_nodes();
      heal_and_settle();
    }
    EXPECT_EQ(look_up_id(order), "not_found");
    EXPECT_EQ(send_once(site, {"payment", 0, payment_with_get_, order.partition}),
              "committed 90 (duplicate)");
    expect_conflict(disjoint_payment_, "committed 90", order.partition);
  }
  EXPECT_EQ(read_values({tokyo_wallet_, singapore_wallet_}), "110 100");
}

TEST_F(IdPartitionFill, ConflictNamesThePartitionOfTheOutcomeBeforeAndAfterTheFill) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  for (int site = 0; site < kSiteCount; ++site) {
    const Key order = make_key(site, "order");
    const Transaction retry{"payment", 0, {make_put(order, 1), payment_[1]}, order.partition};
    for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
      ASSERT_EQ(send_once(static_cast<NodeId>((gateway + site) % kSiteCount), retry), "id_conflict");
      EXPECT_EQ(get_conflict_partition(last_send_->final->answer.verdict), tokyo_wallet_.partition);
    }
  }
}

TEST_F(IdPartitionFill, AddedIdPartitionHasLargeResults) {
  const Key document = virginia_wallet_.with_item("document");
  const Key order = make_key(kOregon, "order");
  const std::string value(kMaxCopiedResultBytes, 'x');
  ASSERT_EQ(execute_request(kVirginia, {make_put(document, value)}), "committed");
  const Operations operations = {make_get(document), make_debit(virginia_wallet_, 1)};
  const std::string expected = send_once(kVirginia, {"payment", 0, operations}) + " (duplicate)";
  ASSERT_GT(expected.size(), value.size());
  EXPECT_TRUE(send_once(kVirginia, {"payment", 0, operations, order.partition}) == expected);
  EXPECT_TRUE(look_up_id(order) == expected);
}

TEST_F(IdPartitionFill, ConflictNeedsDiskSpaceForItsMarker) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  for (int site = 0; site < kSiteCount; ++site) {
    const Key order = make_key(site, "order");
    const Transaction retry{"payment", 0, {payment_[1], payment_[0]}, order.partition};
    const auto set_disk_space = [&](DiskSpace space) {
      cluster_->set_disk_space(static_cast<NodeId>(site), space);
      run_for(500ms);
    };
    set_disk_space(DiskSpace::kExhausted);
    EXPECT_THAT(send_once(kTokyo, retry), StartsWith("aborted overloaded"));
    set_disk_space(DiskSpace::kLow);
    EXPECT_EQ(send_once(kTokyo, retry), "id_conflict");
    set_disk_space(DiskSpace::kSufficient);
    expect_conflict(disjoint_payment_, "committed", order.partition);
  }
}

// The origin refuses the write, and learns only from the other shard that the id is stored.
TEST_F(IdPartitionFill, OriginWithALowDiskFillsItsIdPartition) {
  const Operations credit = {payment_[1]};
  ASSERT_EQ(send_once(kTokyo, {"payment", 0, credit}), "committed");
  cluster_->set_disk_space(kOregon, DiskSpace::kLow);
  run_for(500ms);
  const Key order = make_key(kOregon, "order");
  EXPECT_EQ(send_once(kOregon, {"payment", 0, {payment_[1], make_put(order, 1)}, order.partition}),
            "id_conflict");
  cluster_->set_disk_space(kOregon, DiskSpace::kSufficient);
  run_for(500ms);
  expect_conflict(disjoint_payment_, "committed", order.partition);
}

// The retry touches three shards, so each gateway gives the id_partition's shard another role in the attempt.
TEST_F(IdPartitionFill, AnswerSurvivesTheLossOfTheIdPartitionsLeader) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
    const Key order = make_key(kFrankfurt, fmt::format("order-{}", gateway));
    const Transaction retry{"payment", 0, {payment_[1], make_put(order, 1)}, order.partition};
    block_replication(kFrankfurt);
    const SendHandle send = cluster_->submit_transaction(gateway, retry);
    run_for(600ms);
    EXPECT_FALSE(send->final.has_value());
    restart_all_nodes();
    heal_and_settle();
    ASSERT_EQ(send_once(gateway, retry), "id_conflict");
    restart_all_nodes();
    heal_and_settle();
    expect_conflict(disjoint_payment_, "committed", order.partition);
  }
}

class FillWithShortSendTimeout : public IdPartitionFill {
  void configure_cluster(ClusterSpec& spec) override { spec.options.send_timeout = 1s; }
};

TEST_F(FillWithShortSendTimeout, CoversTheCopyToTheIdPartition) {
  const Key order = make_key(kSingapore, "order");
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  block_replication(kSingapore);
  delay_link(kVirginia, kOregon, 250ms);
  delay_link(kVirginia, kFrankfurt, 250ms);
  const SendHandle retry = cluster_->submit_transaction(kVirginia, {"payment", 0, payment_, order.partition});
  run_for(250ms);
  // This send has a later deadline.
  submit_transaction(kVirginia, {make_put(order, 1)});
  EXPECT_THAT(await_answer(retry), StartsWith("unknown"));
  EXPECT_LT(retry->final->latency, 1150ms);
}

class FillWithLocks : public IdPartitionFill {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.options.scheduling.hot_decider = false; }

  // Another request has the id at the shop. A send of `payment` from Singapore conflicts with it and fills
  // the order, while one from Virginia with the payer's scope ignores it. Returns the answers of both.
  std::pair<std::string, std::string> race_conflict_and_commit(const Operations& payment, Duration delay) {
    const std::string id = fmt::format("payment-{}", ++id_count_);
    EXPECT_EQ(send_once(kVirginia, make_scoped_request(id, {make_add(shop_, -1)}, shop_)), "committed");
    const SendHandle conflicting_send =
        cluster_->submit_transaction(kSingapore, {id, 0, payment, order_.partition});
    run_for(delay);
    std::string answer = send_once(kVirginia, make_scoped_request(id, payment, virginia_wallet_));
    return {await_answer(conflicting_send), std::move(answer)};
  }

  const Key shop_ = make_key(kVirginia, "shop");
  const Key order_ = make_key(kVirginia, "order");
  int id_count_ = 0;
};

TEST_F(FillWithLocks, CopyOfAnIdWaitsForTheLock) {
  const Operations other_request{make_add(shop_, 1)};
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, other_request}), "committed");
  delay_link(kVirginia, kSingapore, 150ms);
  const SendHandle payment =
      submit_transaction(kVirginia, {make_add(singapore_wallet_, -1), make_get(order_)}, "payment");
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, other_request, order_.partition}), "committed (duplicate)");
  EXPECT_EQ(get_counters().lock_waits, 1);
  EXPECT_THAT(await_answer(payment), HasSubstr("committed"));
}

// Both sends touch the order. So the commit precedes the fill and makes it a duplicate, or follows and finds
// it.
TEST_F(FillWithLocks, CommitDuringIdConflictIsSerialized) {
  const Operations payment{make_add(virginia_wallet_, -1), make_get(order_), make_add(shop_, 1)};
  int commit_count = 0;
  for (Duration delay = 0ms; delay < 400ms; delay += 10ms) {
    const auto [global_answer, scoped_answer] = race_conflict_and_commit(payment, delay);
    const bool is_committed = scoped_answer == "committed absent";
    EXPECT_EQ(global_answer, is_committed ? "committed absent (duplicate)" : "id_conflict");
    EXPECT_EQ(scoped_answer, is_committed ? "committed absent" : "id_conflict");
    commit_count += is_committed;
  }
  EXPECT_GT(commit_count, 0);
  EXPECT_LT(commit_count, id_count_);
  EXPECT_EQ(read_values({virginia_wallet_}), std::to_string(100 - commit_count));
}

}  // namespace
}  // namespace tideline::sim
