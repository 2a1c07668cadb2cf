#include "storage/replica_exporter.h"
#include "storage/test_node.h"
#include "support/temporary_directory.h"

namespace tideline {
namespace {

using ::testing::IsEmpty;

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr size_t kEpochBytes = size_t{8} << 10;
constexpr PurgeScope kPurgeScope{.write_clock = 20};

// The log retains 1 MiB, or 128 epochs.
class CatchUpLogTest : public ::testing::Test {
 protected:
  CatchUpLogTest() {
    // A read then keeps no epoch.
    node_.config.options.snapshot_timeout = std::chrono::milliseconds(40);
    node_.reopen();
  }

  static std::string make_payload(ShardId shard, EpochIndex index) {
    return make_random_bytes(kEpochBytes, index * TestNode::kShardCount + shard);
  }

  // Gives shard 0 tables of `byte_count`, which is then the size of its snapshot.
  void fill_store(size_t byte_count) {
    for (size_t row = 0; row < byte_count / kEpochBytes; ++row)
      node_.put_bytes("p", std::to_string(row), make_random_bytes(kEpochBytes, row));
    write_epochs(1);
  }

  // Appends `count` epochs to each of the shards 0 and 1, and waits until only the retention is left.
  void write_epochs(int count) {
    for (; count > 0; --count) {
      ++last_index_;
      for (const ShardId shard : {0, 1})
        node_.append_epoch(shard, last_index_, 1, make_payload(shard, last_index_));
      if (count % 4 == 1) node_.sync_log();
      if (count % 32 != 1) continue;
      for (const ShardId shard : {0, 1}) node_.save_checkpoint(last_index_, "", shard);
    }
    wait_until([&] { return node_.get_statistic("log_retained_bytes") <= 1.2 * kMebibyte; });
  }

  // Reads shard 0 as a follower would, and returns the first index that it cannot get.
  EpochIndex read_epochs(EpochIndex index, size_t max_bytes) {
    for (std::vector<Epoch> epochs; !(epochs = node_.read_log(0, index, max_bytes)).empty();) {
      EXPECT_LE(epochs.size(), std::max<size_t>(max_bytes / kEpochBytes, 1));
      for (const Epoch& epoch : epochs) {
        EXPECT_EQ(epoch.index, index);
        EXPECT_TRUE(*epoch.payload == make_payload(0, index++));
      }
    }
    return index;
  }

  void start_purge() {
    node_.get_store().get_versioned_reader().set_checkpoint_clock(0);
    node_.get_store().set_horizons({.clock = 30, .purge = kPurgeScope});
  }

  // Appends an epoch, and returns true if the purge is complete.
  bool advance_purge() {
    node_.append_epoch(0, ++last_index_, 1, "clock");
    node_.sync_log();
    node_.poll_store();
    if (node_.get_store().is_checkpoint_due()) node_.save_checkpoint(last_index_);
    return node_.get_store().get_purged_scope() == kPurgeScope;
  }

  void purge_shard() {
    start_purge();
    wait_until([&] { return advance_purge(); });
  }

  // Closes the node.
  bool has_payload_in_log(const std::string& payload) {
    node_.close();
    return std::ranges::any_of(list_directory(node_.get_log_directory()), [&](const std::string& name) {
      return read_file(node_.get_log_directory() / name).find(payload) != std::string::npos;
    });
  }

  std::vector<Path> list_catch_up_files() const { return list_files(node_.get_log_directory(), ".epochs"); }
  void wait_for_removal() {
    wait_until([&] { return list_catch_up_files().empty(); });
  }

