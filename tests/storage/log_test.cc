#include "storage/test_node.h"

namespace tideline {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

std::vector<std::string> describe_epochs(const std::vector<Epoch>& epochs) {
  std::vector<std::string> descriptions;
  for (const Epoch& epoch : epochs) {
    descriptions.push_back(std::to_string(epoch.index) + "/" + std::to_string(epoch.term) + "/" +
                           epoch.payload->substr(0, epoch.payload->find('.')));
  }
  return descriptions;
}

class LogTest : public ::testing::Test {
 protected:
  LogTest() { node_.reopen(); }

  std::vector<std::string> get_recovered_epochs(ShardId shard = 0) {
    return describe_epochs(node_.replicas[shard].log.epochs);
  }

  // Syncs a frame of three pages.
  void write_large_epoch(EpochIndex index, std::string name) {
    name.resize(2 * kPageBytes + 100, '.');
    node_.append_epoch(0, index, 1, name);
    node_.sync_log();
  }

  // Returns the last segment, and the offset of its last frame that contains `name`.
  std::pair<Path, size_t> find_frame(const std::string& name) {
    const Path path = list_files(node_.get_log_directory(), ".log").back();
    const size_t position = read_file(path).rfind(name + "..");
    EXPECT_NE(position, std::string::npos);
    return {path, position / kPageBytes * kPageBytes};
  }

  // Leaves the disk as after a crash just before the sync of one more epoch.
  std::pair<Path, size_t> crash_during_write(EpochIndex index, const std::string& name) {
    write_large_epoch(index, name);
    node_.close();
    const auto [path, offset] = find_frame(name);
    std::filesystem::resize_file(path, offset + 3 * kPageBytes);
    return {path, offset};
  }

  // Writes `count` epochs of 16 KiB to `shard`. Like a worker, it starts every checkpoint that is due.
  void write_traffic(ShardId shard, int count, bool should_checkpoint = true) {
    for (; count > 0; --count) {
      node_.append_epoch(shard, ++applied_indexes_[shard], 1, std::string(16 << 10, '.'));
      node_.sync_log();
      for (ShardId other = 0; other < TestNode::kShardCount && should_checkpoint; ++other) {
        if (node_.get_store(other).is_checkpoint_due())
          node_.save_checkpoint(applied_indexes_[other], "", other);
      }
    }
  }

  void wait_for_log_size(double max_bytes) {
    wait_until([&] {
      return node_.get_statistic("log_retained_bytes") + node_.get_statistic("log_catch_up_bytes") <=
             max_bytes;
    });
  }

  TestNode node_;
  std::array<EpochIndex, TestNode::kShardCount> applied_indexes_{};
};

TEST_F(LogTest, ReusesItsSegmentsInsteadOfGrowingOnANearlyFullVolume) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  node_.config.options.memory_budget_bytes = 1024 * kMebibyte;
  node_.config.options.log_retention_bytes = 2048 * kMebibyte;
  node_.reopen();
  node_.storage->set_disk_reserve(200 * kMebibyte);
  write_traffic(1, 1);
  // Shard 2 never applies this epoch.
  node_.append_epoch(2, 1, 1, "unapplied");
  write_traffic(0, 256, /*should_checkpoint=*/false);
  node_.file_system.available_bytes = 150 * kMebibyte;
  // 25 MiB of frames, after 5 MiB.
  for (int count = 0; count < 1280; ++count) {
    write_traffic(0, 1, /*should_checkpoint=*/false);
    for (const ShardId shard : {0, 1}) {
      if (node_.get_store(shard).is_checkpoint_due())
        node_.save_checkpoint(applied_indexes_[shard], "", shard);
    }
  }
  node_.close();
  uint64_t file_bytes = 0;
  for (const std::string& name : list_directory(node_.get_log_directory()))
    file_bytes += get_file_size(node_.get_log_directory() / name);
  EXPECT_LT(file_bytes, 15 * kMebibyte);
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(2), ElementsAre("1/1/unapplied"));
  EXPECT_FALSE(node_.is_rebuilt());
  EXPECT_EQ(node_.replicas[0].checkpoint.index + node_.replicas[0].log.epochs.size(), applied_indexes_[0]);
}

TEST_F(LogTest, KeepsEpochsForAFollowerOnlyWhileTheVolumeHasRoom) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  node_.config.options.snapshot_timeout = std::chrono::hours(1);
  node_.reopen();
  node_.storage->set_disk_reserve(200 * kMebibyte);
  node_.file_system.available_bytes = 150 * kMebibyte;
  write_traffic(0, 1);
  ASSERT_EQ(node_.read_log(0, 1).size(), 1U);
  write_traffic(0, 100);
  EXPECT_FALSE(node_.read_log(0, 1, /*max_bytes=*/1).empty());
  node_.file_system.available_bytes = 40 * kMebibyte;
  write_traffic(0, 20);
  EXPECT_NO_THROW(wait_for_log_size(node_.config.options.log_retention_bytes));
}

