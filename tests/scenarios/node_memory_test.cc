// The pools of NodeMemory, with limits far below those of each shard.
#include <random>

#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class SmallNodeMemory : public Scenario {
 protected:
  static constexpr size_t kValueBytes = 300 << 10;

  void configure_cluster(ClusterSpec& spec) override {
    spec.options.memory_limits = {.guaranteed_replica_bytes = 16 << 10,
                                  .leader_bytes = kValueBytes,
                                  .follower_bytes = kValueBytes,
                                  .epoch_packet_bytes = kValueBytes,
                                  .control_packet_bytes = kValueBytes,
                                  .retained_result_bytes = kValueBytes,
                                  .loaded_value_bytes = kValueBytes};
  }

  Operations make_large_put() {
    std::string value(kValueBytes, '\0');
    for (char& byte : value) byte = static_cast<char>(random_());
    return {make_put(key_, value)};
  }

  const Key key_ = make_key(kOregon, "large");
  std::mt19937 random_;
};

TEST_F(SmallNodeMemory, LeaderAdmitsOneTransactionPastItsLimit) {
  const auto sends = run_sends(2, 5ms, [&](int) { return submit_transaction(kOregon, make_large_put()); });
  EXPECT_THAT(await_answers(sends), Each("committed"));
  // The second starts only once the first is durable, which frees its memory.
  EXPECT_GE(sends[1]->provisional.value().latency + 5ms, sends[0]->final->latency);
}

TEST_F(SmallNodeMemory, KeysOfSmallRowsCountAgainstTheLeadersLimit) {
  const auto sends = run_sends(2, 5ms, [&](int send_index) {
    Operations puts;
    for (int row = 0; row < 1000; ++row)
      puts.push_back(make_put(make_key(kOregon, std::to_string(send_index * 1000 + row)), 1));
    return submit_transaction(kOregon, puts);
  });
  EXPECT_THAT(await_answers(sends), Each("committed"));
  EXPECT_GE(sends[1]->provisional.value().latency + 5ms, sends[0]->final->latency);
}

TEST_F(SmallNodeMemory, PiecesFromOtherShardsDoNotStarveTheTransactionsOfAShard) {
  const Key merchant = make_key(kOregon, "merchant");
  std::vector<SendHandle> own_sends;
  run_sends(3000, 1ms, [&](int send_index) {
    if (send_index >= 1000 && send_index < 2000 && send_index % 100 == 0)
      own_sends.push_back(submit_transaction(kOregon, {make_add(oregon_wallet_, 1)}));
    const Key receipt = make_key(kOregon, fmt::format("receipt-{}", send_index));
    return submit_transaction(kTokyo, {make_add(tokyo_wallet_, 1), make_add(merchant, 1),
                                       make_put(receipt, std::string(3000, 'r'))});
  });
  EXPECT_THAT(await_answers(own_sends), Each("committed"));
  EXPECT_LT(get_max_latency(own_sends), 200ms);
}

using EpochCache = Scenario;

TEST_F(EpochCache, LeaderCachesNoEpochsForADisconnectedFollower) {
  get_node(kTokyo).crash_process();
  run_for(5s);
  const Operations put{make_put(make_key(kOregon, "document"), std::string(1000, 'd'))};
  await_answers(run_sends(200, 5ms, [&](int) { return submit_transaction(kOregon, put); }));
  run_for(2s);
  EXPECT_LT(get_status(kOregon, kOregon).epoch_bytes, 2000U);
  heal_and_settle();
}

class SmallNodeMemoryWithColdCache : public SmallNodeMemory {
  void configure_cluster(ClusterSpec& spec) override {
    SmallNodeMemory::configure_cluster(spec);
    spec.options.memory_limits.loaded_value_bytes = MemoryPool::kUnlimitedBytes;
    spec.disk.cache_miss_rate = 1;
  }
};

// Its prepare, with the read locks on the request id, is over twice as large as the request.
TEST_F(SmallNodeMemoryWithColdCache, WideCrossShardWriteIsNotRefusedForItsOwnKeys) {
  Operations operations{make_add(oregon_wallet_, 1), make_add(tokyo_wallet_, 1)};
  while (operations.size() < kMaxOperationCount)
    operations.push_back(make_get(make_key(kOregon, fmt::format("{:300}", operations.size()))));
  EXPECT_THAT(await_answer(submit_transaction(kOregon, operations, std::string(200, 'i'))).substr(0, 32),
              StartsWith("committed"));
}

TEST_F(SmallNodeMemory, GatewayRetainsOneResultPastItsLimit) {
  ASSERT_EQ(execute_request(kOregon, make_large_put()), "committed");
  run_for(1s);
  const auto sends = run_sends(2, 5ms, [&](int) { return submit_transaction(kOregon, {make_get(key_)}); });
  EXPECT_THAT(await_answer(sends[0]).substr(0, 32), StartsWith("committed"));
  EXPECT_THAT(await_answer(sends[1]).substr(0, 32), StartsWith("aborted overloaded"));
}

// All other pools are unlimited.
class SmallWriteResultPool : public SmallNodeMemory {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.options.memory_limits = {.write_result_bytes = kValueBytes};
  }

  // Sends two transactions from Virginia that add there and do `operations`. Returns their answers.
  std::vector<std::string> send_two_writes(const Operations& operations) {
    EXPECT_EQ(execute_request(kOregon, make_large_put()), "committed");
    run_for(1s);
    std::vector<std::string> answers = await_answers(run_sends(2, 5ms, [&](int) {
      Operations write = operations;
      write.insert(write.begin(), make_add(virginia_wallet_, 1));
      return submit_transaction(kVirginia, write);
    }));
    for (std::string& answer : answers) answer.resize(std::min<size_t>(answer.size(), 32));
    return answers;
  }
};

