#include "storage/scrubber.h"

#include <thread>

#include "storage/test_node.h"

namespace tideline {
namespace {

class ScrubberTest : public ::testing::Test {
 protected:
  ScrubberTest() {
    node_.config.options.scrub_interval = std::chrono::milliseconds(1);
    node_.config.options.scrub_bytes_per_second = size_t{1} << 30;
    node_.reopen();
  }

  void write_epoch_and_row(EpochIndex index) {
    node_.append_epoch(0, index, 1, make_random_bytes(50'000, index));
    node_.sync_log();
    node_.put_bytes("p", "item", make_random_bytes(50'000, index));
    node_.save_checkpoint(index);
  }

  void wait_for_complete_pass() {
    const double pass_count = node_.get_statistic("storage_scrub_passes_total");
    wait_until([&] { return node_.get_statistic("storage_scrub_passes_total") >= pass_count + 2; });
  }

  TestNode node_;
};

// TestNode fails the test if the storage reports a failure.
TEST_F(ScrubberTest, AcceptsFilesThatAreCompactedAndRecycledMeanwhile) {
  for (EpochIndex index = 1; index <= 150; ++index) write_epoch_and_row(index);
  wait_until([&] { return node_.get_statistic("store_compactions_total") > 0; });
  wait_for_complete_pass();
  EXPECT_GT(node_.get_statistic("storage_scrub_bytes_total"), 50'000);
}

TEST_F(ScrubberTest, KeepsToItsRateAndStopsDuringAPass) {
  constexpr size_t kFileBytes = size_t{4} << 20;
  node_.put_bytes("p", "item", make_random_bytes(kFileBytes, 1));
  node_.save_checkpoint(1);
  node_.config.options.scrub_bytes_per_second = 1;
  node_.reopen();
  wait_until([&] { return node_.get_statistic("storage_scrub_bytes_total") >= 256 << 10; });
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_LT(node_.get_statistic("storage_scrub_bytes_total"), kFileBytes / 8);
  node_.close();
}

TEST(ScrubResumeTest, ARestartContinuesAnUnfinishedPass) {
  TestNode node;
  std::vector<ShardId> shards;
  // Returns the progress after the first read of `last_shard`, where it stops.
  const auto run_until_shard = [&](ShardId last_shard, uint64_t pass_count) {
    StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
    std::atomic<const Scrubber*> running_scrubber = nullptr;
    std::atomic<double> progress = -1;
    const auto verify_store = [&](ShardId shard, Scrubber::ReadHandler on_read) {
      shards.push_back(shard);
      on_read(500);
      wait_until([&] { return running_scrubber != nullptr; });
      if (shard != last_shard || running_scrubber.load()->get_pass_count() < pass_count) return on_read(500);
      stop_signal.request_stop();
      progress = running_scrubber.load()->get_progress();
    };
    const Scrubber scrubber(
        {.verify_node_files = [](Scrubber::ReadHandler /*on_read*/) {},
         .verify_store = verify_store,
         .get_store_sizes =
             [] {
               return std::map<ShardId, uint64_t>{{1, 1000}, {4, 1000}, {6, 1000}, {9, 1000}};
             },
         .min_bytes_per_second = size_t{1} << 30,
         .position_path = node.config.location.directory / "scrub",
         .bytes_per_save = 1000},
        node.file_system, stop_signal);
    running_scrubber = &scrubber;
    wait_until([&] { return progress >= 0; });
    return progress.load();
  };
  EXPECT_NEAR(run_until_shard(6, 0), 0.625, 0.001);
  EXPECT_NEAR(run_until_shard(4, 1), 0.375, 0.001);
  flip_byte(node.config.location.directory / "scrub", 2);
  run_until_shard(1, 0);
  EXPECT_THAT(shards, ::testing::ElementsAre(1, 4, 6, 6, 9, 1, 4, 1));
}

struct UnreadDamage {
  const char* name;
  std::function<Path(const TestNode&)> find_file;
  uint64_t offset;
  bool needs_rebuild = true;
};

class UnreadDamageTest : public ScrubberTest, public ::testing::WithParamInterface<UnreadDamage> {};

TEST_P(UnreadDamageTest, StopsTheNodeWhichThenRepairsIt) {
  write_epoch_and_row(1);
  wait_for_complete_pass();
  const Path path = GetParam().find_file(node_);
  flip_byte(path, GetParam().offset);
  const absl::Status failure = node_.wait_for_failure();
  EXPECT_EQ(failure.code(), absl::StatusCode::kDataLoss);
  EXPECT_THAT(failure.ToString(), ::testing::HasSubstr(path.string()));
  node_.reopen();
  EXPECT_EQ(node_.is_rebuilt(), GetParam().needs_rebuild);
  EXPECT_EQ(node_.storage->get_recovered_record(), TestNode::kInitialRecord);
  wait_for_complete_pass();
}

INSTANTIATE_TEST_SUITE_P(
    ScrubberTest, UnreadDamageTest,
    ::testing::Values(
        UnreadDamage{
            "Table",
            [](const TestNode& node) { return list_files(node.get_store_directory(), ".sst").at(0); },
            40'000},
        UnreadDamage{"Manifest", [](const TestNode& node) { return node.get_store_directory() / "manifest"; },
                     12},
        UnreadDamage{"Log",
                     [](const TestNode& node) { return list_files(node.get_log_directory(), ".log").at(1); },
                     40'000},
        UnreadDamage{"Record", [](const TestNode& node) { return node.config.location.directory / "record"; },
                     12, /*needs_rebuild=*/false}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace tideline
