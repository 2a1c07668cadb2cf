#include "protocol/retention/retention_schedule.h"

#include <gtest/gtest.h>

#include "protocol/records/epoch_builder.h"
#include "protocol/request_id/id_partition_fill.h"
#include "protocol/retention/clock_samples.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSecond = 1'000'000;
constexpr uint64_t kStart = 1'800'000'000 * kSecond;

constexpr uint64_t kYear = kSecond * 365 * 86'400;

// The shard's clock is the time of day, unless it is given.
void advance_record(uint64_t time_of_day, Duration elapsed_time, RetentionRecord& record,
                    uint64_t peer_trusted_clock = 0, uint64_t shard_clock = 0) {
  advance_trusted_clock(time_of_day, elapsed_time, record, peer_trusted_clock);
  SampleTimer().age_samples(elapsed_time, time_of_day, record);
  advance_horizons(time_of_day, elapsed_time, std::max(shard_clock, time_of_day), record);
}

void start_purge(uint64_t resolved_clock, RetentionRecord& record) {
  start_purge(PurgeScope{resolved_clock, record.horizons.results.clock}, record);
}

RetentionRecord start_policy(RetentionPolicy policy, uint64_t time_of_day = kStart) {
  policy.version = 1;
  policy.start_clock = kStart;
  RetentionRecord record;
  EXPECT_TRUE(adopt_settings({policy}, record));
  advance_record(time_of_day, 0s, record);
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
  advance_record(kStart + 86'400 * kSecond, 5s, record);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 50 * kSecond);
  advance_record(kStart, 5s, record);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 50 * kSecond);
  ASSERT_TRUE(adopt_settings({{2, kStart, 600 * kSecond}}, record));
  advance_record(kStart + 11 * kSecond, 5s, record);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 50 * kSecond);
}

TEST(RetentionScheduleTest, HorizonCatchesUpWithAnotherShardButDoesNotPassIt) {
  RetentionRecord record = start_policy({.request_id_duration_us = 60 * kSecond});
  advance_record(kStart + 9000 * kSecond, 1s, record, kStart + 3600 * kSecond);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart + 3540 * kSecond);
  advance_record(kStart + 4000 * kSecond, 1s, record, kStart + 9000 * kSecond);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart + 3940 * kSecond);
}