TEST_F(SmallWriteResultPool, DeciderAdmitsOneResultPastTheLimit) {
  EXPECT_THAT(send_two_writes({make_get(key_)}),
              testing::ElementsAre(StartsWith("committed"), StartsWith("aborted overloaded")));
  run_for(1s);
  EXPECT_THAT(send_two_writes({make_get(key_)})[0], StartsWith("committed"));
}

TEST_F(SmallWriteResultPool, ParticipantAdmitsOneResultPastTheLimit) {
  EXPECT_THAT(send_two_writes({make_get(key_), make_add(singapore_wallet_, 1)}),
              testing::ElementsAre(StartsWith("committed"), StartsWith("aborted overloaded")));
}

TEST_F(SmallWriteResultPool, ResultsThatWaitForAFailedShardRefuseNoWriteBetweenHealthyOnes) {
  const Key document = make_key(kVirginia, "document");
  const Key receipt = make_key(kVirginia, "receipt");
  ASSERT_EQ(execute_request(kVirginia, {make_put(document, std::string(kValueBytes, 'd')),
                                        make_put(receipt, std::string(8 << 10, 'r'))}),
            "committed");
  // Tokyo's shard first decides, and then takes part in a decision of Virginia's.
  for (const NodeId gateway : {kVirginia, kTokyo}) {
    run_for(2s);
    submit_transaction(gateway, {make_get(document), make_add(make_key(kVirginia, "payer"), -1),
                                 make_add(tokyo_wallet_, 1)});
    run_for(20ms);
    for (const NodeId node : {kTokyo, kSingapore}) get_node(node).crash_process();
    run_for(1s);
    const SendHandle send = submit_transaction(
        kVirginia, {make_get(receipt), make_add(virginia_wallet_, -1), make_add(oregon_wallet_, 1)});
    EXPECT_THAT(await_answer(send).substr(0, 32), StartsWith("committed"));
    const SendHandle reverse_send = submit_transaction(
        kOregon, {make_add(oregon_wallet_, -1), make_get(receipt), make_add(virginia_wallet_, 1)});
    EXPECT_THAT(await_answer(reverse_send).substr(0, 32), StartsWith("committed"));
    heal_and_settle();
  }
}

TEST_F(SmallNodeMemory, ConcurrentLoadsPastTheLimitAllCommit) {
  constexpr int kTransactionCount = 4;
  std::vector<Operations> transactions(kTransactionCount);
  for (int index = 0; index < 4 * kTransactionCount; ++index) {
    const Key key = make_key(index % 2 == 0 ? kOregon : kTokyo, "large-" + std::to_string(index));
    ASSERT_EQ(execute_request(kOregon, {make_put(key, std::string(kValueBytes, 'v'))}), "committed");
    transactions[index / 4].push_back(make_operation(OperationKind::kCheckExists, key));
  }
  run_for(1s);
  const auto sends = run_sends(kTransactionCount, 0ms,
                               [&](int index) { return submit_transaction(kOregon, transactions[index]); });
  EXPECT_THAT(await_answers(sends), Each("committed"));
}

TEST_F(SmallNodeMemory, FollowerWithABackloggedStoreStopsReceivingAndThenCatchesUp) {
  get_node(kTokyo).set_stores_backlogged(true);
  for (int count = 0; count < 20; ++count) ASSERT_EQ(execute_request(kOregon, make_large_put()), "committed");
  EXPECT_LT(get_status(kTokyo, kOregon).epoch_bytes, 4 * kValueBytes);
  get_node(kTokyo).set_stores_backlogged(false);
}

class SmallUnsyncedEpochs : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.options.memory_limits.unsynced_epoch_bytes = 1 << 10;
  }

  SendHandle submit_large_put() {
    std::mt19937 random;
    std::string value(4 << 10, '\0');
    for (char& byte : value) byte = static_cast<char>(random());
    return submit_transaction(kOregon, {make_put(make_key(kOregon, "large"), value)});
  }
};

TEST_F(SmallUnsyncedEpochs, LeaderWhoseDiskNeverSyncsALargerEpochIsReplaced) {
  get_node(kOregon).set_disk_stalled(true);
  submit_large_put();
  run_for(3s);
  const SendHandle small = submit_transaction(kVirginia, {make_put(oregon_wallet_, 1)});
  run_for(1s);
  EXPECT_EQ(get_final_answer(small), "committed");
  get_node(kOregon).set_disk_stalled(false);
}

TEST_F(SmallUnsyncedEpochs, LargerEpochLeavesOnlyAfterTheLeadersSync) {
  get_node(kOregon).set_disk_stalled(true);
  const SendHandle small = submit_transaction(kOregon, {make_put(oregon_wallet_, 1)});
  run_for(10ms);
  const SendHandle large = submit_large_put();
  run_for(200ms);
  EXPECT_EQ(get_final_answer(small), "committed");
  EXPECT_EQ(get_final_answer(large), "none");
  get_node(kOregon).set_disk_stalled(false);
  EXPECT_EQ(await_answer(large), "committed");
}

}  // namespace
}  // namespace tideline::sim