  TestNode node_;
  EpochIndex last_index_ = 0;
};

TEST_F(CatchUpLogTest, KeepsOnlyTheEpochsThatACopyLacksUntilItHasThem) {
  fill_store(8 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 5);
  write_epochs(600);
  EXPECT_LT(node_.get_statistic("log_memory_bytes"), 200 * 16);
  EXPECT_LT(node_.get_statistic("log_catch_up_bytes"), 600 * kEpochBytes * 1.3);
  EXPECT_THAT(node_.read_log(1, 5), IsEmpty());
  for (const size_t max_bytes : {size_t{1}, 3 * kEpochBytes, kMebibyte})
    EXPECT_EQ(read_epochs(5, max_bytes), last_index_ + 1);
  EXPECT_EQ(read_epochs(123, kMebibyte), last_index_ + 1);

  node_.get_log().set_catch_up_index(0, 400);
  wait_until([&] { return node_.get_statistic("log_catch_up_bytes") < 250 * kEpochBytes; });
  EXPECT_EQ(read_epochs(400, kMebibyte), last_index_ + 1);
  node_.get_log().set_catch_up_index(0, last_index_ + 1);
  wait_for_removal();
}

TEST_F(CatchUpLogTest, SurvivesARestartAndContinues) {
  fill_store(8 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 2);
  write_epochs(200);
  node_.reopen();
  write_epochs(200);
  EXPECT_EQ(read_epochs(2, kMebibyte), last_index_ + 1);
}

TEST_F(CatchUpLogTest, DropsEpochsThatAreLargerThanASnapshot) {
  fill_store(2 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 2);
  write_epochs(200);
  EXPECT_FALSE(list_catch_up_files().empty());
  write_epochs(200);
  wait_for_removal();
  write_epochs(100);
  EXPECT_THAT(list_catch_up_files(), IsEmpty());
}

TEST_F(CatchUpLogTest, YieldsToAVolumeWithoutSpareSpace) {
  fill_store(8 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 2);
  write_epochs(300);
  node_.storage->set_disk_reserve(200 * kMebibyte);
  node_.file_system.available_bytes = 410 * kMebibyte;
  write_epochs(10);
  EXPECT_FALSE(list_catch_up_files().empty());
  node_.file_system.available_bytes = 401 * kMebibyte;
  wait_for_removal();
}

TEST_F(CatchUpLogTest, DamageEndsTheReadableEpochsButNotTheNode) {
  fill_store(8 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 2);
  write_epochs(300);
  const std::vector<Path> paths = list_catch_up_files();
  ASSERT_GT(paths.size(), 10U);
  remove_path(paths[9]);
  const EpochIndex removed_index = read_epochs(2, kMebibyte);
  EXPECT_LT(removed_index, last_index_);
  std::filesystem::copy_file(paths[0], paths[6], std::filesystem::copy_options::overwrite_existing);
  const EpochIndex replaced_index = read_epochs(2, kMebibyte);
  EXPECT_LT(replaced_index, removed_index);
  flip_byte(paths[3], 100);
  EXPECT_LT(read_epochs(2, kMebibyte), replaced_index);
  write_epochs(1);
}

TEST_F(CatchUpLogTest, ADiscardedStoreLeavesNoEpochs) {
  fill_store(8 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 2);
  write_epochs(200);
  node_.close();
  remove_path(node_.get_store_directory() / "manifest");
  node_.reopen();
  EXPECT_THAT(list_catch_up_files(), IsEmpty());
}

TEST_F(CatchUpLogTest, APurgeKeepsTheEpochsOfAnAbsentCopyUntilItReturns) {
  // The grace period is 0.5 s, so the purge waits for 2 minutes.
  node_.config.options.snapshot_timeout = std::chrono::seconds(1);
  node_.reopen();
  fill_store(8 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 2);
  write_epochs(200);
  const std::string payload = make_payload(0, last_index_);
  const auto return_time = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  start_purge();
  wait_until([&] { return advance_purge() || std::chrono::steady_clock::now() >= return_time; });
  EXPECT_THAT(node_.read_log(0, 2), testing::Not(IsEmpty()));
  wait_until([&] {
    node_.get_log().set_catch_up_index(0, last_index_ + 2);
    return advance_purge();
  });
  EXPECT_FALSE(has_payload_in_log(payload));
}

TEST_F(CatchUpLogTest, APurgeDoesNotWaitForeverForAnAbsentCopy) {
  fill_store(8 * kMebibyte);
  node_.get_log().set_catch_up_index(0, 2);
  write_epochs(200);
  EXPECT_FALSE(list_catch_up_files().empty());
  const std::string payload = make_payload(0, last_index_);
  purge_shard();
  EXPECT_THAT(list_catch_up_files(), IsEmpty());
  EXPECT_FALSE(has_payload_in_log(payload));
}

class ArchiverPurgeTest : public CatchUpLogTest {
 protected:
  static constexpr ArchiverPositions::Key kFirstArchive{0, UINT64_MAX};
  static constexpr ArchiverPositions::Key kSecondArchive{0, 2};

