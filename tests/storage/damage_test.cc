// What a node keeps after damage to its files, and what it refuses to start or to run without.
#include <algorithm>
#include <thread>

#include "storage/test_node.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr EpochIndex kCheckpointIndex = 8;
constexpr EpochIndex kLastIndex = 10;

// Returns the relative path and the content of everything under `directory`.
std::map<Path, std::string> read_tree(const Path& directory) {
  std::map<Path, std::string> contents;
  if (!path_exists(directory)) return contents;
  contents[""] = "";
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    contents[entry.path().lexically_relative(directory)] = entry.is_regular_file() ? read_file(entry) : "";
  }
  return contents;
}

// Every shard has a vote, a checkpoint with one row, and two later epochs. The log has several segments.
class DamageTest : public ::testing::Test {
 protected:
  DamageTest() {
    node_.reopen();
    for (ShardId shard = 0; shard < TestNode::kShardCount; ++shard) {
      node_.get_log().append_vote_state(shard, {5, 1, 0});
      append_epochs(shard, 1, kCheckpointIndex);
      node_.get_store(shard).write_row(make_key("p", "a"), Value::make_bytes(row_));
      node_.save_checkpoint(kCheckpointIndex, "", shard);
    }
    for (ShardId shard = 0; shard < TestNode::kShardCount; ++shard) {
      // Each start begins a segment.
      node_.reopen();
      append_epochs(shard, kCheckpointIndex + 1, kLastIndex);
    }
    node_.reopen();
    node_.close();
  }

  void append_epochs(ShardId shard, EpochIndex first_index, EpochIndex last_index) {
    for (EpochIndex index = first_index; index <= last_index; ++index) {
      node_.append_epoch(shard, index, 5, std::string(5000, '.'));
      node_.sync_log();
    }
  }

  // Counts from the end: 0 is empty, and 1, 2 and 3 have the last epochs of shards 2, 1 and 0.
  Path get_segment(size_t age) const { return list_files(node_.get_log_directory(), ".log").rbegin()[age]; }
  Path get_table() const { return list_files(node_.get_store_directory(), ".sst").at(0); }

  // Describes each replica as "checkpoint+epochs", followed by "!" if it has to recover, or by "<" and the
  // index of the last epoch that it has lost.
  std::vector<std::string> reopen_and_describe() {
    node_.reopen();
    std::vector<std::string> descriptions;
    for (const StoredReplica& replica : node_.replicas) {
      const VoteState& vote_state = replica.log.vote_state;
      std::string& description = descriptions.emplace_back(std::to_string(replica.checkpoint.index) + "+" +
                                                           std::to_string(replica.log.epochs.size()));
      if (vote_state.is_damaged()) {
        description += "!";
      } else if (vote_state.min_log_end != LogEnd()) {
        EXPECT_EQ(vote_state.min_log_end.term, 5U);
        description += "<" + std::to_string(vote_state.min_log_end.index);
      }
    }
    return descriptions;
  }

  // Also expects that the votes and the record are kept, and that a restart changes nothing.
  void expect_replicas(const std::vector<std::string>& expected) {
    for (int start = 0; start < 2; ++start) {
      EXPECT_EQ(reopen_and_describe(), expected);
      EXPECT_EQ(node_.storage->get_recovered_record(), TestNode::kInitialRecord);
      for (const StoredReplica& replica : node_.replicas) {
        EXPECT_EQ(replica.log.vote_state.term, 5U);
        EXPECT_EQ(replica.log.vote_state.voted_for, 1);
      }
    }
  }

  // Stops the repair at each of its syncs in turn, on a fresh copy of the damaged directory.
  void expect_replicas_after_any_interruption(const std::vector<std::string>& expected) {
    const Path copy = directory_.string() + ".damaged";
    fs::copy(directory_, copy, fs::copy_options::recursive);
    size_t sync_count = 0;
    for (bool is_complete = false; !is_complete; ++sync_count) {
      ASSERT_LT(sync_count, 1000U);
      SCOPED_TRACE(sync_count);
      node_.close();
      fs::remove_all(directory_);
      fs::copy(copy, directory_, fs::copy_options::recursive);
      node_.file_system.set_remaining_sync_count(sync_count);
      is_complete = node_.try_open().ok();
      node_.file_system.set_remaining_sync_count(SIZE_MAX);
      expect_replicas(expected);
    }
    EXPECT_GT(sync_count, 10U);
  }

  TestNode node_;
  const Path directory_ = node_.config.location.directory;
  const std::string row_ = make_random_bytes(1000, 1);
};

