// Files that are intact, but belong to another node, shard, directory or position.
#include <fstream>

#include "storage/io/checksum.h"
#include "storage/log/local_witness.h"
#include "storage/table/table.h"
#include "storage/table/table_format.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

using ::testing::HasSubstr;

constexpr Term kTerm = 5;

void replace_with_copy(const Path& source, const Path& destination) {
  fs::remove_all(destination);
  fs::copy(source, destination, fs::copy_options::recursive);
}

void swap_paths(const Path& left, const Path& right) {
  const Path temporary = left.string() + ".swapped";
  fs::rename(left, temporary);
  fs::rename(right, left);
  fs::rename(temporary, right);
}

// Shard 0 has the balance 100 in a checkpoint at epoch 1, and one later epoch.
class FileIdentityTest : public ::testing::Test {
 protected:
  FileIdentityTest() { fill_node(node_); }

  static void fill_node(TestNode& node) {
    node.reopen();
    for (EpochIndex index = 1; index <= 2; ++index) node.append_epoch(0, index, kTerm, "epoch");
    node.sync_log();
    node.put_bytes("p", "balance", "100");
    node.save_checkpoint(1);
    node.close();
  }

  // Returns the data directory of a node with the same content. `edit` may change its identity.
  Path create_other_directory(const std::function<void(StorageLocation&)>& edit) {
    other_.close();
    edit(other_.config.location);
    remove_path(other_.config.location.directory);
    EXPECT_EQ(NodeStorage::create_storage(other_.config.location, "other record"), absl::OkStatus());
    fill_node(other_);
    return other_.config.location.directory;
  }

  void expect_intact_node() {
    node_.reopen();
    EXPECT_FALSE(node_.is_rebuilt());
    EXPECT_EQ(node_.replicas[0].log.epochs.size(), 1U);
    EXPECT_EQ(node_.read_row(make_key("p", "balance")), encode(Value::make_bytes("100")));
    node_.close();
  }

  Path get_last_segment() const { return list_files(node_.get_log_directory(), ".log").back(); }

  void expect_corruption_on_read() {
    node_.reopen();
    node_.get_store().start_read(1, make_key("p", "balance"));
    node_.poll_store();
    EXPECT_EQ(node_.wait_for_failure().code(), absl::StatusCode::kDataLoss);
  }

  // Adds a table of the same size as the first, with the balance 120. Returns the two.
  std::pair<Path, Path> add_second_table() {
    const Path older_table = list_files(node_.get_store_directory(), ".sst").at(0);
    node_.reopen();
    node_.put_bytes("p", "balance", "120");
    node_.save_checkpoint(2);
    node_.close();
    std::vector<Path> tables = list_files(node_.get_store_directory(), ".sst");
    std::erase(tables, older_table);
    EXPECT_EQ(get_file_size(tables.at(0)), get_file_size(older_table));
    return {older_table, tables.at(0)};
  }

  TestNode node_;
  TestNode other_;
  const Path directory_ = node_.config.location.directory;
};

TEST_F(FileIdentityTest, SwappedShardDirectoriesAreRefusedAndLoseNothing) {
  node_.reopen();
  node_.save_checkpoint(1, "", /*shard=*/1);
  node_.close();
  swap_paths(directory_ / "data/shard-0", directory_ / "data/shard-1");
  EXPECT_THAT(node_.try_open().ToString(),
              HasSubstr(R"(is "the manifest of shard-1", not "the manifest of shard-0")"));
  swap_paths(directory_ / "data/shard-0", directory_ / "data/shard-1");
  expect_intact_node();
}

TEST_F(FileIdentityTest, AMountPointWithTheFilesOfInitIsRefusedUntilItsLossIsDeclared) {
  const Path volume = directory_.string() + ".volume";
  replace_with_copy(directory_ / "data/shard-2", volume);
  swap_paths(node_.get_store_directory(), volume);
  EXPECT_THAT(node_.try_open().ToString(), HasSubstr("shard-0 is missing or has no data"));
  swap_paths(node_.get_store_directory(), volume);
  expect_intact_node();
  swap_paths(node_.get_store_directory(), volume);
  ASSERT_EQ(NodeStorage::declare_loss(node_.config.location), absl::OkStatus());
  for (int start = 0; start < 2; ++start) {
    node_.reopen();
    EXPECT_EQ(node_.replicas[0].log.vote_state.min_log_end, (LogEnd{kTerm, 2}));
  }
}