TEST(RetentionScheduleTest, OutageDelaysNoErasureAndClockJumpExpiresOnlyTheResultsBeforeIt) {
  RetentionRecord record = start_policy({.request_id_duration_us = 60 * kSecond});
  const uint64_t erasure_clock = kStart + 3600 * kSecond;
  adopt_settings({.erasure_clock = erasure_clock}, record);
  advance_record(erasure_clock + 60 * kSecond, 0s, record);
  EXPECT_EQ(find_due_purge(record), std::nullopt);
  advance_record(erasure_clock + 86'400 * kSecond, 0s, record);
  EXPECT_EQ(find_due_purge(record), erasure_clock);
  EXPECT_EQ(record.horizons.results.clock, erasure_clock + 1);
  EXPECT_EQ(record.horizons.request_ids.clock, kStart - 60 * kSecond);
}

TEST(RetentionScheduleTest, RetentionInEffectSurvivesAPlainPrefixThatIsMergedOverIt) {
  RetentionRecord record = start_policy({.history = {{"log/", 60 * kSecond}}});
  record.horizons.history_scope.add_plain_prefix("");
  adopt_settings({{.version = 2, .history = {{"log/a/", 9 * kSecond}, {"due/", 9 * kSecond}}}}, record);
  advance_record(kStart, 0s, record);
  EXPECT_EQ(record.horizons.find_history_horizon("log/a/").clock, kStart - 9 * kSecond);
  EXPECT_EQ(record.horizons.find_history_horizon("due/").clock, 0);
}

TEST(RetentionScheduleTest, RevokedPrefixKeepsItsHorizonAndAnOlderPolicyIsIgnored) {
  RetentionRecord record = start_policy({.history = {{"log/", 60 * kSecond}}});
  const RetentionSettings first_settings = record.settings;
  ASSERT_TRUE(adopt_settings({{.version = 2}}, record));
  EXPECT_FALSE(adopt_settings(first_settings, record));
  advance_record(kStart + 10 * kSecond, 10s, record);
  EXPECT_EQ(record.horizons.find_history_horizon("log/").clock, kStart - 60 * kSecond);
  EXPECT_EQ(get_advance_interval(record), std::nullopt);
}

TEST(RetentionScheduleTest, ContinualErasuresGetOnePurgeInEachRetentionOfResults) {
  RetentionRecord record = start_policy({.request_id_duration_us = 60 * kSecond});
  int purge_count = 0;
  for (uint64_t now = kStart; now < kStart + 600 * kSecond; now += kSecond) {
    adopt_settings({.erasure_clock = now}, record);
    advance_record(now, 1s, record);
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
  adopt_settings({.purge_clock = kStart + 1, .erasure_clock = kStart}, record);
  start_purge(find_due_purge(record).value_or(0), record);
  EXPECT_EQ(find_due_purge(record), std::nullopt);
  advance_record(kStart + 61 * kSecond, 61s, record);
  EXPECT_EQ(find_due_purge(record), kStart);
}

TEST(RetentionScheduleTest, ErasureDuringAClockJumpExpiresNoResultAtOnce) {
  RetentionRecord record = start_policy({.result_duration_us = 60 * kSecond});
  adopt_settings({.erasure_clock = kStart + kYear}, record);
  advance_record(kStart + kYear + kSecond, 1s, record);
  EXPECT_EQ(record.horizons.results.clock, kStart - 58 * kSecond);
  advance_record(kStart + kYear + 61 * kSecond, 60s, record);
  EXPECT_EQ(find_due_purge(record), kStart + kYear);
}

TEST(RetentionScheduleTest, EachErasureKeepsTheRetentionOfItsOwnPolicy) {
  RetentionRecord record = start_policy({.result_duration_us = 10 * kSecond});
  adopt_settings({.erasure_clock = kStart}, record);
  adopt_settings({{.version = 2, .result_duration_us = 100 * kSecond}}, record);
  adopt_settings({.erasure_clock = kStart + 5 * kSecond}, record);
  adopt_settings({{.version = 3}}, record);
  // This shard has missed all of those changes.
  RetentionRecord other_record = start_policy({});
  adopt_settings(record.settings, other_record, record.erasure_limits);
  for (RetentionRecord* current : {&record, &other_record}) {
    advance_record(kStart + 11 * kSecond, 11s, *current);
    EXPECT_EQ(current->horizons.results.clock, kStart + 1);
    advance_record(kStart + 104 * kSecond, 93s, *current);
    EXPECT_EQ(current->horizons.results.clock, kStart + 4 * kSecond);
    advance_record(kStart + 200 * kSecond, 96s, *current);
    EXPECT_EQ(current->horizons.results.clock, kStart + 5 * kSecond + 1);
    EXPECT_EQ(get_advance_interval(*current), std::nullopt);
  }
}

TEST(RetentionScheduleTest, StampsFromTheFutureExpireByElapsedTimeWithFewSamples) {
  constexpr uint64_t kDurationUs = 100'000 * kSecond;
  RetentionRecord record = start_policy({.history = {{"log/", kDurationUs}}});
  // The shard's clock ticks once in each step.
  for (uint64_t step = 0; step < 40'000; ++step) {
    advance_record(kStart + step * 10 * kSecond, 10s, record, 0, kStart + kYear + step);
    ASSERT_LT(record.clock_samples.size(), 100);
    const Horizon horizon = record.horizons.find_history_horizon("log/");
    ASSERT_FALSE(horizon.has_expired(kStart + kYear + step - 9'999)) << step;
    ASSERT_TRUE(step < 12'600 || horizon.has_expired(kStart + kYear + step - 12'600)) << step;
  }
}

TEST(RetentionScheduleTest, NeitherAFastMonotonicClockNorAJumpAgesASample) {
  SampleTimer timer;
  RetentionRecord record{.clock_samples = {{}}};
  timer.age_samples(0s, kStart, record);
  timer.age_samples(5s, kStart + kSecond, record);
  timer.age_samples(1s, kStart + kYear, record);
  timer.age_samples(1s, kStart + 3 * kSecond, record);
  timer.age_samples(1s, kStart + 4 * kSecond, record);
  EXPECT_EQ(record.clock_samples[0].age_us, 3 * kSecond);
}

TEST(RetentionScheduleTest, ClocksThatFallBackExpireNothingEarly) {
  RetentionRecord record = start_policy({.history = {{"log/", 60 * kSecond}}});
  for (int step = 0; step < 30; ++step) advance_record(kStart - kYear, 1s, record, 0, kStart + step);
  advance_record(kStart + 30 * kSecond, 0s, record);
  EXPECT_LE(record.horizons.find_history_horizon("log/").clock, kStart - 30 * kSecond);
}

TEST(RetentionScheduleTest, MergedLateStampSamplesKeepEveryStampForItsRetention) {
  constexpr uint64_t kDurationUs = 1000 * kSecond;
  std::vector<ClockSample> samples;
  // Every 10 s, the clocks jump ahead by 50 s.
  for (uint64_t step = 0; step < 40; ++step) {
    for (ClockSample& sample : samples) sample.age_us += 10 * kSecond;
    EXPECT_TRUE(add_late_stamp_sample(kStart + step * 60 * kSecond, samples));
    EXPECT_FALSE(add_late_stamp_sample(kStart + step * 60 * kSecond + 1, samples));
    EXPECT_EQ(find_max_stamp_horizon(samples, kDurationUs), kStart + step * 10 * kSecond - kDurationUs);
  }
  EXPECT_EQ(samples.size(), 32);
  for (ClockSample& sample : samples) sample.age_us += kDurationUs;
  EXPECT_EQ(find_max_stamp_horizon(samples, kDurationUs), UINT64_MAX);
}

TEST(RetentionScheduleTest, DelayOfRepeatedOutagesDoesNotAccumulate) {
  constexpr uint64_t kDurationUs = 1000 * kSecond;
  std::vector<ClockSample> samples;
  uint64_t clock = kStart;
  // Each retention has 100 outages of 5 s.
  for (int step = 0; step < 10'000; ++step) {
    add_late_stamp_sample(clock, samples);
    for (ClockSample& sample : samples) sample.age_us += 10 * kSecond;
    clock += 15 * kSecond;
    ASSERT_GE(find_max_stamp_horizon(samples, kDurationUs), clock - kDurationUs - 2 * 500 * kSecond) << step;
  }
  EXPECT_LE(find_max_stamp_horizon(samples, kDurationUs), clock - kDurationUs - 495 * kSecond);
}

TEST(RetentionScheduleTest, PurgeClockFromTheFutureDelaysNoErasure) {
  RetentionRecord record = start_policy({.result_duration_us = 60 * kSecond});
  adopt_settings({.purge_clock = UINT64_MAX, .erasure_clock = kStart}, record);
  advance_record(kStart + 61 * kSecond, 61s, record);
  EXPECT_EQ(find_due_purge(record), kStart);
}

TEST(RetentionScheduleTest, PurgeLeavesNoNameOfAPlainItemAndStillProtectsIt) {
  RetentionRecord record;
  const std::string item = "payee/ann@example.com/" + std::string(kStampSuffixBytes, '\0');
  record.horizons.history_scope.add_plain_item(item);
  ASSERT_NE(encode(record).find("ann@"), std::string::npos);
  start_purge(kStart, record);
  EXPECT_EQ(record.horizons.history_scope.plain_prefixes, std::vector<std::string>{"paye"});
  EXPECT_NE(record.horizons.history_scope.find_conflict({"payee/", kSecond}), nullptr);
}

TEST(RetentionScheduleTest, PurgeKeepsAtMostFourBytesOfAPlainPrefixAndNoneAfterANonLetter) {
  RetentionRecord record;
  HistoryScope& scope = record.horizons.history_scope;
  for (const char* prefix : {"", "4111/", "holds/", "p/ann/"})
    scope.add_plain_item(prefix + std::string(kStampSuffixBytes, '\0'));
  start_purge(kStart, record);
  EXPECT_EQ(scope.plain_prefixes, (std::vector<std::string>{std::string(1, '\0'), "4", "hold", "p/"}));
  EXPECT_EQ(scope.find_conflict({"history/", kSecond}), nullptr);
  std::string history_item = "history/";
  append_stamp_suffix(history_item, {.clock = kStart}, 0);
  EXPECT_TRUE(scope.is_history(history_item));
}

// No plain item has the history prefix. A fix replaces EXPECT_NE with EXPECT_EQ.
TEST(RetentionScheduleTest, ExpectedFailureIfAPurgedPlainPrefixSharesFourBytesWithHistory) {
  RetentionRecord record;
  record.horizons.history_scope.add_plain_item("transfers/" + std::string(kStampSuffixBytes, '\0'));
  start_purge(kStart, record);
  EXPECT_NE(record.horizons.history_scope.find_conflict({"transactions/", kSecond}), nullptr);
}

TEST(RetentionScheduleTest, FillOmitsResultsThatItsOwnShardHasExpired) {
  const Verdict answer{.outcome = Outcome::kCommitted, .stamp = {.clock = kStart}, .results = "erased value"};
  for (const uint64_t horizon_clock : {kStart, kStart + 1}) {
    const std::string row = encode_fill_row({}, answer, 0, {.horizons = {.results = {horizon_clock}}});
    EXPECT_EQ(row.find("erased value") == std::string::npos, horizon_clock > kStart);
  }
}

TEST(RetentionScheduleTest, RecordWithoutLimitsOrSamplesHasTheEncodingOfVersion5) {
  RetentionRecord record = start_policy({.result_duration_us = 60 * kSecond});
  record.untimed_write_clock = kStart;
  EXPECT_EQ(encode(record), encode(record.settings, record.trusted_clock, record.awaited_erasure_clock,
                                   record.horizons, record.untimed_write_clock));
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