  // Only a purge then removes epochs.
  ArchiverPurgeTest() {
    node_.config.options.log_retention_bytes = 128 * kMebibyte;
    node_.reopen();
  }

  ArchiverPositions& get_positions() {
    return node_.storage->get_replica_exporter().get_archiver_positions();
  }

  // The grace period is 0.5 s, so a purge waits for 2 minutes. An archiver has saved epoch 1 of 5.
  void pause_archiver() {
    node_.config.options.snapshot_timeout = std::chrono::seconds(1);
    node_.reopen();
    write_epochs(5);
    get_positions().record_index(kFirstArchive, 1);
  }

  void expect_purge_to_wait() {
    const auto return_time = std::chrono::steady_clock::now() + std::chrono::seconds(3);
    start_purge();
    wait_until([&] { return advance_purge() || std::chrono::steady_clock::now() >= return_time; });
    EXPECT_THAT(node_.read_log(0, 2), testing::Not(IsEmpty()));
    wait_until([&] {
      get_positions().record_index(kFirstArchive, last_index_);
      return advance_purge();
    });
    EXPECT_FALSE(has_payload_in_log(make_payload(0, 2)));
  }
};

TEST_F(ArchiverPurgeTest, APurgeKeepsTheEpochsOfAnAbsentArchiverUntilItReturns) {
  pause_archiver();
  expect_purge_to_wait();
}

TEST_F(ArchiverPurgeTest, ARestartedNodeStillWaitsForTheArchiver) {
  pause_archiver();
  wait_until([&] { return path_exists(node_.get_log_directory() / "archived-shards"); });
  node_.reopen();
  expect_purge_to_wait();
}

TEST_F(ArchiverPurgeTest, APurgeWaitsForEachArchive) {
  pause_archiver();
  get_positions().record_index(kSecondArchive, UINT32_MAX);
  expect_purge_to_wait();
}

TEST_F(ArchiverPurgeTest, PositionsAreWrittenFromClusterVersion6On) {
  const TemporaryDirectory directory;
  ArchiverPositions positions;
  positions.record_index(kFirstArchive, 1);
  positions.record_index(kSecondArchive, 1);
  positions.sync_file(directory.get_path(), kVersion5);
  EXPECT_THAT(list_directory(directory.get_path()), IsEmpty());
  positions.sync_file(directory.get_path(), kVersion6);
  ArchiverPositions restarted_positions;
  restarted_positions.sync_file(directory.get_path(), kVersion6);
  EXPECT_EQ(restarted_positions.list_indexes(),
            (ArchiverPositions::Indexes{{kFirstArchive, 0}, {kSecondArchive, 0}}));
}

TEST_F(ArchiverPurgeTest, AnArchiveAboveTheLimitReplacesTheOneWithTheLowestIndex) {
  for (uint64_t id = 0; id <= ArchiverPositions::kMaxArchiveCount; ++id)
    get_positions().record_index({0, id}, id == 3 ? 1 : 2);
  EXPECT_EQ(get_positions().list_indexes().size(), ArchiverPositions::kMaxArchiveCount);
  EXPECT_FALSE(get_positions().list_indexes().contains({0, 3}));
}

TEST_F(ArchiverPurgeTest, APurgeForgetsAnArchiverThatDoesNotReturn) {
  write_epochs(5);
  get_positions().record_index(kFirstArchive, 1);
  purge_shard();
  EXPECT_THAT(get_positions().list_indexes(), IsEmpty());
}

// The log's index has memory for 42,000 epochs, which fill less than half of the retention.
class SmallEpochTest : public ArchiverPurgeTest {
 protected:
  static constexpr int kEpochCount = 80'000;