TEST_F(FileIdentityTest, AMountPointWithAnOlderCopyIsRefusedUntilItsLossIsDeclared) {
  const Path hidden_copy = directory_.string() + ".hidden";
  for (const char* name : {"data", "data/log", "data/shard-0"}) {
    const Path path = directory_ / name;
    replace_with_copy(path, hidden_copy);
    node_.file_system.mount_point = path;
    expect_intact_node();
    swap_paths(path, hidden_copy);
    node_.file_system.mount_point.clear();
    EXPECT_THAT(node_.try_open().ToString(), HasSubstr(std::string(name) + ", which is not mounted"));
    swap_paths(path, hidden_copy);
    ASSERT_EQ(NodeStorage::declare_loss(node_.config.location), absl::OkStatus());
    expect_intact_node();
  }
}

// The node is set back to a backup, and gets the store that it had before that, at once or after a start.
TEST_F(FileIdentityTest, AStoreOfADiscardedHistoryIsDamaged) {
  const Path backup = directory_.string() + ".backup";
  const Path later_store = directory_.string() + ".store";
  replace_with_copy(directory_, backup);
  add_second_table();
  replace_with_copy(node_.get_store_directory(), later_store);
  for (const bool has_started : {false, true}) {
    replace_with_copy(backup, directory_);
    if (has_started) expect_intact_node();
    replace_with_copy(later_store, node_.get_store_directory());
    node_.reopen();
    EXPECT_EQ(node_.replicas[0].checkpoint.index, 0U);
    EXPECT_EQ(node_.replicas[0].log.vote_state.min_log_end, (LogEnd{kTerm, 2}));
    node_.close();
  }
}

TEST_F(FileIdentityTest, TheEpochsOfADamagedStoreStayReadableUntilTheLogPassesThem) {
  flip_byte(node_.get_store_directory() / "manifest", 10);
  for (int start = 0; start < 2; ++start) {
    node_.reopen();
    EXPECT_TRUE(node_.replicas[0].log.epochs.empty());
    EXPECT_EQ(node_.read_tail(0, 1).size(), 2U);
  }
  node_.append_epoch(0, 1, kTerm + 1, "epoch");
  node_.sync_log();
  EXPECT_TRUE(node_.read_tail(0, 2).empty());
}

TEST_F(FileIdentityTest, TheEpochsOfADamagedStoreStayReadableDuringItsRebuild) {
  for (int damage_count = 0; damage_count < 2; ++damage_count) {
    node_.close();
    flip_byte(node_.get_store_directory() / "manifest", 10);
    node_.reopen();
    node_.append_epoch(0, 1, kTerm, "epoch");
    node_.sync_log();
    node_.save_checkpoint(1);
    for (int start = 0; start < 2; ++start, node_.reopen()) {
      EXPECT_EQ(node_.read_tail(0, 2).size(), 1U);
      EXPECT_TRUE(node_.read_log(0, 2).empty());
    }
  }
  VoteState vote_state = node_.replicas[0].log.vote_state;
  ++vote_state.admitted_incarnation;
  node_.get_log().append_vote_state(0, vote_state);
  node_.sync_log();
  EXPECT_TRUE(node_.read_tail(0, 2).empty());
}

TEST_F(FileIdentityTest, AStoreStaysValidIfStartsEndBeforeTheLogNamesThem) {
  const Path log_copy = directory_.string() + ".log";
  replace_with_copy(node_.get_log_directory(), log_copy);
  for (int start = 0; start < 3; ++start) {
    expect_intact_node();
    replace_with_copy(log_copy, node_.get_log_directory());
  }
}

TEST_F(FileIdentityTest, AMountPointWithTheLogOfInitIsRefusedUntilItsLossIsDeclared) {
  StorageLocation& location = node_.config.location;
  location.has_started = [](std::string_view record) { return record == "started"; };
  const Path volume = directory_.string() + ".volume";
  for (const char* name : {"data", "data/log"}) {
    SCOPED_TRACE(name);
    remove_path(directory_);
    ASSERT_EQ(NodeStorage::create_storage(location, "new"), absl::OkStatus());
    replace_with_copy(directory_ / name, volume);
    fill_node(node_);
    node_.read_owner().write_file(node_.file_system, directory_ / "record", "the node record", "started");
    swap_paths(directory_ / name, volume);
    EXPECT_THAT(node_.try_open().ToString(), HasSubstr("data/log is missing or has no data"));
    swap_paths(directory_ / name, volume);
    expect_intact_node();
    node_.read_owner().write_file(node_.file_system, directory_ / "record", "the node record", "started");
    swap_paths(directory_ / name, volume);
    ASSERT_EQ(NodeStorage::declare_loss(location), absl::OkStatus());
    node_.reopen();
    EXPECT_TRUE(node_.replicas[0].log.vote_state.is_damaged());
    node_.close();
  }
}

