#include <fmt/format.h>

#include <fstream>
#include <set>
#include <thread>

#include "storage/row/stored_key.h"
#include "storage/store/snapshot_format.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr size_t kValueBytes = 64 << 10;
// The rows of write_rows take 5 MiB.
constexpr int kRowCount = 80;

void write_rows(TestNode& node, ShardId shard) {
  for (int index = 0; index < kRowCount; ++index) {
    node.get_store(shard).write_row(make_key("p", std::to_string(index)),
                                    Value::make_bytes(make_random_bytes(kValueBytes, index)));
  }
  node.save_checkpoint(1, "", shard);
}

StoreEvent wait_for_shard_event(TestNode& node, ShardId shard) {
  std::vector<StoreEvent> events;
  wait_until([&] {
    node.get_store(shard).poll_events(events);
    return !events.empty();
  });
  return events.front();
}

uint64_t sum_file_bytes(const Path& directory) {
  uint64_t byte_count = 0;
  if (!path_exists(directory)) return 0;
  for (const Path& path : list_files(directory, ".sst")) byte_count += get_file_size(path);
  return byte_count;
}

class SnapshotSpaceTest : public ::testing::Test {
 protected:
  SnapshotSpaceTest() {
    leader_.reopen();
    follower_.reopen();
    for (const ShardId shard : {0, 1}) write_rows(leader_, shard);
  }

  // Returns true if one of `chunk_count` chunks completed the snapshot.
  bool transfer_chunks(ShardId shard, int chunk_count) {
    ShardStore& store = follower_.get_store(shard);
    for (int count = 0; count < chunk_count; ++count) {
      leader_.get_store(shard).serve_snapshot_request(1, 1, store.get_snapshot_request());
      store.store_snapshot_chunk(1, std::get<SnapshotChunkRead>(wait_for_shard_event(leader_, shard)).chunk);
      if (std::holds_alternative<SnapshotInstalled>(wait_for_shard_event(follower_, shard))) return true;
    }
    return false;
  }

  Path get_incoming_directory(ShardId shard) const {
    return follower_.get_store_directory().parent_path() / fmt::format("shard-{}", shard) / "incoming";
  }
  uint64_t get_incoming_bytes(ShardId shard) const { return sum_file_bytes(get_incoming_directory(shard)); }

  TestNode leader_;
  TestNode follower_;
};

TEST_F(SnapshotSpaceTest, ATransferWaitsUntilAllOfItFits) {
  follower_.file_system.available_bytes = 4 * kMebibyte;
  EXPECT_FALSE(transfer_chunks(0, 5));
  EXPECT_EQ(get_incoming_bytes(0), 0U);
  EXPECT_LT(leader_.get_statistic("store_snapshot_sent_bytes_total"), kMebibyte);
  follower_.file_system.available_bytes = 6 * kMebibyte;
  ASSERT_TRUE(transfer_chunks(0, 10));
  EXPECT_EQ(follower_.compute_digest(), leader_.compute_digest());
}

TEST_F(SnapshotSpaceTest, ATransferWaitsUntilItsManifestFitsToo) {
  leader_.save_checkpoint(2, std::string(2 * kMebibyte, 'm'));
  follower_.file_system.available_bytes = 6 * kMebibyte;
  ASSERT_FALSE(transfer_chunks(0, 15));
  follower_.file_system.available_bytes = 8 * kMebibyte;
  EXPECT_TRUE(transfer_chunks(0, 15));
}

// Missed epochs stop at half of the margin of 64 MiB, and the follower then asks for a snapshot.
TEST_F(SnapshotSpaceTest, ASmallTransferFitsWhereMissedEpochsHaveStopped) {
  follower_.storage->set_disk_reserve(512 * kMebibyte);
  follower_.file_system.available_bytes = 18 * kMebibyte;
  EXPECT_FALSE(transfer_chunks(0, 5));
  follower_.file_system.available_bytes = 32 * kMebibyte;
  EXPECT_TRUE(transfer_chunks(0, 10));
}

TEST_F(SnapshotSpaceTest, ATransferWaitsForAnotherOnItsVolume) {
  follower_.file_system.available_bytes = 7 * kMebibyte;
  ASSERT_FALSE(transfer_chunks(0, 1));
  EXPECT_FALSE(transfer_chunks(1, 5));
  EXPECT_EQ(get_incoming_bytes(1), 0U);
  EXPECT_TRUE(transfer_chunks(0, 10));
  EXPECT_TRUE(transfer_chunks(1, 10));
}

