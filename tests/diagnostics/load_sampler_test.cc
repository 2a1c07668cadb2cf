#include "server/monitoring/load_sampler.h"

#include <gmock/gmock.h>

#include <map>

namespace tideline {
namespace {

using namespace std::chrono_literals;

class LoadSamplerTest : public testing::Test {
 protected:
  // Offers a transaction that reads `payer` and writes `payee`.
  void offer_transaction(const std::string& payer, const std::string& payee, Duration gap) {
    now_ += gap;
    if (!sampler_.should_sample(now_)) return;
    ++sample_count_;
    const Operation add{.kind = OperationKind::kAdd, .partition = payee};
    sampler_.record_sample({.operations = {{.partition = payer}, add, add}}, {"shop", "host"}, now_);
  }
  std::map<std::string, LoadCounts> take_top_partitions(size_t limit) {
    const auto entries = recording_.partitions.take_top_entries(limit);
    return {entries.begin(), entries.end()};
  }

  LoadRecorder recorder_;
  LoadSampler sampler_{recorder_, /*seed=*/1};
  LoadRecording recording_{.topology = std::make_shared<Topology>(Topology{.shards = {{}}})};
  Time now_;
  int sample_count_ = 0;
};

TEST_F(LoadSamplerTest, CountsExactlyAtALowRateAndOnlyWhileRecording) {
  offer_transaction("early", "shop", 1ms);
  ASSERT_TRUE(recorder_.start_recording(recording_));
  for (int index = 0; index < 1000; ++index) offer_transaction("alice", "shop", 1ms);
  recorder_.stop_recording(recording_);
  offer_transaction("late", "shop", 1ms);
  EXPECT_EQ(sample_count_, 1000);
  const auto partitions = take_top_partitions(10);
  ASSERT_EQ(partitions.size(), 2);
  EXPECT_THAT(partitions.at("alice"), testing::FieldsAre(1000, 0));
  EXPECT_THAT(partitions.at("shop"), testing::FieldsAre(1000, 1000));
  EXPECT_THAT(recording_.shards.take_top_entries(10).at(0).second, testing::FieldsAre(1000, 1000));
}

TEST_F(LoadSamplerTest, OmitsTheProbesOfLibraries) {
  ASSERT_TRUE(recorder_.start_recording(recording_));
  for (const std::string_view partition : {"probe-12", "shop"})
    recorder_.add_sample({.operations = {{OperationKind::kLookUp, partition, "probe"}}}, {"shop", "host"}, 1);
  recorder_.stop_recording(recording_);
  EXPECT_THAT(take_top_partitions(10), testing::ElementsAre(testing::Key("shop")));
  EXPECT_EQ(recording_.total.transaction_count, 1);
}

// The traffic has a period of 64, which a fixed interval of a power of two would miss.
TEST_F(LoadSamplerTest, FindsPayeesWithFewSamplesAtAMillionPerSecond) {
  constexpr int kTransactionCount = 2'000'000;
  ASSERT_TRUE(recorder_.start_recording(recording_));
  for (int index = 0; index < kTransactionCount; ++index) {
    const int payee = index % 64 < 10 ? index % 64 : index;
    offer_transaction("payer" + std::to_string(index), "payee" + std::to_string(payee), 1us);
  }
  EXPECT_LT(sample_count_, kTransactionCount / 200);
  EXPECT_NEAR(recording_.total.transaction_count, kTransactionCount, kTransactionCount * 0.05);
  const auto partitions = take_top_partitions(10);
  constexpr double kPayeeCount = kTransactionCount / 64.0;
  for (int payee = 0; payee < 10; ++payee)
    EXPECT_NEAR(partitions.at("payee" + std::to_string(payee)).write_count, kPayeeCount, kPayeeCount / 2);
}

TEST_F(LoadSamplerTest, LimitsTheConcurrentRecordings) {
  std::vector<LoadRecording> others(LoadRecorder::kMaxRecordingCount);
  for (LoadRecording& other : others) ASSERT_TRUE(recorder_.start_recording(other));
  EXPECT_FALSE(recorder_.start_recording(recording_));
  recorder_.stop_recording(others[0]);
  EXPECT_TRUE(recorder_.start_recording(recording_));
}

TEST(LoadTable, KeepsAFrequentKeyAmongMoreKeysThanItHolds) {
  LoadTable<int> table;
  for (int key = 1; key <= 100'000; ++key) table.add_transactions(key % 100 == 0 ? 0 : key, 1, false);
  const auto entries = table.take_top_entries(100'000);
  EXPECT_LE(entries.size(), LoadTable<int>::kMaxKeyCount);
  EXPECT_THAT(entries, testing::Contains(testing::Pair(0, testing::FieldsAre(1000, 0))));
}

TEST(ClientName, OmitsTheSchemeAndPort) {
  EXPECT_EQ(make_client_name("", "ipv4:10.0.0.1:5123").host, "10.0.0.1");
  EXPECT_EQ(make_client_name("", "ipv6:%5B::1%5D:5123").host, "::1");
}

}  // namespace
}  // namespace tideline