TEST_F(FileIdentityTest, InitAndRebuildAcceptVolumesThatAreMountedAlready) {
  for (const bool is_new_cluster : {true, false}) {
    remove_path(directory_);
    for (const char* name : {"data/log", "data/shard-1/lost+found"})
      fs::create_directories(directory_ / name);
    const StorageLocation& location = node_.config.location;
    EXPECT_EQ(is_new_cluster ? NodeStorage::create_storage(location, "record")
                             : NodeStorage::declare_loss(location),
              absl::OkStatus());
    node_.reopen();
    EXPECT_EQ(node_.is_rebuilt(), !is_new_cluster);
    node_.close();
  }
}

TEST_F(FileIdentityTest, FilesOfAnotherNodeOrClusterAreRefusedAndLoseNothing) {
  const std::pair<std::function<void(StorageLocation&)>, const char*> owners[] = {
      {[](StorageLocation& location) { location.node = 1; }, R"(belongs to node "b-1", not "a-1")"},
      {[](StorageLocation& location) { location.cluster_id = "staging"; },
       R"(belongs to cluster "staging")"}};
  for (const auto& [edit, message] : owners) {
    const Path other_directory = create_other_directory(edit);
    for (const char* name : {"data/log", "data/shard-0", "data/shard-0/manifest", "data/record"}) {
      SCOPED_TRACE(name);
      swap_paths(directory_ / name, other_directory / name);
      EXPECT_THAT(node_.try_open().ToString(), HasSubstr(message));
      swap_paths(directory_ / name, other_directory / name);
      expect_intact_node();
    }
  }
}

TEST_F(FileIdentityTest, AStoreOfAnEarlierDirectoryOfTheNodeIsDamaged) {
  replace_with_copy(create_other_directory([](StorageLocation&) {}) / "data/shard-0",
                    node_.get_store_directory());
  node_.reopen();
  EXPECT_EQ(node_.replicas[0].checkpoint.index, 0U);
  EXPECT_EQ(node_.replicas[0].log.vote_state.min_log_end, (LogEnd{kTerm, 2}));
}

TEST_F(FileIdentityTest, ASegmentOfAnEarlierDirectoryOfTheNodeIsDamaged) {
  const Path other_log = create_other_directory([](StorageLocation&) {}) / "data/log";
  replace_with_copy(other_log / get_last_segment().filename(), get_last_segment());
  node_.reopen();
  EXPECT_TRUE(node_.replicas[0].log.vote_state.is_damaged());
  EXPECT_TRUE(node_.replicas[0].log.epochs.empty());
}

TEST_F(FileIdentityTest, ASegmentOfAnotherHistoryOfTheDirectoryIsNotSpliced) {
  const Path backup = directory_.string() + ".backup";
  replace_with_copy(directory_, backup);
  const auto append_segment = [&](std::string payload) {
    node_.reopen();
    node_.append_epoch(0, 3, kTerm, std::move(payload));
    node_.sync_log();
    node_.close();
  };
  append_segment("lost");
  const Path segment = get_last_segment();
  const std::string other_content = read_file(segment);
  replace_with_copy(backup, directory_);
  append_segment("kept");
  node_.reopen();
  node_.close();
  std::ofstream(segment) << other_content;
  node_.reopen();
  EXPECT_TRUE(node_.replicas[0].log.epochs.empty());
  EXPECT_EQ(node_.replicas[0].log.vote_state.min_log_end, (LogEnd{kTerm, 3}));
}

TEST_F(FileIdentityTest, ATableWithTheContentOfAnotherIsDamagedAtTheStart) {
  const auto [older_table, newer_table] = add_second_table();
  std::ofstream(newer_table) << read_file(older_table);
  node_.reopen();
  EXPECT_TRUE(node_.is_rebuilt());
}

TEST_F(FileIdentityTest, ABlockOfAnotherTableIsCorrupt) {
  const auto [older_table, newer_table] = add_second_table();
  BlockHeader header;
  const std::string content = read_file(older_table);
  content.copy(reinterpret_cast<char*>(&header), sizeof(header));
  ASSERT_NE(header.codec, BlockCodec::kLz4);
  overwrite_file(newer_table, 0, content.substr(0, sizeof(header) + header.content_size));
  expect_corruption_on_read();
}