TEST_F(DamageTest, ADamagedManifestCostsOnlyItsShard) {
  flip_byte(node_.get_store_directory() / "manifest", 12);
  expect_replicas_after_any_interruption({"0+0<10", "8+2", "8+2"});
}

TEST_F(DamageTest, AStartCountsTheDamageThatItFinds) {
  const auto reopen_and_count = [&] {
    node_.reopen();
    const std::vector counts{node_.get_statistic("store_rebuilds_total"),
                             node_.get_statistic("log_repairs_total")};
    node_.close();
    return counts;
  };
  EXPECT_THAT(reopen_and_count(), ElementsAre(0, 0));
  remove_path(get_table());
  EXPECT_THAT(reopen_and_count(), ElementsAre(1, 0));
  flip_byte(get_segment(3), 20);
  EXPECT_THAT(reopen_and_count(), ElementsAre(0, 1));
  EXPECT_THAT(reopen_and_count(), ElementsAre(0, 0));
}

// The log has no gap, but it also has none behind a snapshot that no epoch has followed yet.
TEST_F(DamageTest, AMissingManifestIsNotTakenForAnEmptyStore) {
  remove_path(node_.get_store_directory() / "manifest");
  expect_replicas_after_any_interruption({"0+0<10", "8+2", "8+2"});
}

TEST_F(DamageTest, AMissingTableCostsOnlyItsShard) {
  remove_path(get_table());
  expect_replicas({"0+0<10", "8+2", "8+2"});
}

TEST_F(DamageTest, DamageThatAReadFindsCostsOnlyItsShard) {
  flip_byte(get_table(), 500);
  node_.reopen();
  node_.get_store().start_read(1, make_key("p", "a"));
  node_.poll_store();
  EXPECT_EQ(node_.wait_for_failure().code(), absl::StatusCode::kDataLoss);
  node_.close();
  expect_replicas_after_any_interruption({"0+0<10", "8+2", "8+2"});
}

// The node's host rebuilds a store whose table a read finds damaged.
class RunningDamageTest : public DamageTest {
 protected:
  RunningDamageTest() {
    node_.config.on_damaged_store = [this](ShardId shard, const StorageError& damage) {
      const std::lock_guard lock(mutex_);
      EXPECT_EQ(shard, 0);
      damage_.emplace(damage);
    };
  }
  ~RunningDamageTest() override { node_.close(); }

  void start_rebuild() {
    node_.get_store().set_serving(true);
    node_.get_store().start_read(1, make_key("p", "a"));
    node_.poll_store();
    std::optional<StorageError> damage;
    wait_until([&] {
      const std::lock_guard lock(mutex_);
      return (damage = std::exchange(damage_, std::nullopt)).has_value();
    });
    is_rebuilt_ = false;
    node_.storage->rebuild_store(0, damage.value_or(StorageError({}, "")), [this](StoredReplica replica) {
      node_.replicas[0] = std::move(replica);
      is_rebuilt_ = true;
    });
  }

  std::mutex mutex_;
  std::optional<StorageError> damage_;
  std::atomic<bool> is_rebuilt_ = false;
};

TEST_F(RunningDamageTest, TheStoreStartsEmptyWithABoundAndTheOthersKeepRunning) {
  flip_byte(get_table(), 500);
  node_.reopen();
  for (const EpochIndex last_index : {kLastIndex + 1, kLastIndex + 2}) {
    // The bound must cover an epoch that is submitted but not synced, and buffered rows must be freed.
    node_.get_store().write_row(make_key("p", "buffered"), Value::make_bytes(row_));
    node_.append_epoch(0, last_index, 5, "unsynced");
    node_.get_log().submit_batch();
    start_rebuild();
    wait_until([&] { return is_rebuilt_.load(); });
    EXPECT_EQ(node_.replicas[0].checkpoint.index, 0U);
    EXPECT_EQ(node_.replicas[0].log.vote_state.min_log_end, (LogEnd{5, last_index}));
    EXPECT_EQ(node_.replicas[0].log.vote_state.voted_for, 1);
    wait_until([&] { return node_.get_statistic("store_write_buffer_bytes") == 0; });
    EXPECT_FALSE(path_exists(directory_ / "corrupt"));

    node_.get_store(1).write_row(make_key("p", "b"), Value::make_bytes(row_));
    node_.save_checkpoint(kCheckpointIndex + last_index - kLastIndex, "", 1);
    append_epochs(0, 1, last_index);
    node_.get_store().write_row(make_key("p", "a"), Value::make_bytes(row_));
    node_.save_checkpoint(last_index - 1);
    if (last_index == kLastIndex + 1) flip_byte(get_table(), 500);
  }
  EXPECT_EQ(node_.get_statistic("store_rebuilds_total"), 2);
  expect_replicas({"11+1<12", "10+0", "8+2"});
}