TEST_F(LogTest, HeldBatchesShareTheNextRequestedSync) {
  const auto far_deadline = std::chrono::steady_clock::now() + std::chrono::hours(1);
  node_.append_epoch(0, 1, 1, "a");
  const LogSequence first_sequence = node_.sync_log();
  node_.storage->request_log_sync(far_deadline);
  for (const EpochIndex index : {2, 3}) {
    node_.append_epoch(0, index, 1, "held");
    node_.get_log().submit_batch();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  EXPECT_EQ(node_.get_log().get_synced_sequence(), first_sequence);
  node_.storage->request_log_sync(far_deadline);
  wait_until([&] { return node_.get_log().get_synced_sequence() > first_sequence; });
  EXPECT_EQ(node_.get_log().get_synced_sequence(), first_sequence + 2);

  // Closing the log writes a held batch.
  node_.append_epoch(0, 4, 1, "last");
  node_.get_log().submit_batch();
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/a", "2/1/held", "3/1/held", "4/1/last"));
}

TEST_F(LogTest, HeldBatchIsSyncedAtTheDeadlineWithoutARequest) {
  node_.append_epoch(0, 1, 1, "a");
  node_.sync_log();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(50);
  node_.storage->request_log_sync(deadline);
  node_.append_epoch(0, 2, 1, "held");
  node_.sync_log();
  EXPECT_GE(std::chrono::steady_clock::now(), deadline);
}

TEST_F(LogTest, RecoversEpochsVotesAndTheSequence) {
  node_.append_epoch(0, 1, 1, "a");
  node_.append_epoch(1, 1, 4, "");
  node_.get_log().append_vote_state(1, {4, 2, 7});
  node_.sync_log();
  node_.append_epoch(0, 2, 1, "b");
  const LogSequence sequence = node_.sync_log();
  wait_until([&] { return node_.wake_count > 0; });
  for (int restart = 0; restart < 2; ++restart) {
    node_.crash();
    node_.reopen();
    EXPECT_EQ(node_.storage->get_recovered_sequence(), sequence);
    EXPECT_THAT(get_recovered_epochs(0), ElementsAre("1/1/a", "2/1/b"));
    EXPECT_THAT(get_recovered_epochs(1), ElementsAre("1/4/"));
    EXPECT_EQ(encode(node_.replicas[1].log.vote_state), encode(VoteState{4, 2, 7}));
  }
  node_.append_epoch(0, 3, 1, "c");
  EXPECT_GT(node_.sync_log(), sequence);
}

TEST_F(LogTest, AnEpochReplacesTheEpochsFromItsIndexOn) {
  for (EpochIndex index = 1; index <= 4; ++index) node_.append_epoch(0, index, 1, "old");
  node_.sync_log();
  node_.append_epoch(0, 2, 2, "new");
  node_.sync_log();
  EXPECT_THAT(describe_epochs(node_.read_log(0, 1)), ElementsAre("1/1/old", "2/2/new"));
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/old", "2/2/new"));
}

TEST_F(LogTest, AReadReturnsAtLeastOneEpochAndThenAtMostMaxBytes) {
  for (EpochIndex index = 1; index <= 4; ++index) write_large_epoch(index, "epoch");
  EXPECT_THAT(describe_epochs(node_.read_log(0, 2, 1)), ElementsAre("2/1/epoch"));
  EXPECT_THAT(describe_epochs(node_.read_log(0, 2, 5 * kPageBytes)), ElementsAre("2/1/epoch", "3/1/epoch"));
  EXPECT_THAT(node_.read_log(0, 5), IsEmpty());
}

TEST_F(LogTest, RecoveryOmitsCheckpointedEpochsButReadsStillFindThem) {
  for (EpochIndex index = 1; index <= 3; ++index) write_large_epoch(index, "epoch");
  node_.save_checkpoint(2);
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("3/1/epoch"));
  EXPECT_EQ(node_.read_log(0, 1).size(), 3U);
}

TEST_F(LogTest, AnEpochMayExceedASegment) {
  const std::string payload = make_random_bytes(20 << 20, 1);
  node_.append_epoch(0, 1, 1, payload);
  node_.sync_log();
  node_.reopen();
  EXPECT_TRUE(*node_.replicas[0].log.epochs.at(0).payload == payload);
}

struct TornTail {
  const char* name;
  std::function<void(const Path& path, size_t frame_offset)> tear;
};

class TornTailTest : public LogTest, public ::testing::WithParamInterface<TornTail> {};