TEST_F(FileIdentityTest, NoSyncCountsAfterTheOpenSegmentWasTruncated) {
  node_.reopen();
  fs::resize_file(get_last_segment(), 0);
  node_.append_epoch(0, 3, kTerm, "epoch");
  const LogSequence sequence = node_.get_log().submit_batch();
  EXPECT_THAT(node_.wait_for_failure().ToString(), HasSubstr("was truncated"));
  EXPECT_LT(node_.storage->get_synced_sequence(), sequence);
  node_.reopen();
  EXPECT_TRUE(node_.replicas[0].log.vote_state.is_damaged());
}

TEST_F(FileIdentityTest, AnOpenSegmentThatWasOverwrittenStopsTheNode) {
  node_.reopen();
  overwrite_file(get_last_segment(), 0, std::string(kPageBytes, '\0'));
  // The empty frame of an idle log follows after the interval of the check.
  node_.append_epoch(0, 3, kTerm, "epoch");
  node_.get_log().submit_batch();
  EXPECT_THAT(node_.wait_for_failure().ToString(), HasSubstr("was overwritten"));
}

class LocalWitnessTest : public FileIdentityTest {
 protected:
  LocalWitnessTest() {
    node_.config.local_witness_name = "/" + directory_.parent_path().filename().string();
    node_.reopen();
    incarnation_ = node_.storage->get_incarnations().get_current();
    append_epoch();
  }
  ~LocalWitnessTest() override { LocalWitness::remove_witness(node_.config.local_witness_name); }

  void append_epoch(size_t size = 10) {
    node_.append_epoch(0, ++last_index_, kTerm, std::string(size, '.'));
    node_.sync_log();
  }
  // Returns true if the start has the incarnation of the previous one.
  bool reopen_and_compare() {
    node_.reopen();
    const uint64_t previous_id = std::exchange(incarnation_, node_.storage->get_incarnations().get_current());
    return incarnation_ == previous_id;
  }

  const Path backup_ = directory_.string() + ".backup";
  EpochIndex last_index_ = 2;
  uint64_t incarnation_ = 0;
};

TEST_F(LocalWitnessTest, ProvesTheLogAcrossStopsCrashesAndSegments) {
  EXPECT_TRUE(reopen_and_compare());
  for (int count = 0; count < 5; ++count) append_epoch(50'000);
  EXPECT_TRUE(reopen_and_compare());
  append_epoch();
  node_.crash();
  EXPECT_TRUE(reopen_and_compare());
}

TEST_F(LocalWitnessTest, KeepsTheClockOffsetUntilAReboot) {
  const std::string& name = node_.config.local_witness_name;
  EXPECT_EQ(LocalWitness::read_clock_offset(name), std::nullopt);
  const std::array<int64_t, 2> bounds{-5, 7};
  LocalWitness::save_clock_offset(name, bounds);
  append_epoch();
  EXPECT_TRUE(reopen_and_compare());
  EXPECT_EQ(LocalWitness::read_clock_offset(name), bounds);
  node_.close();
  LocalWitness::remove_witness(name);
  EXPECT_EQ(LocalWitness::read_clock_offset(name), std::nullopt);
}

TEST_F(LocalWitnessTest, ProvesNothingAfterAReboot) {
  node_.close();
  LocalWitness::remove_witness(node_.config.local_witness_name);
  EXPECT_FALSE(reopen_and_compare());
  EXPECT_TRUE(reopen_and_compare());
  EXPECT_EQ(node_.replicas[0].log.vote_state.data_loss, DataLoss::kNone);
}

TEST_F(LocalWitnessTest, IsReplacedIfItIsDeletedUnderARunningNode) {
  LocalWitness::remove_witness(node_.config.local_witness_name);
  append_epoch();
  node_.crash();
  EXPECT_TRUE(reopen_and_compare());
}

TEST_F(LocalWitnessTest, ProvesNothingWhileAnotherProcessLocksIt) {
  node_.close();
  const LocalWitness other_process(node_.config.local_witness_name);
  EXPECT_FALSE(reopen_and_compare());
  EXPECT_TRUE(reopen_and_compare());
}

TEST_F(LocalWitnessTest, DoesNotProveALogThatHasSinceRunWithoutIt) {
  const Incarnation first_incarnation = incarnation_;
  const std::string name = std::exchange(node_.config.local_witness_name, "");
  ASSERT_FALSE(reopen_and_compare());
  node_.config.local_witness_name = name;
  EXPECT_FALSE(reopen_and_compare());
  EXPECT_NE(incarnation_, first_incarnation);
  EXPECT_TRUE(node_.storage->get_incarnations().contains_incarnation(first_incarnation));
}

TEST_F(LocalWitnessTest, DoesNotProveABackupAfterAStartUnderAnotherName) {
  const uint64_t backup_incarnation = incarnation_;
  node_.close();
  replace_with_copy(directory_, backup_);
  std::string& name = node_.config.local_witness_name;
  const std::string earlier_name = std::exchange(name, name + "-moved");
  ASSERT_FALSE(reopen_and_compare());
  append_epoch();
  node_.close();
  LocalWitness::remove_witness(std::exchange(name, earlier_name));
  replace_with_copy(backup_, directory_);
  node_.reopen();
  EXPECT_NE(node_.storage->get_incarnations().get_current(), backup_incarnation);
}

TEST_F(LocalWitnessTest, NoticesALogThatLacksItsLastSync) {
  const std::string content = read_file(get_last_segment());
  append_epoch();
  node_.close();
  std::ofstream(get_last_segment()) << content;
  EXPECT_FALSE(reopen_and_compare());
  EXPECT_EQ(node_.replicas[0].log.vote_state.data_loss, DataLoss::kRolledBack);
  EXPECT_TRUE(reopen_and_compare());
  EXPECT_EQ(node_.replicas[0].log.vote_state.data_loss, DataLoss::kRolledBack);
}

TEST_F(LocalWitnessTest, IgnoresAWaiverThatABackupBringsBack) {
  node_.close();
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, node_.config.local_witness_name, {.sites = {2}}),
            absl::OkStatus());
  replace_with_copy(directory_, backup_);
  for (const size_t site_count : {1, 0}) {
    node_.reopen();
    EXPECT_EQ(node_.storage->get_waiver().sites.size(), site_count);
    node_.close();
    replace_with_copy(backup_, directory_);
  }
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, node_.config.local_witness_name, {.sites = {2}}),
            absl::OkStatus());
  node_.reopen();
  EXPECT_EQ(node_.storage->get_waiver().sites.size(), 1U);
}