TEST_F(RunningDamageTest, ACheckpointOfTheNewStoreWaitsForItsEpochs) {
  flip_byte(get_table(), 500);
  node_.reopen();
  start_rebuild();
  wait_until([&] { return is_rebuilt_.load(); });
  // The rebuild's own records must not count for this one, which is not even submitted.
  node_.append_epoch(0, 1, 5, "first");
  node_.get_store().write_row(make_key("p", "a"), Value::make_bytes(row_));
  node_.get_store().start_checkpoint({.index = 1});
  wait_until([&] { return !list_files(node_.get_store_directory(), ".sst").empty(); });
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  EXPECT_FALSE(path_exists(node_.get_store_directory() / "manifest"));
  node_.sync_log();
  wait_until([&] { return path_exists(node_.get_store_directory() / "manifest"); });
}

TEST_F(RunningDamageTest, AStartCompletesAnInterruptedRebuild) {
  flip_byte(get_table(), 500);
  node_.reopen();
  node_.file_system.fail_sync("damaged", EIO);
  start_rebuild();
  EXPECT_FALSE(node_.wait_for_failure().ok());
  node_.close();
  EXPECT_FALSE(is_rebuilt_);
  expect_replicas({"0+0<10", "8+2", "8+2"});
}

TEST_F(DamageTest, ARecoveredReplicaStaysRecovered) {
  remove_path(get_table());
  node_.reopen();
  append_epochs(0, 1, 3);
  node_.get_log().append_vote_state(0, {5, 1, 0});
  node_.sync_log();
  expect_replicas({"0+3", "8+2", "8+2"});
}