  SmallEpochTest() {
    node_.config.options.memory_budget_bytes = 32 * kMebibyte;
    pause_archiver();
  }

  void reopen_with_paused_archiver() {
    node_.reopen();
    get_positions().record_index(kFirstArchive, 1);
  }

  void write_small_epochs() {
    for (int count = kEpochCount - 1; count >= 0; --count) {
      node_.append_epoch(0, ++last_index_, 1, std::string(40, 'x'));
      if (count % 2000 == 0) node_.sync_log();
      if (count % 20'000 == 0) node_.save_checkpoint(last_index_);
    }
    wait_until([&] { return node_.get_statistic("log_memory_bytes") < kEpochCount * 16 * 0.75; });
  }

  size_t count_readable_epochs(EpochIndex first_index) {
    EpochIndex index = first_index;
    for (std::vector<Epoch> epochs; !(epochs = node_.read_log(0, index, kMebibyte)).empty();)
      index = epochs.back().index + 1;
    return index - first_index;
  }
};

TEST_F(SmallEpochTest, AbsentArchiverGetsTheRetentionAndNoMore) {
  node_.config.options.log_retention_bytes = 8 * kMebibyte;
  reopen_with_paused_archiver();
  write_small_epochs();
  EXPECT_EQ(count_readable_epochs(2), last_index_ - 1);
  write_small_epochs();
  write_small_epochs();
  wait_for_removal();
}

TEST_F(SmallEpochTest, RestartKeepsTheFiles) {
  write_small_epochs();
  wait_until([&] { return path_exists(node_.get_log_directory() / "archived-shards"); });
  // The node then retires segments before the first tick of its timer.
  node_.config.options.snapshot_timeout = std::chrono::hours(1);
  node_.reopen();
  write_small_epochs();
  EXPECT_EQ(count_readable_epochs(2), last_index_ - 1);
}

// Known issue 390.
TEST_F(SmallEpochTest, ExpectedFailureIfANodeRestartsBeforeTheUpgradeIsFinalized) {
  node_.close();
  std::filesystem::remove(node_.get_log_directory() / "archived-shards");
  node_.config.get_cluster_version = [] { return kVersion5; };
  reopen_with_paused_archiver();
  write_small_epochs();
  EXPECT_EQ(count_readable_epochs(2), last_index_ - 1);
  node_.reopen();
  write_small_epochs();
  wait_for_removal();
  EXPECT_EQ(count_readable_epochs(2), 0);
}

TEST_F(SmallEpochTest, FilesAreRemovedOnceTheArchiveHasThem) {
  write_small_epochs();
  EXPECT_FALSE(list_catch_up_files().empty());
  get_positions().record_index(kFirstArchive, last_index_);
  wait_for_removal();
}

TEST_F(SmallEpochTest, PurgeKeepsTheFilesUntilTheArchiverReturns) {
  write_small_epochs();
  EXPECT_FALSE(list_catch_up_files().empty());
  expect_purge_to_wait();
}

TEST_F(SmallEpochTest, PurgeRemovesTheFilesOfAnArchiverThatDoesNotReturn) {
  node_.config.options.snapshot_timeout = std::chrono::milliseconds(40);
  reopen_with_paused_archiver();
  write_small_epochs();
  EXPECT_FALSE(list_catch_up_files().empty());
  purge_shard();
  EXPECT_FALSE(has_payload_in_log(make_payload(0, 2)));
}

TEST_F(CatchUpLogTest, AStoreThatIsRebuiltFromPurgedEpochsIsPurgedFromTheLogAgain) {
  write_epochs(1);
  purge_shard();
  std::atomic<bool> is_rebuilt = false;
  node_.storage->rebuild_store(0, StorageError({}, ""), [&](StoredReplica replica) {
    node_.replicas[0] = std::move(replica);
    is_rebuilt = true;
  });
  wait_until([&] { return is_rebuilt.load(); });
  last_index_ = 1;
  node_.append_epoch(0, last_index_, 1, make_payload(0, 1));
  purge_shard();
  EXPECT_FALSE(has_payload_in_log(make_payload(0, 1)));
}

}  // namespace
}  // namespace tideline
