#include <fmt/format.h>

#include <thread>

#include "ports/chunk_demand.h"
#include "storage/store/snapshot_format.h"
#include "storage/table/manifest.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

class SnapshotTest : public ::testing::Test {
 protected:
  SnapshotTest() {
    leader_.reopen();
    follower_.reopen();
    add_rows(leader_, 1, 5'000);
  }

  // Writes `row_count` kilobytes, and a checkpoint at `index`.
  static void add_rows(TestNode& node, EpochIndex index, int row_count) {
    for (int row = 0; row < row_count; ++row) {
      const std::string item = fmt::format("{}/{}", index, row);
      node.get_store().write_row(make_key("p", item, row % 8 == 0 ? RowKind::kRequest : RowKind::kItem),
                                 Value::make_bytes(make_random_bytes(1000, index * 1'000'000 + row)));
    }
    node.save_checkpoint(index, "metadata");
  }

  std::string fetch_chunk(TestNode& source, EpochIndex min_index = 1) {
    source.get_store().serve_snapshot_request(1, min_index, follower_.get_store().get_snapshot_request());
    return std::get<SnapshotChunkRead>(source.wait_for_event()).chunk;
  }

  // Returns true if the chunk completed a snapshot.
  bool store_chunk(std::string_view chunk, EpochIndex min_index = 1) {
    follower_.get_store().store_snapshot_chunk(min_index, chunk);
    const StoreEvent event = follower_.wait_for_event();
    if (const auto* installed = std::get_if<SnapshotInstalled>(&event)) checkpoint_ = installed->checkpoint;
    return std::holds_alternative<SnapshotInstalled>(event);
  }

  // Returns the number of bytes transferred.
  size_t finish_transfer(TestNode& source, EpochIndex min_index = 1) {
    size_t total_size = 0;
    for (int count = 0; count < 100; ++count) {
      const std::string chunk = fetch_chunk(source, min_index);
      total_size += chunk.size();
      if (!store_chunk(chunk, min_index)) continue;
      EXPECT_EQ(follower_.compute_digest(), source.compute_digest());
      return total_size;
    }
    throw std::runtime_error("the transfer did not finish in 100 chunks");
  }

  // Transfers the manifest and one chunk of tables.
  void start_transfer() {
    for (int count = 0; count < 2; ++count) ASSERT_FALSE(store_chunk(fetch_chunk(leader_)));
  }

  TestNode leader_;
  TestNode follower_;
  Checkpoint checkpoint_;
};

TEST_F(SnapshotTest, CarriesTheSuffixOfTheMetadata) {
  EpochIndex index = 1;
  // The store keeps the smaller one in memory, and reads the larger one from its manifest.
  for (const size_t suffix_bytes : {size_t{100}, size_t{1} << 20}) {
    const std::string suffix(suffix_bytes, 's');
    leader_.put_bytes("p", "item", "value");
    leader_.get_store().start_checkpoint({++index, "prefix", absl::Cord(suffix)});
    finish_transfer(leader_, index);
    EXPECT_TRUE(checkpoint_.metadata == "prefix" + suffix);
    EXPECT_TRUE(leader_.read_manifest().metadata == "prefix" + suffix);
  }
}

TEST_F(SnapshotTest, ReplacesTheRowsAndTheCheckpointDurably) {
  add_rows(leader_, 7, 10);
  add_rows(follower_, 2, 10);
  follower_.get_store().set_serving(true);
  follower_.put_bytes("p", "buffered", "value");
  finish_transfer(leader_);
  EXPECT_EQ(checkpoint_.index, 7U);
  EXPECT_EQ(checkpoint_.metadata, "metadata");
  EXPECT_EQ(follower_.get_store().read_cached(make_key("p", "buffered")).value_or(Value{}), Value{});
  follower_.reopen();
  EXPECT_EQ(follower_.replicas[0].checkpoint.index, 7U);
  EXPECT_EQ(follower_.compute_digest(), leader_.compute_digest());
}

TEST_F(SnapshotTest, SyncsBothDirectoriesOfItsRenamedTablesBeforeTheManifest) {
  using ::testing::EndsWith;
  finish_transfer(leader_);
  const std::vector<std::string> paths = follower_.file_system.take_synced_paths();
  // The last sync is that of the marker which follows a first manifest.
  EXPECT_THAT(std::vector(paths.end() - 5, paths.end()),
              ::testing::ElementsAre(EndsWith("incoming"), EndsWith("shard-0"), EndsWith("manifest.tmp"),
                                     EndsWith("shard-0"), EndsWith("shard-0")));
}

TEST_F(SnapshotTest, TransfersMetadataThatExceedsAChunk) {
  const std::string metadata = make_random_bytes(5 << 20, 1);
  leader_.save_checkpoint(2, metadata);
  finish_transfer(leader_);
  EXPECT_TRUE(checkpoint_.metadata == metadata);
}

TEST_F(SnapshotTest, CompactionPreservesMetadataThatIsOnlyOnDisk) {
  const std::string metadata = make_random_bytes(1 << 20, 1);
  for (EpochIndex index = 2; leader_.get_statistic("store_compactions_total") == 0; ++index) {
    ASSERT_LT(index, 500U);
    for (const char* item : {"-", "z"}) leader_.put_bytes("p", item, "value");
    leader_.save_checkpoint(index, metadata);
    // Lets a compaction that is due write the last manifest.
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  finish_transfer(leader_);
  EXPECT_TRUE(checkpoint_.metadata == metadata);
  leader_.reopen();
  EXPECT_TRUE(leader_.replicas[0].checkpoint.metadata == metadata);
}

TEST_F(SnapshotTest, ARequestBeyondTheCheckpointMakesOneDue) {
  leader_.get_store().serve_snapshot_request(1, 9, follower_.get_store().get_snapshot_request());
  ASSERT_TRUE(leader_.get_store().is_checkpoint_due());
  add_rows(leader_, 9, 10);
  EXPECT_FALSE(store_chunk(std::get<SnapshotChunkRead>(leader_.wait_for_event()).chunk, 9));
  EXPECT_FALSE(leader_.get_store().is_checkpoint_due());
  finish_transfer(leader_, 9);
  EXPECT_EQ(checkpoint_.index, 9U);
}

TEST_F(SnapshotTest, ServesLaterChunksOfOneRequestAndCountsTheirBytes) {
  ASSERT_FALSE(store_chunk(fetch_chunk(leader_)));
  const std::string request = follower_.get_store().get_snapshot_request();
  ChunkDemand demand;
  ASSERT_TRUE(decode(request, demand));
  EXPECT_GT(demand.total_bytes, 5'000'000U);
  std::vector<std::string> chunks;
  for (; demand.skipped_chunk_count < 3; ++demand.skipped_chunk_count) {
    leader_.get_store().serve_snapshot_request(1, 1, encode(demand));
    chunks.push_back(std::get<SnapshotChunkRead>(leader_.wait_for_event()).chunk);
  }
  for (size_t index = 0; index < 2; ++index) {
    ASSERT_FALSE(store_chunk(chunks[index]));
    const std::string next_request = follower_.get_store().get_snapshot_request();
    ASSERT_TRUE(decode(next_request, demand));
    EXPECT_EQ(demand.received_bytes, (index + 1) * demand.chunk_bytes);
  }
  EXPECT_TRUE(store_chunk(chunks[2]));
  EXPECT_EQ(follower_.compute_digest(), leader_.compute_digest());
}

TEST_F(SnapshotTest, IgnoresASnapshotBelowMinIndex) {
  const std::string request = follower_.get_store().get_snapshot_request();
  EXPECT_FALSE(store_chunk(fetch_chunk(leader_), 2));
  EXPECT_EQ(follower_.get_store().get_snapshot_request(), request);
}

TEST_F(SnapshotTest, SurvivesLostRepeatedAndStaleChunks) {
  std::vector<std::string> chunks;
  bool is_installed = false;
  while (!is_installed) {
    ASSERT_LT(chunks.size(), 10U);
    fetch_chunk(leader_);
    const std::string chunk = fetch_chunk(leader_);
    for (const std::string& stale_chunk : chunks) ASSERT_FALSE(store_chunk(stale_chunk));
    is_installed = store_chunk(chunk);
    chunks.push_back(chunk);
  }
  EXPECT_EQ(follower_.compute_digest(), leader_.compute_digest());
}

TEST_F(SnapshotTest, ResumesAfterBothNodesRestart) {
  start_transfer();
  leader_.reopen();
  follower_.reopen();
  EXPECT_EQ(follower_.replicas[0].checkpoint.index, 0U);
  EXPECT_LT(finish_transfer(leader_), 3'300'000U);
}

TEST_F(SnapshotTest, FetchesATableAgainIfItsStoredPartWasDamaged) {
  start_transfer();
  flip_byte(list_files(follower_.get_store_directory() / "incoming", ".sst").back(), 100);
  EXPECT_GT(finish_transfer(leader_), 3'300'000U);
}

TEST_F(SnapshotTest, ContinuesFromAnotherLeader) {
  TestNode next_leader;
  next_leader.reopen();
  add_rows(next_leader, 3, 100);
  start_transfer();
  finish_transfer(next_leader);
  EXPECT_EQ(checkpoint_.index, 3U);
  EXPECT_FALSE(path_exists(follower_.get_store_directory() / "incoming"));
}

TEST_F(SnapshotTest, ASecondRoundTransfersOnlyNewTables) {
  finish_transfer(leader_);
  add_rows(leader_, 2, 100);
  EXPECT_LT(finish_transfer(leader_, 2), 150'000U);
}

TEST_F(SnapshotTest, TheLogServesNoEpochThatTheSnapshotCovers) {
  for (EpochIndex index = 1; index <= 3; ++index) follower_.append_epoch(0, index, 1, "divergent");
  follower_.sync_log();
  add_rows(leader_, 9, 1);
  finish_transfer(leader_);
  EXPECT_THAT(follower_.read_log(0, 1), ::testing::IsEmpty());
  follower_.append_epoch(0, 10, 2, "after the snapshot");
  follower_.sync_log();
  follower_.reopen();
  ASSERT_EQ(follower_.replicas[0].log.epochs.size(), 1U);
  EXPECT_EQ(follower_.replicas[0].log.epochs[0].index, 10U);
}

class PinnedSnapshotTest : public SnapshotTest {
 protected:
  // Returns the tables of a snapshot that was started and whose tables were then compacted.
  std::vector<Path> compact_pinned_tables() {
    leader_.close();
    remove_path(leader_.get_store_directory() / "manifest");
    leader_.reopen();
    for (const char* item : {"-", "z"}) leader_.put_bytes("p", item, "value");
    leader_.save_checkpoint(1);
    store_chunk(fetch_chunk(leader_));
    std::vector<Path> tables = list_files(leader_.get_store_directory(), ".sst");
    for (EpochIndex index = 2; index <= 8; ++index) {
      for (const char* item : {"-", "z"}) leader_.put_bytes("p", item, "value");
      leader_.save_checkpoint(index);
    }
    wait_until([&] { return leader_.get_statistic("store_compactions_total") > 0; });
    leader_.poll_store();
    return tables;
  }
};

TEST_F(PinnedSnapshotTest, SurvivesCompaction) {
  leader_.config.options.snapshot_timeout = std::chrono::hours(1);
  compact_pinned_tables();
  finish_transfer(leader_);
  EXPECT_EQ(checkpoint_.index, 1U);
}

TEST_F(PinnedSnapshotTest, IsReleasedAfterTheTimeout) {
  leader_.config.options.snapshot_timeout = std::chrono::milliseconds(50);
  const Path table = compact_pinned_tables().at(0);
  wait_until([&] {
    leader_.poll_store();
    return !path_exists(table);
  });
  finish_transfer(leader_);
  EXPECT_EQ(checkpoint_.index, 8U);
}

class SlowTransferTest : public SnapshotTest {
 protected:
  void start_transfer_with_timeout(std::chrono::milliseconds timeout) {
    leader_.config.options.snapshot_timeout = timeout;
    leader_.reopen();
    start_transfer();
  }

  // Appends and checkpoints epochs after the snapshot, each a sixteenth of the log's retention.
  void append_epochs(int count) {
    for (; count > 0; --count) {
      leader_.append_epoch(0, ++last_index_, 1, std::string(kRetentionBytes / 16, '.'));
      leader_.sync_log();
      leader_.save_checkpoint(last_index_);
    }
  }

  void wait_for_log_size(double max_bytes) {
    wait_until([&] {
      return leader_.get_statistic("log_retained_bytes") + leader_.get_statistic("log_catch_up_bytes") <=
             max_bytes;
    });
  }

  static constexpr size_t kRetentionBytes = size_t{1} << 20;
  EpochIndex last_index_ = 1;
};

TEST_F(SlowTransferTest, TheLogKeepsTheEpochsAfterTheSnapshotWhileTheDiskHasSpareSpace) {
  start_transfer_with_timeout(std::chrono::hours(1));
  append_epochs(160);
  finish_transfer(leader_);
  EXPECT_EQ(leader_.read_log(0, 2, 1).size(), 1U);
  leader_.storage->set_disk_reserve((leader_.file_system.available_bytes - 2 * kRetentionBytes) / 2);
  append_epochs(1);
  wait_for_log_size(6 * kRetentionBytes);
}

TEST_F(SlowTransferTest, TheLogKeepsTheEpochsAfterTheSnapshotUpToFourTimesItsRetention) {
  start_transfer_with_timeout(std::chrono::hours(1));
  leader_.storage->set_disk_reserve(leader_.file_system.available_bytes / 2);
  append_epochs(48);
  finish_transfer(leader_);
  EXPECT_EQ(checkpoint_.index, 1U);
  EXPECT_EQ(leader_.read_log(0, 2).size(), 48U);
  append_epochs(48);
  wait_for_log_size(4 * kRetentionBytes);
}

TEST_F(SlowTransferTest, TheLogShrinksAfterAnAbandonedTransfer) {
  start_transfer_with_timeout(std::chrono::milliseconds(500));
  append_epochs(48);
  wait_for_log_size(kRetentionBytes);
}

TEST_F(SnapshotTest, ADiscardedTransferLeavesNoTablesAndCanStartAgain) {
  start_transfer();
  const Path directory = follower_.get_store_directory() / "incoming";
  ASSERT_FALSE(list_files(directory, ".sst").empty());
  follower_.get_store().discard_partial_snapshot();
  // The store handles both calls in order.
  ASSERT_FALSE(store_chunk("malformed"));
  EXPECT_TRUE(list_files(directory, ".sst").empty());
  finish_transfer(leader_);
}

TEST_F(SnapshotTest, AFullDiskStopsTheFollowerWhichThenResumes) {
  start_transfer();
  follower_.file_system.fail_write(".sst", ENOSPC);
  follower_.get_store().store_snapshot_chunk(1, fetch_chunk(leader_));
  EXPECT_THAT(follower_.wait_for_failure().ToString(), ::testing::HasSubstr("No space left on device"));
  follower_.reopen();
  EXPECT_LT(finish_transfer(leader_), 3'300'000U);
}

TEST_F(SnapshotTest, ALeaderThatServesADamagedTableStops) {
  leader_.close();
  remove_path(leader_.get_store_directory() / "manifest");
  leader_.reopen();
  add_rows(leader_, 1, 1);
  flip_byte(list_files(leader_.get_store_directory(), ".sst").at(0), 100);
  store_chunk(fetch_chunk(leader_));
  leader_.get_store().serve_snapshot_request(1, 1, follower_.get_store().get_snapshot_request());
  EXPECT_EQ(leader_.wait_for_failure().code(), absl::StatusCode::kDataLoss);
}

TEST_F(SnapshotTest, IgnoresMalformedMessages) {
  const std::string chunk = fetch_chunk(leader_);
  for (size_t size = 0; size < chunk.size(); size += 3) {
    const std::string garbage = make_random_bytes(size, size);
    for (const std::string& bytes : {chunk.substr(0, size), garbage, wrap_in_envelope(garbage)}) {
      ASSERT_FALSE(store_chunk(bytes));
      leader_.get_store().serve_snapshot_request(1, 1, bytes);
      leader_.wait_for_event();
    }
  }
  finish_transfer(leader_);
}

TEST_F(SnapshotTest, RejectsAFileThatMatchesItsChecksumButIsNoTable) {
  const std::string file = make_random_bytes(5000, 1);
  Manifest manifest{.index = 1};
  manifest.runs[kItemFamily] = {{TableInfo{1, file.size(), extend_crc64(0, file), 32, "a", "b", 1}}};
  const std::string bytes = encode_manifest(manifest);
  const uint64_t checksum = extend_crc64(0, bytes);
  const FileChunk chunk{1, checksum, bytes.size(), {{kManifestId, 0, bytes}, {1, 0, file}}};
  EXPECT_FALSE(store_chunk(wrap_in_envelope(encode(chunk))));
  finish_transfer(leader_);
}

}  // namespace
}  // namespace tideline
