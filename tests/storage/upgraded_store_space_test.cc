// The disk space of stores of format version 2, whose runs are mixed and have no sample.
#include <fmt/format.h>

#include <thread>

#include "model/answer.h"
#include "storage/store/compaction_space.h"
#include "storage/store/version_set.h"
#include "storage/table/table_writer.h"
#include "storage/test_node.h"
#include "storage/version_three_table.h"

namespace tideline {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kRowCount = 200;
constexpr uint64_t kValueBytes = 10'000;
constexpr uint64_t kRunBytes = kRowCount * kValueBytes;

// Items ascend with `index`.
std::string make_item(Family family, uint64_t index) {
  std::string item = fmt::format("{:04}/", index);
  if (family == kStampedFamily) append_stamp_suffix(item, {1'800'000'000'000'000 + index, 63, 7}, 1);
  return item;
}

// The parameter is the family of the large rows of the mixed run, whose last row has the other family.
class UpgradedStoreSpaceTest : public ::testing::TestWithParam<Family> {
 protected:
  std::string make_large_item(uint64_t index) const {
    return make_item(has_alternating_families_ && index % 2 == 1 ? other_family_ : GetParam(), index);
  }

  void write_mixed_run() {
    node_.reopen();
    node_.save_checkpoint(checkpoint_index_);
    node_.close();
    RunWriter writer(context_, node_.get_store_directory(), {kItemFamily});
    const auto add_row = [&](const std::string& item, std::string_view bytes) {
      writer.add_row(KeyEncoder().encode_key(make_key("p", item)), encode(Value::make_bytes(bytes)));
    };
    for (uint64_t index = 0; index < kRowCount; ++index)
      add_row(make_large_item(index), make_random_bytes(kValueBytes, index));
    add_row(make_item(other_family_, kRowCount), "other");
    std::vector<std::vector<TableInfo>> runs = {writer.finish_run()};
    for (TableInfo& table : runs[0])
      rewrite_table_as_version_three(node_.file_system, node_.get_store_directory(), table);
    mixed_path_ = get_table_path(node_.get_store_directory(), runs[0][0].file_id);
    node_.write_manifest(encode(checkpoint_index_, EpochIndex{0}, std::string(), runs, decltype(runs)()));
  }

  // Without maintenance, the store never counts as idle, and neither rewrites nor samples a run.
  void restart_node(bool has_maintenance) {
    node_.config.options.snapshot_timeout = std::chrono::milliseconds(has_maintenance ? 40 : 3'600'000);
    node_.reopen();
  }
  void poll_until(const std::function<bool()>& condition) {
    wait_until([&] {
      node_.poll_store();
      return condition();
    });
  }
  void wait_for_sample(Family family, bool is_mixed) {
    poll_until([&] {
      const Manifest manifest = node_.read_manifest();
      return manifest.runs[family].back().front().is_mixed == is_mixed &&
             manifest.samples[family].back().row_count > 0;
    });
  }
  // The rewrite does not fit afterwards either.
  void sample_mixed_run() {
    node_.file_system.available_bytes = kRunBytes / 5;
    restart_node(/*has_maintenance=*/true);
    for (const Family family : {kItemFamily, kStampedFamily}) wait_for_sample(family, /*is_mixed=*/true);
  }
  void delete_rows() {
    for (uint64_t index = 0; index < kRowCount; ++index)
      node_.get_store().write_row(make_key("p", make_large_item(index)), Value{});
    node_.save_checkpoint(++checkpoint_index_);
  }
  void expect_table_bytes_below(uint64_t max_bytes) {
    poll_until([&] {
      return !path_exists(mixed_path_) &&
             node_.get_statistic("store_table_bytes") < static_cast<double>(max_bytes);
    });
    EXPECT_EQ(node_.read_row(make_key("p", make_large_item(0))), encode(Value{}));
    EXPECT_EQ(node_.read_row(make_key("p", make_item(other_family_, kRowCount))),
              encode(Value::make_bytes("other")));
  }

  const Family other_family_ = GetParam() == kItemFamily ? kStampedFamily : kItemFamily;
  bool has_alternating_families_ = false;
  TestNode node_;
  StopSignal stop_signal_{[](const StorageError& error) { ADD_FAILURE() << error.what(); }};
  StoreContext context_{node_.file_system, stop_signal_, MemoryBudget(64 * kMebibyte)};
  EpochIndex checkpoint_index_ = 1;
  Path mixed_path_;
};

TEST_P(UpgradedStoreSpaceTest, TheSizeOfAStoreCountsAMixedTableOnce) {
  write_mixed_run();
  restart_node(/*has_maintenance=*/false);
  EXPECT_EQ(node_.storage->get_largest_store_bytes(), get_file_size(mixed_path_));
}

TEST_P(UpgradedStoreSpaceTest, ABusyStoreFreesRowsThatAreDeletedAfterTheRewrite) {
  write_mixed_run();
  restart_node(/*has_maintenance=*/true);
  wait_for_sample(GetParam(), /*is_mixed=*/false);
  EXPECT_EQ(node_.get_statistic("store_compactions_total"), 0);
  restart_node(/*has_maintenance=*/false);
  node_.storage->set_disk_space_low(true);
  delete_rows();
  expect_table_bytes_below(kRunBytes / 10);
}

TEST_P(UpgradedStoreSpaceTest, ABusyStoreFreesAMixedRunThatExceedsTheFreeSpace) {
  write_mixed_run();
  sample_mixed_run();
  restart_node(/*has_maintenance=*/false);
  node_.storage->set_disk_space_low(true);
  delete_rows();
  expect_table_bytes_below(kRunBytes / 10);
}

TEST_P(UpgradedStoreSpaceTest, RowsThatAreDeletedBeforeTheSamplingCountAsGarbage) {
  write_mixed_run();
  node_.file_system.available_bytes = kRunBytes / 2;
  restart_node(/*has_maintenance=*/false);
  delete_rows();
  restart_node(/*has_maintenance=*/true);
  expect_table_bytes_below(kRunBytes / 10);
}

TEST_P(UpgradedStoreSpaceTest, TheDeletedRowsOfBothFamiliesCountAsGarbageOfAMixedRun) {
  has_alternating_families_ = true;
  write_mixed_run();
  sample_mixed_run();
  delete_rows();
  restart_node(/*has_maintenance=*/true);
  expect_table_bytes_below(kRunBytes / 10);
}

// The other family has too many live rows for a compaction of all its runs.
TEST_P(UpgradedStoreSpaceTest, TheSecondFamilyNeedsSpaceOnlyForItsOwnRowsOfAMixedRun) {
  write_mixed_run();
  sample_mixed_run();
  node_.file_system.available_bytes = kRunBytes / 2;
  for (uint64_t index = 0; index < 3 * kRowCount; ++index)
    node_.put_bytes("q", make_item(other_family_, index), make_random_bytes(kValueBytes, index));
  delete_rows();
  expect_table_bytes_below(3 * kRunBytes + kRunBytes / 2);
}

// Two windows are due: all runs, and the mixed run, which the other family has compacted.
TEST_P(UpgradedStoreSpaceTest, EachWindowWhoseOutputDoesNotFitIsAttemptedOnce) {
  write_mixed_run();
  node_.file_system.available_bytes = kRunBytes / 20;
  restart_node(/*has_maintenance=*/false);
  node_.put_bytes("q", make_large_item(0), "newer");
  node_.save_checkpoint(++checkpoint_index_);
  node_.close();
  Manifest manifest = node_.read_manifest();
  ASSERT_EQ(manifest.runs[GetParam()].size(), 2U);
  manifest.runs[other_family_].clear();
  manifest.samples[other_family_].clear();
  // This sample has missed all live rows.
  manifest.samples[GetParam()].back() = {32, {}};
  node_.write_manifest(encode_manifest(manifest));

  context_.file_owner = node_.read_owner();
  context_.disk_reserve_bytes = 512 * kMebibyte;
  context_.is_disk_space_low = true;
  std::atomic<int> publication_count = 0;
  VersionSet versions(context_, node_.get_store_directory(), /*jitter=*/0,
                      [&](const Version&) { ++publication_count; });
  // refresh_version publishes one Version, and so does each attempt.
  const auto run_compaction_attempts = [&] {
    versions.refresh_version();
    wait_until([&] { return context_.counters.unfinished_table_job_count == 0; });
    return publication_count.exchange(0) - 1;
  };
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_EQ(run_compaction_attempts(), 2);
  // Each OutputBound::expiry has passed after ten times the duration of the attempts.
  std::this_thread::sleep_for(10 * (std::chrono::steady_clock::now() - start_time));
  EXPECT_EQ(run_compaction_attempts(), 0);
  node_.file_system.available_bytes = 10 * kRunBytes;
  EXPECT_EQ(run_compaction_attempts(), 1);
  EXPECT_EQ(versions.get_version()->runs[GetParam()].size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Families, UpgradedStoreSpaceTest, ::testing::Values(kItemFamily, kStampedFamily),
                         [](const auto& info) { return info.param == kItemFamily ? "Items" : "Stamped"; });

TEST(CompactionMarginTest, TheMarginGrowsWithAnOutputThatExceedsItsEstimate) {
  TestNode node;
  StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
  StoreContext context(node.file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
  context.disk_reserve_bytes = 512 * kMebibyte;
  CompactionSpace space(context, node.config.location.directory);
  ASSERT_EQ(space.try_reserve_output(0), SpaceLedger::Result::kGranted);
  node.file_system.available_bytes = 11 * kMebibyte;
  EXPECT_TRUE(space.renew_reservation(40 * kMebibyte));
  node.file_system.available_bytes = 10 * kMebibyte;
  EXPECT_FALSE(space.renew_reservation(41 * kMebibyte));
}

}  // namespace
}  // namespace tideline