TEST_F(DamageTest, ADiscardedStoreStaysUntilASnapshotArrivesAndLeavesBeforeItsTables) {
  TestNode leader;
  leader.reopen();
  leader.put_bytes("p", "a", make_random_bytes(100'000, 2));
  leader.save_checkpoint(20);
  const Path kept_table = node_.get_store_directory() / "incoming/damaged" / get_table().filename();
  flip_byte(node_.get_store_directory() / "manifest", 12);
  node_.reopen();
  node_.reopen();
  EXPECT_TRUE(path_exists(kept_table));
  // The first chunk has only the manifest.
  leader.get_store().serve_snapshot_request(1, 1, node_.get_store().get_snapshot_request());
  node_.get_store().store_snapshot_chunk(1, std::get<SnapshotChunkRead>(leader.wait_for_event()).chunk);
  EXPECT_TRUE(std::holds_alternative<SnapshotChunkStored>(node_.wait_for_event()));
  EXPECT_THAT(list_directory(node_.get_store_directory() / "incoming"), IsEmpty());
}

TEST_F(DamageTest, ADiscardedStoreLeavesAtTheFirstCheckpoint) {
  flip_byte(node_.get_store_directory() / "manifest", 12);
  node_.reopen();
  // Loading filters publishes a version, and wakes the worker. A removal here would race with a snapshot's.
  node_.poll_store();
  const size_t wake_count = node_.wake_count;
  node_.get_store().set_serving(true);
  wait_until([&] { return node_.wake_count > wake_count; });
  EXPECT_TRUE(path_exists(node_.get_store_directory() / "incoming/damaged"));
  append_epochs(0, 1, 1);
  node_.save_checkpoint(1);
  EXPECT_FALSE(path_exists(node_.get_store_directory() / "incoming/damaged"));
}

TEST_F(DamageTest, ASegmentThatCheckpointsCoverCostsNothing) {
  flip_byte(get_segment(4), 34);
  expect_replicas_after_any_interruption({"8+2", "8+2", "8+2"});
}

TEST_F(DamageTest, AnOlderSegmentCostsOnlyTheEpochsOfTheShardsThatNeedIt) {
  flip_byte(get_segment(3), kPageBytes + 500);
  expect_replicas_after_any_interruption({"8+0<10", "8+2", "8+2"});
  EXPECT_EQ(node_.read_row(make_key("p", "a")), encode(Value::make_bytes(row_)));
}

TEST_F(DamageTest, AReplicaWithoutEpochsKeepsItsCheckpointOnlyIfASnapshotFitsBesideIt) {
  flip_byte(get_segment(2), kPageBytes + 500);
  node_.file_system.available_bytes =
      node_.config.options.log_retention_bytes + get_file_size(get_table()) * 3 / 2;
  expect_replicas_after_any_interruption({"8+0<10", "0+0<10", "8+2"});
}

TEST_F(DamageTest, DamageInTheLastSegmentMakesAllReplicasRecoverFromWhatPrecedesIt) {
  remove_path(get_segment(0));
  flip_byte(get_segment(0), 3 * kPageBytes + 500);
  expect_replicas_after_any_interruption({"8+2!", "8+2!", "8+1!"});
}

TEST_F(DamageTest, DamagedHeadersOfTheLastSegmentsMakeAllReplicasRecoverOnce) {
  flip_byte(get_segment(0), 34);
  flip_byte(get_segment(1), 34);
  expect_replicas_after_any_interruption({"8+2!", "8+2!", "8+0!"});
  node_.get_log().append_vote_state(0, {5, 1, 0});
  node_.sync_log();
  expect_replicas({"8+2", "8+2!", "8+0!"});
}

TEST_F(DamageTest, OneCopyOfTheIdentityOrTheRecordCostsNothing) {
  for (const char* name : {"identity", "record", "data/identity", "data/record"}) {
    SCOPED_TRACE(name);
    const std::string content = read_file(directory_ / name);
    for (const auto& damage : {+[](const Path& path) { flip_byte(path, 9); }, &remove_path}) {
      damage(directory_ / name);
      expect_replicas({"8+2", "8+2", "8+2"});
      node_.close();
      EXPECT_EQ(read_file(directory_ / name), content);
    }
  }
}

TEST_F(DamageTest, WithoutARecordAllReplicasRecoverFromTheirData) {
  for (const char* name : {"record", "data/record"}) flip_byte(directory_ / name, 9);
  EXPECT_THAT(reopen_and_describe(), ElementsAre("8+2!", "8+2!", "8+2!"));
  EXPECT_EQ(node_.storage->get_recovered_record(), std::nullopt);
}

TEST_F(DamageTest, DataOfAnUnknownOwnerIsRefusedUnchanged) {
  for (const char* name : {"identity", "data/identity"}) flip_byte(directory_ / name, 9);
  const auto contents = read_tree(directory_);
  EXPECT_THAT(node_.try_open().ToString(), HasSubstr("has no intact identity file"));
  EXPECT_THAT(NodeStorage::declare_loss(node_.config.location).ToString(), HasSubstr("no intact identity"));
  EXPECT_TRUE(read_tree(directory_) == contents);
}

TEST_F(DamageTest, ALossCannotBeDeclaredIfNothingIsMissing) {
  EXPECT_THAT(NodeStorage::declare_loss(node_.config.location).ToString(), HasSubstr("lacks no directory"));
  expect_replicas({"8+2", "8+2", "8+2"});
}

TEST_F(DamageTest, ACopyMadeWithHardLinksSurvivesRecyclingAndCompaction) {
  const Path copy = directory_.string() + ".copy";
  node_.reopen();
  // A table of this size would be truncated in steps.
  node_.put_bytes("p", "b", make_random_bytes(3 << 20, 1));
  node_.save_checkpoint(kCheckpointIndex);
  node_.close();
  fs::copy(directory_, copy, fs::copy_options::recursive | fs::copy_options::create_hard_links);
  const auto contents = read_tree(copy);
  std::vector<Path> replaced_files = list_files(node_.get_store_directory(), ".sst");
  replaced_files.push_back(get_segment(0));
  node_.reopen();
  for (EpochIndex index = kLastIndex + 1; std::ranges::any_of(replaced_files, path_exists); ++index) {
    ASSERT_LT(index, 1000U);
    node_.append_epoch(0, index, 5, std::string(100'000, '.'));
    node_.sync_log();
    node_.put_bytes("p", "b", make_random_bytes(3 << 20, index));
    for (ShardId shard = 0; shard < TestNode::kShardCount; ++shard) node_.save_checkpoint(index, "", shard);
  }
  node_.close();
  EXPECT_TRUE(read_tree(copy) == contents);
}

struct MissingVolume {
  const char* name;
  const char* relative_path;
  // The replicas after the loss is declared.
  std::vector<std::string> expected_replicas;
  bool keeps_record;
};

class MissingVolumeTest : public DamageTest, public ::testing::WithParamInterface<MissingVolume> {
 protected:
  const Path path_ = directory_.parent_path() / GetParam().relative_path;
  const Path moved_path_ = directory_.parent_path() / "volume";
};

TEST_P(MissingVolumeTest, IsRefusedUnchangedAndOpensWhenItReturns) {
  fs::rename(path_, moved_path_);
  // A missing directory, an empty mount point, and a newly formatted volume.
  for (const Path& created_directory : {path_.parent_path(), path_, path_ / "lost+found"}) {
    fs::create_directory(created_directory);
    const auto contents = read_tree(directory_);
    EXPECT_THAT(node_.try_open().ToString(), HasSubstr(path_.string() + " is missing or has no data"));
    EXPECT_TRUE(read_tree(directory_) == contents);
  }
  fs::remove_all(path_);
  fs::rename(moved_path_, path_);
  expect_replicas({"8+2", "8+2", "8+2"});
}

TEST_P(MissingVolumeTest, IsRebuiltAfterItsLossIsDeclared) {
  // Checkpoints cover these segments, so the log could have recycled them.
  while (list_files(node_.get_log_directory(), ".log").size() > 4)
    remove_path(list_files(node_.get_log_directory(), ".log").front());
  remove_path(path_);
  ASSERT_EQ(NodeStorage::declare_loss(node_.config.location), absl::OkStatus());
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(reopen_and_describe(), GetParam().expected_replicas);
    EXPECT_EQ(node_.storage->get_recovered_record().has_value(), GetParam().keeps_record);
  }
}

INSTANTIATE_TEST_SUITE_P(
    DamageTest, MissingVolumeTest,
    ::testing::Values(MissingVolume{"All", "node", {"0+0!", "0+0!", "0+0!"}, false},
                      MissingVolume{"Data", "node/data", {"0+0!", "0+0!", "0+0!"}, true},
                      MissingVolume{"Log", "node/data/log", {"8+0!", "8+0!", "8+0!"}, true},
                      MissingVolume{"Store", "node/data/shard-1", {"8+2", "0+0<10", "8+2"}, true}),
    [](const auto& info) { return info.param.name; });

struct Removal {
  const char* name;
  std::function<void(const Path& directory)> remove_files;
};

class RemovalTest : public DamageTest, public ::testing::WithParamInterface<Removal> {};

TEST_P(RemovalTest, StopsAnIdleNodeAndReportsNoCorruption) {
  node_.reopen();
  GetParam().remove_files(directory_);
  EXPECT_THAT(node_.wait_for_failure().ToString(), HasSubstr("was removed or replaced"));
  EXPECT_FALSE(path_exists(directory_ / "corrupt"));
}

class OpenSegmentRemovalTest : public RemovalTest {};

TEST_P(OpenSegmentRemovalTest, LetsNoFurtherSyncCount) {
  node_.reopen();
  GetParam().remove_files(directory_);
  node_.append_epoch(0, kLastIndex + 1, 5, "epoch");
  const LogSequence sequence = node_.get_log().submit_batch();
  EXPECT_THAT(node_.wait_for_failure().ToString(), HasSubstr("was removed or replaced"));
  EXPECT_LT(node_.storage->get_synced_sequence(), sequence);
}

void remove_last_segment(const Path& directory) {
  remove_path(list_files(directory / "data/log", ".log").back());
}

void rename_directory(const Path& directory) { fs::rename(directory, directory.string() + ".old"); }

void replace_with_copy(const Path& directory) {
  fs::copy(directory, directory.string() + ".new", fs::copy_options::recursive);
  rename_directory(directory);
  fs::rename(directory.string() + ".new", directory);
}

INSTANTIATE_TEST_SUITE_P(
    DamageTest, RemovalTest,
    ::testing::Values(
        Removal{"LastSegment", remove_last_segment},
        Removal{"OlderSegment",
                [](const Path& path) { remove_path(list_files(path / "data/log", ".log")[1]); }},
        Removal{"Manifest", [](const Path& path) { remove_path(path / "data/shard-1/manifest"); }},
        Removal{"Table",
                [](const Path& path) { remove_path(list_files(path / "data/shard-1", ".sst").at(0)); }},
        Removal{"Store", [](const Path& path) { remove_path(path / "data/shard-2"); }},
        Removal{"Record", [](const Path& path) { remove_path(path / "data/record"); }},
        Removal{"Identity", [](const Path& path) { remove_path(path / "identity"); }},
        Removal{"ReplacedDirectory", replace_with_copy}),
    [](const auto& info) { return info.param.name; });

INSTANTIATE_TEST_SUITE_P(DamageTest, OpenSegmentRemovalTest,
                         ::testing::Values(Removal{"LastSegment", remove_last_segment},
                                           Removal{"RemovedDirectory", remove_path},
                                           Removal{"RenamedDirectory", rename_directory},
                                           Removal{"ReplacedDirectory", replace_with_copy}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace tideline
