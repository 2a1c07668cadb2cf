// The migration of whole directories of each release: its results, its refusals and damaged files.
#include <fcntl.h>

#include <fstream>

#include "migration/released_node.h"
#include "protocol/replication/applier.h"
#include "storage/io/checksum.h"
#include "storage/log/local_witness.h"
#include "storage/log/log_format.h"
#include "storage/migration/legacy/log_format.h"
#include "storage/migration/legacy/manifest.h"
#include "storage/table/table.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

using ::testing::HasSubstr;

void swap_paths(const Path& left, const Path& right) {
  ASSERT_EQ(renameat2(AT_FDCWD, left.c_str(), AT_FDCWD, right.c_str(), RENAME_EXCHANGE), 0);
}

// Returns the frames of the segment `bytes`.
std::vector<Frame> list_frames(std::string_view bytes) {
  std::vector<Frame> frames;
  for (std::optional<Frame> frame = parse_frame(bytes, 0, std::nullopt); frame;) {
    frames.push_back(*frame);
    frame = parse_frame(bytes, frame->header.offset + get_frame_size(frame->body.size()), frame->header.salt);
  }
  return frames;
}

std::string make_frame(FrameHeader header, std::string_view body) {
  header.body_size = body.size();
  std::string frame(get_frame_size(body.size()), '\0');
  body.copy(&frame[sizeof(header)], body.size());
  seal_frame(frame.data(), header);
  return frame;
}

// The parameter is the format version.
class MigrationTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  MigrationTest() : intact_replicas_(node_.start_and_describe()) {
    EXPECT_FALSE(node_.is_rebuilt());
    const Epoch& last_epoch = node_.replicas[0].log.epochs.at(node_.replicas[0].log.epochs.size() - 1);
    log_end_ = {last_epoch.term, last_epoch.index};
    node_.restore_fixture();
  }

  void expect_refusal(const std::string& message) {
    const FileContents files = read_files(directory_);
    EXPECT_THAT(node_.try_start().ToString(), HasSubstr(message));
    EXPECT_TRUE(read_files(directory_) == files);
  }
  void expect_intact_node() { EXPECT_EQ(node_.start_and_describe(), intact_replicas_); }
  // Shard 0 has lost its store and still knows the end of its log, and the other shards are intact.
  void expect_lost_store() {
    std::vector<std::string> replicas = node_.start_and_describe();
    EXPECT_EQ(node_.replicas[0].checkpoint.index, 0U);
    EXPECT_EQ(node_.replicas[0].log.vote_state.min_log_end, log_end_);
    replicas[0] = intact_replicas_[0];
    EXPECT_EQ(replicas, intact_replicas_);
  }
  void expect_lost_log_end() {
    ASSERT_EQ(node_.try_start(), absl::OkStatus());
    for (const StoredReplica& replica : node_.replicas) {
      EXPECT_TRUE(replica.log.vote_state.is_damaged());
      EXPECT_GT(replica.checkpoint.index, 0U);
    }
  }

  legacy::Manifest read_old_manifest() {
    const legacy::OwnerCheck owner{legacy::decode_identity(read_payload(directory_ / "identity"))
                                       .value_or(legacy::Identity())
                                       .convert_identity(),
                                   /*accepts_unowned_files=*/true};
    const auto file =
        legacy::read_owned_file(node_.file_system, store_ / "manifest", "the manifest of shard-0", owner);
    return legacy::decode_manifest(file ? file->payload : "").value_or(legacy::Manifest());
  }
  std::string read_payload(const Path& path) {
    return legacy::read_envelope(node_.file_system, path).value_or(legacy::Envelope()).payload;
  }
  Path get_request_table(size_t run_index) {
    return get_table_path(store_, read_old_manifest().runs[kRequestFamily].at(run_index).at(0).file_id);
  }
  Path get_last_segment() const { return list_files(node_.get_log_directory(), ".log").back(); }
  // Appends a frame with `record` to the last segment, and returns the frame's offset.
  uint64_t append_record(const legacy::LogRecord& record) const {
    FrameHeader header = list_frames(read_file(get_last_segment())).back().header;
    header.offset += get_frame_size(header.body_size);
    overwrite_file(get_last_segment(), header.offset, make_frame(header, encode(record)));
    return header.offset;
  }
  // Leaves what `init` had created under the mount point of shard 0.
  void unmount_store() const {
    fs::create_directory(volume_);
    if (GetParam() > 2) std::ofstream(volume_ / "present").flush();
    swap_paths(store_, volume_);
  }

  ReleasedNode node_{GetParam()};
  const Path directory_ = node_.get_directory();
  const Path store_ = node_.get_store_directory();
  const Path volume_ = directory_.string() + ".volume";
  const std::vector<std::string> intact_replicas_;
  LogEnd log_end_;
};