TEST_P(TornTailTest, IsDroppedTwiceInARow) {
  write_large_epoch(1, "first");
  std::apply(GetParam().tear, crash_during_write(2, "torn"));
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/first"));
  EXPECT_EQ(node_.storage->get_recovered_sequence(), 1U);

  write_large_epoch(2, "second");
  std::apply(GetParam().tear, crash_during_write(3, "torn"));
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/first", "2/1/second"));
  EXPECT_EQ(node_.storage->get_recovered_record(), TestNode::kInitialRecord);
}

void zero_pages(const Path& path, size_t offset, size_t page_count) {
  overwrite_file(path, offset, std::string(page_count * kPageBytes, '\0'));
}

INSTANTIATE_TEST_SUITE_P(
    LogTest, TornTailTest,
    ::testing::Values(
        TornTail{"CutInTheHeader", [](const Path& path, size_t offset) { resize_file(path, offset + 10); }},
        TornTail{"CutInTheBody", [](const Path& path, size_t offset) { resize_file(path, offset + 5000); }},
        TornTail{"ZeroFilled", [](const Path& path, size_t offset) { zero_pages(path, offset, 3); }},
        TornTail{"FirstPageMissing", [](const Path& path, size_t offset) { zero_pages(path, offset, 1); }},
        TornTail{"MiddlePageMissing",
                 [](const Path& path, size_t offset) { zero_pages(path, offset + kPageBytes, 1); }},
        TornTail{"Garbage", [](const Path& path,
                               size_t offset) { overwrite_file(path, offset, make_random_bytes(9000, 1)); }}),
    [](const auto& info) { return info.param.name; });

TEST_F(LogTest, ATornBatchLosesAllOfItsRecords) {
  node_.get_log().append_vote_state(1, {9, 1, 0});
  node_.append_epoch(1, 1, 9, "same batch");
  const auto [path, offset] = crash_during_write(1, "torn");
  zero_pages(path, offset + 2 * kPageBytes, 1);
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(1), IsEmpty());
  EXPECT_EQ(node_.replicas[1].log.vote_state.term, 0U);
}

TEST_F(LogTest, DamageBeforeTheLastFrameIsCorruption) {
  write_large_epoch(1, "first");
  crash_during_write(2, "second");
  const auto [path, offset] = find_frame("first");
  zero_pages(path, offset, 1);
  node_.reopen();
  EXPECT_TRUE(node_.replicas[0].log.vote_state.is_damaged());
}

TEST_F(LogTest, DamageToTheLastBatchOfAnIdleLogIsCorruption) {
  write_large_epoch(1, "last");
  wait_until([&] { return node_.get_statistic("log_syncs_total") == 2; });
  node_.crash();
  const auto [path, offset] = find_frame("last");
  flip_byte(path, offset + 500);
  node_.reopen();
  EXPECT_TRUE(node_.replicas[0].log.vote_state.is_damaged());
}

struct SegmentDamage {
  const char* name;
  // Receives the segments, oldest first.
  std::function<void(const std::vector<Path>&)> damage;
  bool is_in_last_segment = false;
};

class SegmentDamageTest : public LogTest, public ::testing::WithParamInterface<SegmentDamage> {};

TEST_P(SegmentDamageTest, IsCorruption) {
  write_traffic(0, 20, /*should_checkpoint=*/false);
  node_.close();
  GetParam().damage(list_files(node_.get_log_directory(), ".log"));
  node_.reopen();
  EXPECT_TRUE(node_.is_rebuilt());
  EXPECT_EQ(node_.replicas[0].log.vote_state.is_damaged(), GetParam().is_in_last_segment);
}

INSTANTIATE_TEST_SUITE_P(
    LogTest, SegmentDamageTest,
    ::testing::Values(
        SegmentDamage{"FlippedBodyByte", [](const auto& paths) { flip_byte(paths[2], 6000); }},
        SegmentDamage{"FlippedHeaderByte", [](const auto& paths) { flip_byte(paths.back(), 34); },
                      /*is_in_last_segment=*/true},
        SegmentDamage{"TruncatedAtAFrame", [](const auto& paths) { resize_file(paths[2], kPageBytes); }},
        SegmentDamage{"MissingMiddleSegment", [](const auto& paths) { remove_path(paths[2]); }},
        SegmentDamage{"MisnamedSegment", [](const auto& paths) { rename_path(paths[3], paths[2]); }},
        SegmentDamage{"MissingFirstSegments",
                      [](const auto& paths) { std::for_each_n(paths.begin(), 2, remove_path); }}),
    [](const auto& info) { return info.param.name; });