TEST_F(LocalWitnessTest, IgnoresAWaiverThatABackupBringsBackAfterTheSharedMemoryIsLost) {
  const std::string& name = node_.config.local_witness_name;
  node_.close();
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, name, {.sites = {2}}), absl::OkStatus());
  replace_with_copy(directory_, backup_);
  node_.reopen();
  // A new waiver does not revive the sites of the old one.
  for (const std::vector<SiteId>& new_sites : {std::vector<SiteId>(), {1}}) {
    node_.close();
    replace_with_copy(backup_, directory_);
    LocalWitness::remove_witness(name);
    if (!new_sites.empty()) {
      ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, name, {.sites = new_sites}),
                absl::OkStatus());
    }
    node_.reopen();
    EXPECT_EQ(node_.storage->get_waiver().sites, new_sites);
  }
}

// The waiver was given after a reboot, so it saw no witness either.
TEST_F(LocalWitnessTest, IgnoresAUsedWaiverIfTheSharedMemoryIsEmptyAgain) {
  const std::string& name = node_.config.local_witness_name;
  node_.close();
  LocalWitness::remove_witness(name);
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, name, {.sites = {2}}), absl::OkStatus());
  replace_with_copy(directory_, backup_);
  for (const size_t site_count : {1, 0}) {
    node_.reopen();
    EXPECT_EQ(node_.storage->get_waiver().sites.size(), site_count);
    node_.close();
    replace_with_copy(backup_, directory_);
    LocalWitness::remove_witness(name);
  }
}

TEST_F(LocalWitnessTest, IgnoresAnUnusedWaiverIfTheNodeHasRunOnAnotherDisk) {
  const std::string& name = node_.config.local_witness_name;
  node_.close();
  LocalWitness::remove_witness(name);
  replace_with_copy(directory_, backup_);
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, name, {.sites = {2}}), absl::OkStatus());
  for (int count = 0; count < 2; ++count) {
    swap_paths(directory_, backup_);
    node_.reopen();
    EXPECT_TRUE(node_.storage->get_waiver().sites.empty());
    node_.close();
  }
}

TEST_F(LocalWitnessTest, DoesNotProveADiskThatReturnsAfterAnotherHasRun) {
  node_.close();
  replace_with_copy(directory_, backup_);
  ASSERT_TRUE(reopen_and_compare());
  for (int count = 0; count < 5; ++count) append_epoch();
  node_.close();
  swap_paths(directory_, backup_);
  ASSERT_FALSE(reopen_and_compare());
  node_.close();
  swap_paths(directory_, backup_);
  EXPECT_FALSE(reopen_and_compare());
}

}  // namespace
}  // namespace tideline