TEST_F(SnapshotSpaceTest, OnlyOneTransferUsesTheDiskReserve) {
  follower_.file_system.available_bytes = 20 * kMebibyte;
  follower_.storage->set_disk_reserve(18 * kMebibyte);
  ASSERT_FALSE(transfer_chunks(0, 1));
  EXPECT_FALSE(transfer_chunks(1, 5));
  EXPECT_TRUE(transfer_chunks(0, 10));
  EXPECT_TRUE(transfer_chunks(1, 10));
}

TEST_F(SnapshotSpaceTest, PartialTransfersThatBlockEachOtherReleaseTheirFiles) {
  for (const ShardId shard : {0, 1}) ASSERT_FALSE(transfer_chunks(shard, 2));
  follower_.file_system.available_bytes = 2 * kMebibyte;
  EXPECT_FALSE(transfer_chunks(0, 1));
  EXPECT_EQ(get_incoming_bytes(0), kSnapshotChunkBytes);
  EXPECT_FALSE(transfer_chunks(1, 1));
  EXPECT_EQ(get_incoming_bytes(1), 0U);
  follower_.file_system.available_bytes += kSnapshotChunkBytes;
  EXPECT_TRUE(transfer_chunks(0, 10));
}

TEST_F(SnapshotSpaceTest, AStartOnAFullVolumeRemovesTemporaryFilesBeforeItsFirstWrite) {
  write_rows(follower_, 0);
  const uint64_t digest = follower_.compute_digest();
  ASSERT_FALSE(transfer_chunks(1, 2));
  follower_.reopen();
  follower_.close();
  ASSERT_GT(get_incoming_bytes(1), 0U);
  const Path unreferenced_table = follower_.get_store_directory() / "0000000000000001.sst";
  const Path discarded_table = get_incoming_directory(1) / "damaged" / "0000000000000002.sst";
  std::filesystem::create_directory(discarded_table.parent_path());
  for (const Path& path : {unreferenced_table, discarded_table}) std::ofstream(path) << "rows";
  follower_.file_system.available_bytes = 0;
  follower_.file_system.fail_write("identity.tmp", ENOSPC);
  ASSERT_FALSE(follower_.try_open().ok());
  EXPECT_EQ(get_incoming_bytes(1), 0U);
  EXPECT_FALSE(path_exists(unreferenced_table));
  EXPECT_TRUE(path_exists(discarded_table));
  follower_.reopen();
  EXPECT_EQ(follower_.compute_digest(), digest);
}

class GarbageSpaceTest : public ::testing::Test {
 protected:
  GarbageSpaceTest() {
    node_.reopen();
    write_rows(node_, 0);
    node_.config.options.snapshot_timeout = std::chrono::milliseconds(40);
    node_.reopen();
  }

  // Polls and checkpoints like a worker. Throws if the tables stay above `max_bytes`.
  void wait_for_table_bytes(double max_bytes) {
    wait_until([&] {
      node_.poll_store();
      if (node_.get_store().is_checkpoint_due()) node_.get_store().start_checkpoint({2, ""});
      return node_.get_statistic("store_table_bytes") <= max_bytes;
    });
  }

  // Leaves half of the reserve free, and reports that to the storage as DiskSpaceMonitor does.
  void limit_space_below_reserve() {
    node_.file_system.available_bytes = 100 * kMebibyte;
    node_.storage->set_disk_reserve(200 * kMebibyte);
    node_.storage->set_disk_space_low(true);
  }

  TestNode node_;
};

TEST_F(GarbageSpaceTest, DeletesFreeAVolumeThatHasRoomForOneCompaction) {
  // Deleting half of the sampled keys makes the estimate of the live rows independent of the random sample.
  const RunSample sample = node_.read_manifest().samples[kItemFamily].at(0);
  // A large row can be drawn several times, and the estimate counts each draw.
  std::multiset<std::string> keys(sample.live_keys.begin(), sample.live_keys.end());
  node_.file_system.available_bytes = 5 * kMebibyte;
  for (int index = 0; index < kRowCount; ++index) {
    const std::string item = std::to_string(index);
    const std::string key(KeyEncoder().encode_key(make_key("p", item)));
    if (2 * keys.size() <= sample.row_count) break;
    keys.erase(key);
    node_.get_store().write_row(make_key("p", item), Value{});
  }
  EXPECT_NO_THROW(wait_for_table_bytes(0.9 * kRowCount * kValueBytes));
}