TEST_P(MigrationTest, ReplicasWithDifferentCheckpointsConvertEpochsIdentically) {
  std::map<std::tuple<ShardId, Term, EpochIndex>, std::pair<std::string, EpochIndex>> first_results;
  size_t compared_count = 0;
  for (NodeId id = 0; id < node_.topology.nodes.size(); ++id) {
    ReleasedNode node(GetParam(), id);
    ASSERT_EQ(node.try_start(), absl::OkStatus());
    for (const auto& [shard, store, checkpoint, log] : node.replicas) {
      for (const Epoch& epoch : log.epochs) {
        const auto& [payload, checkpoint_index] =
            first_results.try_emplace({shard, epoch.term, epoch.index}, *epoch.payload, checkpoint.index)
                .first->second;
        EXPECT_EQ(*epoch.payload, payload);
        compared_count += checkpoint_index != checkpoint.index;
      }
    }
  }
  EXPECT_GT(compared_count, 10U);
}

TEST_P(MigrationTest, NoOldItemIsKnownToBeHistory) {
  ASSERT_EQ(node_.try_start(), absl::OkStatus());
  for (const auto& [shard, store, checkpoint, log] : node_.replicas) {
    LogState state;
    ASSERT_TRUE(decode_checkpoint(checkpoint, state));
    for (const Epoch& epoch : log.epochs)
      ASSERT_TRUE(state.apply_epoch(
          epoch, [](const RowKey&, const Value&, const RowVersion&) {}, [] {}));
    EXPECT_THAT(state.get_retention().horizons.history_scope.plain_prefixes, testing::ElementsAre(""));
  }
}

TEST_P(MigrationTest, KeepsCheckpointedEpochsForAFollowerThatIsBehind) {
  // The later fixtures have recycled the segments in which the packing last restarted.
  append_record({.position = {1, read_old_manifest().index}, .payload = encode(legacy::EpochHeader{2})});
  ASSERT_EQ(node_.try_start(), absl::OkStatus());
  EXPECT_EQ(node_.read_log(0, node_.replicas[0].checkpoint.index).size(), 1U);
}

TEST_P(MigrationTest, ChangesNothingInAMigratedDirectory) {
  ASSERT_EQ(migrate_data_directory(node_.config), absl::OkStatus());
  const FileContents files = read_files(directory_);
  ASSERT_EQ(migrate_data_directory(node_.config), absl::OkStatus());
  EXPECT_TRUE(read_files(directory_) == files);
}

TEST_P(MigrationTest, TheStorageRefusesADirectoryUntilItsMigrationIsComplete) {
  const FileContents files = read_files(directory_);
  EXPECT_EQ(node_.try_open().code(), absl::StatusCode::kFailedPrecondition);
  EXPECT_TRUE(read_files(directory_) == files);
  node_.file_system.fail_write(".sst", ENOSPC);
  EXPECT_THAT(node_.try_start().ToString(), HasSubstr("No space left"));
  EXPECT_EQ(node_.try_open().code(), absl::StatusCode::kFailedPrecondition);
  expect_intact_node();
}

TEST_P(MigrationTest, RefusesAnotherNodeOrCluster) {
  node_.config.location.node = 1;
  expect_refusal(R"(belongs to node "virginia-1")");
  node_.config.location.cluster_id = "staging";
  expect_refusal("belongs to cluster");
}

