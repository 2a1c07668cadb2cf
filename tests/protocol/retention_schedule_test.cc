#include "protocol/retention/retention_schedule.h"

#include <gtest/gtest.h>

#include "protocol/records/epoch_builder.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSecond = 1'000'000;
constexpr uint64_t kStart = 1'800'000'000 * kSecond;

RetentionRecord start_policy(RetentionPolicy policy, uint64_t time_of_day = kStart) {
  policy.version = 1;
  policy.start_clock = kStart;
  RetentionRecord record;
  EXPECT_TRUE(adopt_settings({policy}, time_of_day, record));
  advance_horizons(time_of_day, 0s, record);
  return record;
}

TEST(RetentionScheduleTest, NewPolicyTrustsNeitherClockAlone) {
  for (const auto& [time_of_day, expected_clock] :
       {std::pair{kStart + 999 * kSecond, kStart}, {kStart - 999 * kSecond, kStart - 999 * kSecond}}) {
    EXPECT_EQ(start_policy({.request_id_duration_us = 60 * kSecond}, time_of_day).horizons.request_ids.clock,
              expected_clock - 60 * kSecond);
  }
}

TEST(RetentionScheduleTest, HorizonAdvancesAtMostTwiceAsFastAsTimeAndNeverFalls) {
  RetentionRecord record = start_policy({.request_id_duration_us = 60 * kSecond});
  advance_horizons(kStart + 86'400 * kSecond, 5s, record);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 50 * kSecond);
  advance_horizons(kStart, 5s, record);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 50 * kSecond);
  ASSERT_TRUE(adopt_settings({{2, kStart, 600 * kSecond}}, kStart, record));
  advance_horizons(kStart + 11 * kSecond, 5s, record);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 50 * kSecond);
}

TEST(RetentionScheduleTest, HorizonCatchesUpWithAnotherShardButDoesNotPassIt) {
  RetentionRecord record = start_policy({.request_id_duration_us = 60 * kSecond});
  advance_horizons(kStart + 9000 * kSecond, 1s, record, kStart + 3600 * kSecond);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart + 3540 * kSecond);
  advance_horizons(kStart + 4000 * kSecond, 1s, record, kStart + 9000 * kSecond);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart + 3940 * kSecond);
}

TEST(RetentionScheduleTest, OutageDelaysNoErasureAndClockJumpExpiresOnlyTheResultsBeforeIt) {
  RetentionRecord record = start_policy({.request_id_duration_us = 60 * kSecond});
  const uint64_t erasure_clock = kStart + 3600 * kSecond;
  adopt_settings({.erasure_clock = erasure_clock}, erasure_clock, record);
  advance_horizons(erasure_clock + 60 * kSecond, 0s, record);
  EXPECT_EQ(find_due_purge(record), std::nullopt);
  advance_horizons(erasure_clock + 86'400 * kSecond, 0s, record);
  EXPECT_EQ(find_due_purge(record), erasure_clock);
  EXPECT_EQ(record.horizons.results.clock, erasure_clock + 1);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 60 * kSecond);
}

TEST(RetentionScheduleTest, RetentionInEffectSurvivesAPlainPrefixThatIsMergedOverIt) {
  RetentionRecord record = start_policy({.history = {{"log/", 60 * kSecond}}});
  record.horizons.history_scope.add_plain_prefix("");
  adopt_settings({{.version = 2, .history = {{"log/a/", 9 * kSecond}, {"due/", 9 * kSecond}}}}, kStart,
                 record);
  advance_horizons(kStart, 0s, record);
  EXPECT_EQ(record.horizons.find_history_horizon("log/a/").clock, kStart - 9 * kSecond);
  EXPECT_EQ(record.horizons.find_history_horizon("due/").clock, 0);
}

TEST(RetentionScheduleTest, RevokedPrefixKeepsItsHorizonAndAnOlderPolicyIsIgnored) {
  RetentionRecord record = start_policy({.history = {{"log/", 60 * kSecond}}});
  const RetentionSettings first_settings = record.settings;
  ASSERT_TRUE(adopt_settings({{.version = 2}}, kStart, record));
  EXPECT_FALSE(adopt_settings(first_settings, kStart, record));
  advance_horizons(kStart + 10 * kSecond, 10s, record);
  EXPECT_EQ(record.horizons.find_history_horizon("log/").clock, kStart - 60 * kSecond);
  EXPECT_EQ(get_advance_interval(record.settings.policy), std::nullopt);
}

TEST(RetentionScheduleTest, ContinualErasuresGetOnePurgeInEachRetentionOfResults) {
  RetentionRecord record = start_policy({.request_id_duration_us = 60 * kSecond});
  int purge_count = 0;
  for (uint64_t now = kStart; now < kStart + 600 * kSecond; now += kSecond) {
    adopt_settings({.erasure_clock = now}, now, record);
    advance_horizons(now, 1s, record);
    if (find_due_purge(record)) {
      start_purge(now, record);
      ++purge_count;
    }
    ASSERT_LE(now - std::max(kStart, record.horizons.purge.get_erasure_clock()), 122 * kSecond);
  }
  EXPECT_EQ(purge_count, 9);
}

TEST(RetentionScheduleTest, ManualPurgeDoesNotCompleteAnErasureWhoseResultsRemain) {
  RetentionRecord record = start_policy({.result_duration_us = 60 * kSecond});
  adopt_settings({.purge_clock = kStart + 1, .erasure_clock = kStart}, kStart, record);
  start_purge(find_due_purge(record).value_or(0), record);
  EXPECT_EQ(find_due_purge(record), std::nullopt);
  advance_horizons(kStart + 61 * kSecond, 61s, record);
  EXPECT_EQ(find_due_purge(record), kStart);
}

TEST(RetentionScheduleTest, CheckpointAfterDiscardedTemplatesHasNoValueOfEarlierRecords) {
  const std::string secret = "a value that every record repeats";
  EffectWriter effects;
  effects.append_effect({EffectKind::kPut, "ann", "name", Value::make_bytes(secret)});
  EpochBuilder builder({0, 1, 1}, {});
  LogState state;
  const auto apply_epoch = [&] {
    ASSERT_TRUE(state.apply_epoch(
        builder.seal_epoch(0), [](const RowKey&, const Value&, const RowVersion&) {}, [] {}));
  };
  for (int count = 0; count < 10; ++count) {
    builder.append_record(ResolvedWritesRecord{
        {.outcome = Outcome::kCommitted, .stamp = builder.create_stamp(kStart)}, effects.get_list()});
  }
  apply_epoch();
  ASSERT_NE(std::string(state.encode_state()).find(secret), std::string::npos);
  builder.discard_templates();
  builder.append_record(RetentionRecord{.horizons = {.clock = kStart, .request_ids = {7}}});
  apply_epoch();
  const std::string checkpoint(state.encode_state());
  EXPECT_EQ(checkpoint.find(secret), std::string::npos);
  LogState decoded_state;
  ASSERT_TRUE(decoded_state.decode_state(checkpoint));
  EXPECT_EQ(decoded_state.get_retention().horizons, state.get_retention().horizons);
}

}  // namespace
}  // namespace tideline