TEST(CompactionEstimateTest, AnOutputThatExceededItsEstimateDoesNotBlockASmallerOne) {
  // These rows dominate the sample but take little space, so their removal hides the size of the others.
  TestNode node;
  node.config.options.memory_budget_bytes = 1024 * kMebibyte;
  node.config.options.snapshot_timeout = std::chrono::milliseconds(40);
  node.reopen();
  constexpr int kCompressibleRowCount = 1600;
  for (int index = 0; index < kCompressibleRowCount; ++index)
    node.put_bytes("zeros", std::to_string(index), std::string(kValueBytes, '\0'));
  write_rows(node, 0);
  const uint64_t table_bytes = sum_file_bytes(node.get_store_directory());
  node.file_system.available_bytes = table_bytes + 3 * kMebibyte;
  node.file_system.subtracts_files = true;
  const auto delete_rows = [&](std::string_view partition, int row_count, EpochIndex checkpoint_index) {
    for (int index = 0; index < row_count; ++index)
      node.get_store().write_row(make_key(partition, std::to_string(index)), Value{});
    node.save_checkpoint(checkpoint_index);
  };
  delete_rows("zeros", kCompressibleRowCount, 2);
  for (int review = 0; review < 100; ++review) {
    node.poll_store();
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  ASSERT_EQ(node.get_statistic("store_compactions_total"), 0);
  delete_rows("p", kRowCount - 4, 3);
  EXPECT_NO_THROW(wait_until([&] {
    node.poll_store();
    return node.get_statistic("store_table_bytes") < kMebibyte;
  }));
}

TEST_F(GarbageSpaceTest, BelowTheDiskReserveABusyStoreFreesGarbageLikeAnIdleOne) {
  node_.config.options.snapshot_timeout = std::chrono::hours(1);
  node_.reopen();
  limit_space_below_reserve();
  for (int index = 0; index < kRowCount; ++index)
    node_.put_bytes("p", std::to_string(index), make_random_bytes(kValueBytes, kRowCount + index));
  node_.save_checkpoint(2);
  EXPECT_NO_THROW(wait_for_table_bytes(1.5 * kRowCount * kValueBytes));
}

TEST_F(GarbageSpaceTest, BelowTheDiskReserveABusyStoreFlushesItsDeletesAtTheNextReview) {
  node_.config.options.snapshot_timeout = std::chrono::seconds(8);
  node_.reopen();
  limit_space_below_reserve();
  // A busy store with enough space waits for 40 reviews, which outlast wait_until.
  EXPECT_NO_THROW(wait_until([&] {
    // More writes would make a checkpoint due by their memory.
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    node_.get_store().write_row(make_key("p", "0"), Value{});
    node_.poll_store();
    return node_.get_store().is_checkpoint_due();
  }));
}

TEST_F(GarbageSpaceTest, AnIdleStoreFreesLargeValuesThatSmallOnesHaveReplaced) {
  for (int index = 0; index < kRowCount; ++index) node_.put_bytes("p", std::to_string(index), "");
  wait_for_table_bytes(kValueBytes);
  EXPECT_EQ(node_.read_row(make_key("p", "7")), encode(Value::make_bytes("")));
}

TEST(LogSpaceTest, ARecycledSegmentDoesNotKeepTheSizeOfALargeFrame) {
  TestNode node;
  node.config.options.log_retention_bytes = kMebibyte;
  node.reopen();
  for (EpochIndex index = 1; index <= 60; ++index) {
    node.append_epoch(0, index, 1, make_random_bytes(index <= 3 ? 2 * kMebibyte : kValueBytes, index));
    node.sync_log();
    node.save_checkpoint(index);
  }
  wait_until([&] {
    return node.get_statistic("log_retained_bytes") + node.get_statistic("log_catch_up_bytes") <= kMebibyte;
  });
  node.close();
  for (const std::string& name : list_directory(node.get_log_directory()))
    EXPECT_LT(get_file_size(node.get_log_directory() / name), kMebibyte) << name;
}

}  // namespace
}  // namespace tideline