TEST_P(MigrationTest, RefusesAVolumeWithoutSpace) {
  node_.file_system.available_bytes = 32 << 10;
  const FileContents files = read_files(directory_);
  EXPECT_THAT(node_.try_start().ToString(), HasSubstr("MiB of free space on the volume of"));
  // It has only removed the spare segment and unreferenced tables, as the earlier release would.
  EXPECT_TRUE(std::ranges::includes(files, read_files(directory_)));
  node_.file_system.available_bytes = 1 << 20;
  expect_intact_node();
}

TEST_P(MigrationTest, RefusesSwappedShardDirectories) {
  swap_paths(store_, directory_ / "data/shard-1");
  expect_refusal(GetParam() < 4 ? "has items of shard 1, not of shard 0" : R"(is "the manifest of shard-1")");
}

TEST_P(MigrationTest, RefusesAnUnmountedStoreUntilItsLossIsDeclared) {
  unmount_store();
  expect_refusal("shard-0 is missing or has no data");
  ASSERT_EQ(node_.declare_loss(), absl::OkStatus());
  expect_lost_store();
}

TEST_P(MigrationTest, RefusesAStoreThatIsUnmountedWhenItResumes) {
  node_.file_system.fail_sync(".sst", EIO);
  ASSERT_FALSE(node_.try_start().ok());
  unmount_store();
  expect_refusal("shard-0 is missing or has no data");
  swap_paths(store_, volume_);
  expect_intact_node();
}

TEST_P(MigrationTest, RefusesAnUnmountedLogUntilItsLossIsDeclared) {
  fs::create_directory(volume_);
  swap_paths(node_.get_log_directory(), volume_);
  expect_refusal("data/log is missing or has no data");
  ASSERT_EQ(node_.declare_loss(), absl::OkStatus());
  expect_lost_log_end();
}

TEST_P(MigrationTest, RefusesAnUnmountedDataVolumeUntilItsLossIsDeclared) {
  fs::create_directory(volume_);
  swap_paths(directory_ / "data", volume_);
  expect_refusal("data is missing or has no data");
  ASSERT_EQ(node_.declare_loss(), absl::OkStatus());
  ASSERT_EQ(node_.try_start(), absl::OkStatus());
  EXPECT_TRUE(node_.is_rebuilt());
}

TEST_P(MigrationTest, RefusesAMountPointWithAnOlderCopy) {
  std::ofstream(directory_ / "data/shard-0.mounted").flush();
  expect_refusal("shard-0, which is not mounted");
}

TEST_P(MigrationTest, ANeedlessRebuildChangesNothing) {
  const FileContents files = read_files(directory_);
  EXPECT_THAT(node_.declare_loss().ToString(), HasSubstr("lacks no directory"));
  EXPECT_TRUE(read_files(directory_) == files);
}

TEST_P(MigrationTest, AStoreThatIsMountedOnlyAfterTheMigrationIsRefused) {
  expect_intact_node();
  node_.close();
  fs::copy(node_.get_fixture_directory() / "data/shard-0", volume_);
  swap_paths(store_, volume_);
  expect_refusal("manifest predates the migration");
  remove_path(store_ / "manifest");
  std::ofstream(store_ / "checkpointed").flush();
  expect_lost_store();
}

TEST_P(MigrationTest, ALogFromBeforeTheMigrationIsDamagedAfterIt) {
  expect_intact_node();
  node_.close();
  fs::copy(node_.get_fixture_directory() / "data/log", volume_);
  swap_paths(node_.get_log_directory(), volume_);
  expect_lost_log_end();
  EXPECT_TRUE(node_.replicas[0].log.epochs.empty());
}

TEST_P(MigrationTest, RefusesFormatVersionOne) {
  append_record({.position = {log_end_.term, log_end_.index + 1}, .payload = "\1 epoch"});
  expect_refusal("log has records of format version 1");
  const Path table = get_request_table(0);
  overwrite_file(table, get_file_size(table) - 8, "\xF7\xCF\xF4\x85\xB7\x41\xE2\x88");
  expect_refusal(".sst has format version 1");
  const std::string identity = wrap_in_envelope(read_payload(directory_ / "identity"), 1);
  remove_path(directory_ / "data/identity");
  std::ofstream(directory_ / "identity") << identity;
  expect_refusal("identity has format version 1");
}

