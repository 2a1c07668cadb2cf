#include "archive/restore/replay.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/archive_error.h"
#include "archive/log/archive_source.h"
#include "archive/maintenance/verify.h"
#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A log of one shard with adds to one balance. Its first epoch has the clock 10.
class ReplayTest : public testing::Test {
 protected:
  static LogCursor make_start(TermId term_id = 7) { return LogCursor::start_new_log(term_id, 10); }

  void add_record(const auto& record) { append_delimited(records_, record.kKind, record); }

  void open_delta(uint64_t clock, int64_t amount) {
    EffectWriter effects;
    effects.append_effect({.kind = EffectKind::kAdd, .partition = "a", .item = "balance", .amount = amount});
    add_record(WritesRecord{.verdict = {.outcome = Outcome::kCommitted, .stamp = {clock, 0, 1}},
                            .effects = effects.get_list()});
  }

  void seal_epoch(uint64_t clock) {
    add_record(ClockRecord{clock});
    const std::string payload = encode(EpochHeader{.previous_term = 1}) + std::exchange(records_, {});
    epochs_.push_back({epochs_.size() + 2, 1, std::make_shared<const std::string>(payload)});
  }

  void write_log(EpochIndex first_index, EpochIndex last_index, TermId term_id = 7) {
    LogCursor cursor = make_start(term_id);
    LogObject log;
    for (const Epoch& epoch : std::span(epochs_).first(last_index - 1)) {
      if (epoch.index == first_index) log.metadata = cursor.encode_metadata();
      if (epoch.index >= first_index) log.epochs.push_back(epoch);
      cursor.apply_epoch(epoch);
    }
    log.name = {0, first_index, last_index, cursor.compute_resolved_clock()};
    archive.write_log(log);
  }

  void write_empty_base(EpochIndex index) {
    LogCursor cursor = make_start();
    for (const Epoch& epoch : std::span(epochs_).first(index - 1)) cursor.apply_epoch(epoch);
    archive.write_base({{0, index, cursor.get_logged_clock()},
                        "node",
                        {.index = index, .metadata = cursor.encode_metadata()}});
  }

  int64_t restore_balance(uint64_t clock) {
    const std::vector<LogName> logs = archive.list_logs(0);
    ArchiveSource source(archive, logs);
    LogCursor cursor = make_start();
    int64_t balance = 0;
    replay_to_clock(
        cursor, source, clock, horizons, [&](const RowKey&, const Value& value) { balance = value.integer; },
        [](size_t) {});
    return balance;
  }

  std::vector<std::string> list_problems() {
    return verify_archive(archive, Catalog::from_archive(archive), directory.get_path()).problems;
  }

  // As of the last restore.
  Horizons horizons;
  TemporaryDirectory directory;
  Archive archive{{directory.get_path()}, "cluster", {.shards = {{}}}};

 private:
  std::string records_;
  std::vector<Epoch> epochs_;
};

TEST_F(ReplayTest, ContinuesPastTheLoggedClockUntilItIsResolved) {
  open_delta(20, 5);
  seal_epoch(30);
  add_record(ResolveRecord{1, {5}});
  seal_epoch(40);
  write_log(2, 2);
  EXPECT_THROW(restore_balance(20), std::runtime_error);
  write_log(3, 3);
  EXPECT_EQ(restore_balance(19), 0);
  EXPECT_EQ(restore_balance(20), 5);
}

TEST_F(ReplayTest, SubtractsLaterDeltasThatResolvedEarlier) {
  open_delta(20, 1);
  open_delta(21, -20);
  open_delta(22, 300);
  add_record(ResolveRecord{3, {300}});
  add_record(ResolveRecord{2, {280}});
  add_record(ResolveRecord{1, {281}});
  seal_epoch(30);
  write_log(2, 2);
  EXPECT_EQ(restore_balance(20), 1);
  EXPECT_EQ(restore_balance(21), -19);
  EXPECT_EQ(restore_balance(22), 281);
}

TEST_F(ReplayTest, IgnoresHorizonsThatTookEffectAfterTheClock) {
  add_record(RetentionRecord{.horizons = {.clock = 15, .request_ids = {.clock = 2}}});
  open_delta(20, 5);
  seal_epoch(21);
  add_record(RetentionRecord{.horizons = {.clock = 25, .request_ids = {.clock = 24}}});
  add_record(ResolveRecord{1, {5}});
  seal_epoch(30);
  write_log(2, 3);
  for (const auto& [clock, expected_horizon] : {std::pair(14, 0), {20, 2}, {24, 2}, {25, 24}}) {
    restore_balance(clock);
    EXPECT_EQ(horizons.request_ids.clock, expected_horizon) << "clock " << clock;
  }
}

TEST_F(ReplayTest, OmitsWritesThatWereRolledBack) {
  open_delta(20, 5);
  seal_epoch(30);
  add_record(CloseRecord{1});
  seal_epoch(40);
  write_log(2, 3);
  EXPECT_EQ(restore_balance(30), 0);
}

TEST_F(ReplayTest, ReadsOverlappingObjectsButNoGapOrOtherHistory) {
  for (int64_t number = 1; number <= 6; ++number) {
    open_delta(10 + number, 1);
    add_record(ResolveRecord{static_cast<RecordId>(number), {number}});
    seal_epoch(10 + number);
  }
  write_empty_base(1);
  write_log(2, 3);
  write_log(5, 6);
  EXPECT_THROW(restore_balance(15), LogGapError);
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("lacks the epochs 4 to 4"), HasSubstr("is missing")));
  write_log(3, 5);
  EXPECT_EQ(restore_balance(15), 5);
  EXPECT_THAT(list_problems(), IsEmpty());
  write_log(7, 7, /*term_id=*/8);
  EXPECT_THROW(restore_balance(16), DamagedObjectError);
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("another history")));
}

TEST_F(ReplayTest, DeepVerificationFindsABaseThatLacksARow) {
  open_delta(20, 5);
  add_record(ResolveRecord{1, {5}});
  seal_epoch(30);
  write_log(2, 2);
  write_empty_base(1);
  write_empty_base(2);
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("differ from")));
}

}  // namespace
}  // namespace tideline::archive