TEST_F(LogTest, DamageFoundByAReadStopsTheNode) {
  write_large_epoch(1, "first");
  const auto [path, offset] = find_frame("first");
  flip_byte(path, offset + 500);
  node_.get_log().start_read(0, 1, SIZE_MAX);
  EXPECT_EQ(node_.wait_for_failure().code(), absl::StatusCode::kDataLoss);
  node_.reopen();
  EXPECT_TRUE(node_.replicas[0].log.vote_state.is_damaged());
}

TEST_F(LogTest, AFullDiskStopsTheNodeWhichThenRestarts) {
  write_large_epoch(1, "first");
  node_.file_system.fail_write(".log", ENOSPC);
  node_.append_epoch(0, 2, 1, "lost");
  const LogSequence sequence = node_.get_log().submit_batch();
  EXPECT_THAT(std::string(node_.wait_for_failure().message()), HasSubstr(".log: No space left on device"));
  EXPECT_LT(node_.storage->get_synced_sequence(), sequence);
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/first"));
}

TEST_F(LogTest, ABatchWhoseSyncFailedIsRewrittenBeforeItCountsAsSynced) {
  node_.file_system.fail_sync(".log", EIO);
  node_.append_epoch(0, 1, 1, "unsynced...");
  node_.get_log().submit_batch();
  EXPECT_THAT(std::string(node_.wait_for_failure().message()), HasSubstr("cannot sync"));
  node_.append_epoch(0, 2, 1, "later");
  node_.get_log().submit_batch();
  EXPECT_EQ(node_.storage->get_synced_sequence(), 0U);
  const auto [path, offset] = find_frame("unsynced");

  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/unsynced"));
  node_.close();
  // A power loss now discards the write whose sync failed.
  zero_pages(path, offset, 1);
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/unsynced"));
}

TEST_F(LogTest, AFailedDirectorySyncForANewSegmentStopsTheNode) {
  node_.file_system.fail_sync("/log", EIO);
  node_.append_epoch(0, 1, 1, "large" + std::string(1 << 20, '.'));
  node_.sync_log();
  EXPECT_THAT(std::string(node_.wait_for_failure().message()), HasSubstr("/log: Input/output error"));
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(), ElementsAre("1/1/large"));
}

TEST_F(LogTest, AStalledDiskBacklogsTheStores) {
  node_.file_system.set_blocked_suffix(".log");
  EXPECT_FALSE(node_.get_store().is_backlogged());
  node_.append_epoch(0, 1, 1, std::string(4 << 20, '.'));
  node_.get_log().submit_batch();
  EXPECT_TRUE(node_.get_store(1).is_backlogged());
  EXPECT_EQ(node_.storage->get_synced_sequence(), 0U);
  node_.file_system.set_blocked_suffix(std::nullopt);
  wait_until([&] { return !node_.get_store(1).is_backlogged(); });
}

TEST_F(LogTest, RecyclesSegmentsBehindCheckpointsAndKeepsTheVote) {
  node_.get_log().append_vote_state(2, {5, 1, 3});
  // Shard 1 is idle afterwards, and must not pin the log.
  write_traffic(1, 1);
  write_traffic(0, 300);
  wait_for_log_size(1.2 * (1 << 20));
  EXPECT_THAT(node_.read_log(0, 1), IsEmpty());
  EXPECT_EQ(node_.read_log(0, 271).size(), 30U);
  node_.reopen();
  EXPECT_EQ(node_.replicas[1].checkpoint.index, 1U);
  EXPECT_EQ(node_.replicas[0].checkpoint.index + node_.replicas[0].log.epochs.size(), 300U);
  EXPECT_EQ(encode(node_.replicas[2].log.vote_state), encode(VoteState{5, 1, 3}));
}

TEST_F(LogTest, KeepsEpochsThatNoCheckpointCovers) {
  write_traffic(0, 200, /*should_checkpoint=*/false);
  node_.reopen();
  EXPECT_EQ(node_.replicas[0].log.epochs.size(), 200U);
}

TEST_F(LogTest, AShardThatCannotApplyItsEpochsDoesNotPinTheLog) {
  node_.append_epoch(1, 1, 1, "a");
  node_.append_epoch(1, 2, 1, "b");
  write_traffic(0, 400);
  wait_for_log_size(2.2 * (1 << 20));
  EXPECT_THAT(describe_epochs(node_.read_log(1, 1)), ElementsAre("1/1/a", "2/1/b"));
  node_.reopen();
  EXPECT_THAT(get_recovered_epochs(1), ElementsAre("1/1/a", "2/1/b"));
}

TEST_F(LogTest, AMissingManifestBehindATruncatedLogIsCorruption) {
  write_traffic(0, 200);
  wait_for_log_size(1.2 * (1 << 20));
  node_.close();
  remove_path(node_.get_store_directory() / "manifest");
  node_.reopen();
  EXPECT_TRUE(node_.is_rebuilt());
}

}  // namespace
}  // namespace tideline