TEST_P(MigrationTest, RefusesAnIntactEpochThatItCannotConvert) {
  const std::string payload = encode(legacy::EpochHeader{2}) + "\x7F truncated record";
  append_record({.position = {log_end_.term, log_end_.index + 1}, .payload = payload});
  expect_refusal("cannot convert epoch " + std::to_string(log_end_.index + 1) + " of shard 0");
}

TEST(VersionFourMigrationTest, RefusesAStoreThatWasNotMountedDuringThePreviousUpgrade) {
  const ReleasedNode earlier_node(3);
  ReleasedNode node(4);
  swap_paths(node.get_store_directory(), earlier_node.get_store_directory());
  const Path marker = node.get_directory() / "data/shard-0.upgraded-empty";
  std::ofstream(marker).flush();
  EXPECT_THAT(node.try_start().ToString(), HasSubstr("was not mounted during the upgrade"));
  remove_path(marker);
  ASSERT_EQ(node.try_start(), absl::OkStatus());
  EXPECT_TRUE(node.is_rebuilt());
}

TEST_P(MigrationTest, ADamagedStoreIsLeftToItsPeers) {
  const std::vector<std::function<void()>> faults = {
      [&] { flip_byte(store_ / "manifest", 20); },
      [&] { remove_path(store_ / "manifest"); },
      [&] { remove_path(get_request_table(0)); },
      [&] { flip_byte(get_request_table(0), 20); },
      [&] { fs::resize_file(get_request_table(0), 20); },
      [&] { overwrite_file(get_request_table(0), 0, read_file(get_request_table(1)).substr(0, 100)); },
      [&] {
        std::ofstream(directory_ / "corrupt")
            << wrap_in_envelope("corrupt data: checksum mismatch in /old/data/shard-0/1.sst", GetParam());
      }};
  for (size_t index = 0; index < faults.size(); ++index) {
    SCOPED_TRACE(index);
    node_.restore_fixture();
    faults[index]();
    expect_lost_store();
  }
}

TEST_P(MigrationTest, OneCopyOfTheIdentityAndOfTheRecordSuffices) {
  for (const char* name : {"identity", "record", "data/identity", "data/record"}) {
    SCOPED_TRACE(name);
    node_.restore_fixture();
    // Version 2 has only one copy, and must ignore a damaged second one.
    if (GetParam() > 2 || !path_exists(directory_ / name))
      std::ofstream(directory_ / name) << "damaged bytes";
    expect_intact_node();
  }
}

TEST_P(MigrationTest, ALostRecordMakesAllReplicasRecover) {
  for (const char* name : {"record", "data/record"}) remove_path(directory_ / name);
  expect_lost_log_end();
}

TEST_P(MigrationTest, AMissingSegmentLosesOnlyEpochs) {
  const std::vector<Path> segments = list_files(node_.get_log_directory(), ".log");
  append_record({.position = {log_end_.term, ++log_end_.index}, .payload = encode(legacy::EpochHeader{2})});
  remove_path(segments.at(segments.size() - 2));
  ASSERT_EQ(node_.try_start(), absl::OkStatus());
  const StoredReplica& replica = node_.replicas[0];
  EXPECT_GT(replica.checkpoint.index, 0U);
  EXPECT_EQ(replica.log.vote_state.min_log_end, log_end_);
  EXPECT_FALSE(replica.log.vote_state.is_damaged());
}

TEST_P(MigrationTest, ATornLastFrameIsDroppedButADamagedEarlierOneLosesTheLogEnd) {
  const legacy::LogRecord record{.kind = legacy::LogRecord::Kind::kDiscardEpochs};
  flip_byte(get_last_segment(), append_record(record));
  expect_intact_node();
  node_.restore_fixture();
  const uint64_t offset = append_record(record);
  append_record(record);
  flip_byte(get_last_segment(), offset);
  expect_lost_log_end();
  node_.restore_fixture();
  flip_byte(get_last_segment(), 0);
  expect_lost_log_end();
}

