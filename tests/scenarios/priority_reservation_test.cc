// An old interactive transaction wins a key against younger ones, also if it is slower than an intent lasts.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class PriorityReservation : public Scenario {
 protected:
  static constexpr uint64_t kOldAge = 1;

  SendHandle submit_read(NodeId gateway, uint64_t age) {
    return cluster_->submit_transaction(
        gateway, {.age = age, .operations = {make_get(tokyo_wallet_)}, .intends_to_write = age != 0});
  }
  static Operations make_increment(const SendHandle& read, Key key) {
    const int64_t balance = std::stoll(get_provisional_answer(read).substr(std::strlen("committed ")));
    return {make_check_equals(key, balance), make_put(key, balance + 1)};
  }
  // Every 20 ms for `duration`, a new transaction in Tokyo reads the wallet and tries to increment it.
  void run_young_transactions(Duration duration) {
    run_sends(static_cast<int>(duration / 20ms), 15ms, [&](int) {
      const SendHandle read = submit_read(kTokyo, 0);
      run_for(5ms);
      return read->provisional.has_value() ? submit_transaction(kTokyo, make_increment(read, tokyo_wallet_))
                                           : read;
    });
  }
};

TEST_F(PriorityReservation, SlowTransactionCommitsBeforeYoungerOnes) {
  const SendHandle read = submit_read(kVirginia, kOldAge);
  run_young_transactions(900ms);
  const SendHandle commit =
      cluster_->submit_transaction(kVirginia, {"old", kOldAge, make_increment(read, tokyo_wallet_)});
  run_young_transactions(200ms);
  EXPECT_EQ(await_answer(commit), "committed");
}

TEST_F(PriorityReservation, EndsWithTheCommitOfItsTransaction) {
  const SendHandle read = submit_read(kTokyo, kOldAge);
  await_answer(read);
  Operations operations = make_increment(read, tokyo_wallet_);
  operations.push_back(make_add(singapore_wallet_, 1));
  ASSERT_EQ(await_answer(cluster_->submit_transaction(kTokyo, {"old", kOldAge, operations})), "committed");
  const SendHandle young =
      submit_transaction(kTokyo, {make_check_equals(tokyo_wallet_, 101), make_put(tokyo_wallet_, 0)});
  EXPECT_EQ(await_answer(young), "committed");
  EXPECT_LT(young->final->latency, 200ms);
}

TEST_F(PriorityReservation, EndsWithACommitOnThreeShards) {
  const std::vector<Key> wallets = {tokyo_wallet_, singapore_wallet_, oregon_wallet_};
  const uint64_t age = 1'000'000;
  Operations operations;
  for (const Key& wallet : wallets) {
    cluster_->submit_transaction(kTokyo,
                                 {.age = age, .operations = {make_get(wallet)}, .intends_to_write = true});
    operations.insert(operations.end(), {make_check_equals(wallet, 100), make_put(wallet, 101)});
  }
  run_for(100ms);
  ASSERT_EQ(await_answer(cluster_->submit_transaction(kTokyo, {"old", age, operations})), "committed");
  run_for(100ms);
  std::vector<SendHandle> young_sends;
  for (const Site site : {kTokyo, kSingapore, kOregon}) {
    const Key wallet = make_key(site, "wallet");
    young_sends.push_back(submit_transaction(site, {make_check_equals(wallet, 101), make_put(wallet, 0)}));
  }
  EXPECT_THAT(await_answers(young_sends), Each("committed"));
  EXPECT_LT(get_max_latency(young_sends), 150ms);
}

TEST_F(PriorityReservation, TransactionThatOnlyKeepsReadingDoesNotStarveOthers) {
  SendHandle young;
  run_sends(120, 50ms, [&](int index) {
    if (index == 1)
      young = submit_transaction(kTokyo, {make_check_equals(tokyo_wallet_, 100), make_put(tokyo_wallet_, 0)});
    return submit_read(kTokyo, kOldAge);
  });
  EXPECT_EQ(await_answer(young), "committed");
}

TEST_F(PriorityReservation, PagingTransactionDoesNotStarveOthersWhileItsPartitionIsWritten) {
  SendHandle young;
  run_sends(120, 50ms, [&](int index) {
    if (index == 1)
      young = submit_transaction(kTokyo, {make_check_equals(tokyo_wallet_, 100), make_put(tokyo_wallet_, 0)});
    submit_transaction(kTokyo, {make_put(tokyo_wallet_.with_item("last_seen"), index)});
    const std::string start = fmt::format("history/{}", index);
    return cluster_->submit_transaction(
        kTokyo, {.age = kOldAge,
                 .operations = {{OperationKind::kScan, tokyo_wallet_.partition, start}},
                 .intends_to_write = true});
  });
  EXPECT_EQ(await_answer(young), "committed");
}

TEST_F(PriorityReservation, IntentLastsUntilAnOriginHasDecided) {
  // Frequent reads make Tokyo's shard the decider.
  run_sends(300, 10ms, [&](int) {
    return submit_transaction(kTokyo, {make_get(tokyo_wallet_), make_put(tokyo_wallet_, 100)});
  });
  submit_read(kTokyo, kOldAge);
  run_for(5ms);
  const SendHandle deposit = submit_transaction(kTokyo, {make_add(tokyo_wallet_, 1)});
  run_for(5ms);
  const Operations commit = {make_check_equals(tokyo_wallet_, 100), make_put(tokyo_wallet_, 90),
                             make_add(singapore_wallet_, 10)};
  EXPECT_EQ(await_answer(cluster_->submit_transaction(kTokyo, {"old", kOldAge, commit})), "committed");
  EXPECT_EQ(await_answer(deposit), "committed");
}

}  // namespace
}  // namespace tideline::sim