TEST_P(MigrationTest, DiscardedEpochsStayReadableForPeers) {
  append_record({.position = {log_end_.term, log_end_.index + 1}, .payload = encode(legacy::EpochHeader{2})});
  append_record({.kind = legacy::LogRecord::Kind::kDiscardEpochs});
  ASSERT_EQ(node_.try_start(), absl::OkStatus());
  EXPECT_TRUE(node_.replicas[0].log.epochs.empty());
  EXPECT_EQ(node_.read_tail(0, log_end_.index + 1).size(), 1U);
}

TEST_P(MigrationTest, ALogThatStartsAtTheFirstEpochNeedsNoCheckpoint) {
  const std::string payload = encode(legacy::EpochHeader{2});
  for (const EpochIndex index : {1, 2, 3}) append_record({.position = {1, index}, .payload = payload});
  // A start leaves the last frame out of its segment header, and repeats it. That frame has replaced epoch 2.
  const legacy::LogRecord record{.position = {2, 2}, .payload = payload};
  const std::string segment = read_file(get_last_segment());
  const Frame first_frame = list_frames(segment).at(0);
  legacy::SegmentHeader header;
  ASSERT_TRUE(decode(first_frame.body, header));
  header.previous_end_offset = append_record(record);
  header.previous_salt = first_frame.header.salt;
  header.shards.at(0).last_epoch = {1, 3};
  ++header.number;
  std::ofstream(get_segment_path(node_.get_log_directory(), header.number)) << make_frame({}, encode(header));
  append_record(record);
  unmount_store();
  remove_path(directory_ / "data/shard-0.checkpointed");
  ASSERT_EQ(node_.try_start(), absl::OkStatus());
  EXPECT_FALSE(node_.is_rebuilt());
  EXPECT_EQ(node_.replicas[0].log.epochs.size(), 2U);
}

TEST_P(MigrationTest, KeepsWhatTheOldLocalWitnessProves) {
  const std::string name = node_.config.local_witness_name =
      "/" + directory_.parent_path().filename().string();
  for (const uint64_t lost_sync_count : {0, 1}) {
    node_.restore_fixture();
    const FrameHeader last = list_frames(read_file(get_last_segment())).back().header;
    const std::array<uint64_t, 4> words = {/*continuity_id=*/7, last.salt, last.sequence + lost_sync_count,
                                           0};
    std::ofstream("/dev/shm" + name).write(reinterpret_cast<const char*>(words.data()), sizeof(words));
    ASSERT_EQ(node_.try_start(), absl::OkStatus());
    EXPECT_EQ(node_.replicas[0].log.vote_state.data_loss == DataLoss::kRolledBack, lost_sync_count > 0);
  }
  LocalWitness::remove_witness(name);
}

TEST_P(MigrationTest, ListsTheInitialIncarnationOnlyIfNoReplicaMustRecover) {
  for (const bool is_record_lost : {false, true}) {
    node_.restore_fixture();
    if (is_record_lost) {
      for (const char* name : {"record", "data/record"}) remove_path(directory_ / name);
    }
    ASSERT_EQ(node_.try_start(), absl::OkStatus());
    EXPECT_EQ(node_.storage->get_incarnations().contains_incarnation(kInitialIncarnation), !is_record_lost);
  }
}

TEST_P(MigrationTest, LeavesACopyWithHardLinksIntact) {
  fs::copy(directory_, volume_, fs::copy_options::recursive | fs::copy_options::create_hard_links);
  const FileContents files = read_files(volume_);
  expect_intact_node();
  EXPECT_TRUE(read_files(volume_) == files);
}

INSTANTIATE_TEST_SUITE_P(Releases, MigrationTest, ::testing::ValuesIn(kReleasedVersions),
                         [](const auto& info) { return "Version" + std::to_string(info.param); });

}  // namespace
}  // namespace tideline
