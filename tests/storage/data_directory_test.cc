#include <fmt/format.h>

#include <fstream>

#include "storage/io/checksum.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using ::testing::HasSubstr;

class DataDirectoryTest : public ::testing::Test {
 protected:
  std::string get_open_error() { return std::string(node_.try_open().message()); }

  void save_record(const std::string& record) {
    std::atomic<bool> is_saved = false;
    node_.storage->save_record(record, [&] { is_saved = true; });
    wait_until([&] { return is_saved.load(); });
  }

  void write_one_epoch() {
    node_.reopen();
    node_.append_epoch(0, 1, 1, "epoch");
    node_.sync_log();
    node_.close();
  }

  TestNode node_;
  const Path directory_ = node_.config.location.directory;
};

// A process may have stopped between creating a store's placeholder and syncing it. A power loss would then
// leave an empty directory, which the next start refuses.
TEST_F(DataDirectoryTest, StartSyncsTheDirectoriesOfStoresWithoutACheckpoint) {
  node_.reopen();
  EXPECT_THAT(node_.file_system.take_synced_paths(), testing::Contains(node_.get_store_directory()));
}

TEST_F(DataDirectoryTest, ReturnsTheLastSavedRecord) {
  node_.reopen();
  EXPECT_EQ(node_.storage->get_recovered_record(), TestNode::kInitialRecord);
  save_record("second");
  node_.reopen();
  EXPECT_EQ(node_.storage->get_recovered_record(), "second");
}

TEST_F(DataDirectoryTest, ALostDirectoryOpensWithoutARecordUntilOneIsSaved) {
  remove_path(directory_);
  ASSERT_EQ(NodeStorage::declare_loss(node_.config.location), absl::OkStatus());
  for (int restart = 0; restart < 2; ++restart) {
    node_.reopen();
    EXPECT_EQ(node_.storage->get_recovered_record(), std::nullopt);
  }
  save_record("rebuilt");
  node_.reopen();
  EXPECT_EQ(node_.storage->get_recovered_record(), "rebuilt");
}

TEST_F(DataDirectoryTest, CreateRefusesAnInitializedDirectory) {
  EXPECT_THAT(NodeStorage::create_storage(node_.config.location, "").ToString(), HasSubstr("is not empty"));
}

TEST_F(DataDirectoryTest, RefusesASecondOpen) {
  node_.reopen();
  EXPECT_THAT(NodeStorage::open_storage(node_.config).status().ToString(),
              HasSubstr("is in use by another process"));
}

TEST_F(DataDirectoryTest, RefusesAnotherCluster) {
  node_.config.location.cluster_id = "cluster-2";
  EXPECT_THAT(get_open_error(), HasSubstr(R"(belongs to cluster "cluster-1", not "cluster-2")"));
}

TEST_F(DataDirectoryTest, RefusesAnotherNode) {
  node_.config.location.node = 1;
  EXPECT_THAT(get_open_error(), HasSubstr(R"(belongs to node "a-1", not "b-1")"));
}

TEST_F(DataDirectoryTest, RefusesOtherRoutes) {
  node_.topology.routes.push_back({"a/", {0}});
  EXPECT_THAT(get_open_error(), HasSubstr("different nodes, shards, placement or routes"));
  EXPECT_THAT(get_open_error(), HasSubstr("has no intact file `topology`"));
}

TEST_F(DataDirectoryTest, RefusesAnUnknownFormatVersionAndKeepsTheData) {
  std::ofstream(directory_ / "identity") << wrap_in_envelope("", kStorageFormatVersion + 1);
  EXPECT_THAT(get_open_error(), HasSubstr(fmt::format("has format version {}", kStorageFormatVersion + 1)));
  EXPECT_TRUE(path_exists(directory_ / "record"));
}

TEST_F(DataDirectoryTest, RefusesADirectoryWithUnrelatedFiles) {
  remove_path(directory_);
  std::filesystem::create_directories(directory_ / "photos");
  EXPECT_THAT(get_open_error(), HasSubstr(R"(has no intact identity file, but contains "photos")"));
}

TEST_F(DataDirectoryTest, RefusesATinyMemoryBudget) {
  node_.config.options.memory_budget_bytes = 1000;
  EXPECT_THAT(get_open_error(), HasSubstr("memory_budget_bytes is 1000"));
}

TEST_F(DataDirectoryTest, AWaiverAppliesToOneStart) {
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, node_.config.local_witness_name, {.sites = {2}}),
            absl::OkStatus());
  node_.reopen();
  EXPECT_THAT(node_.storage->get_waiver().sites, ::testing::ElementsAre(2));
  EXPECT_THAT(NodeStorage::waive_sites(node_.config.location, node_.config.local_witness_name, {.sites = {1}})
                  .ToString(),
              HasSubstr("is in use"));
  node_.reopen();
  EXPECT_THAT(node_.storage->get_waiver().sites, ::testing::IsEmpty());
}

TEST_F(DataDirectoryTest, ASecondWaiverAddsItsSites) {
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, node_.config.local_witness_name, {.sites = {2}}),
            absl::OkStatus());
  ASSERT_EQ(NodeStorage::waive_sites(node_.config.location, node_.config.local_witness_name, {.sites = {1}}),
            absl::OkStatus());
  node_.reopen();
  EXPECT_THAT(node_.storage->get_waiver().sites, ::testing::ElementsAre(2, 1));
}

TEST_F(DataDirectoryTest, AFailedRecordSyncStopsTheNodeAndKeepsTheOldRecord) {
  node_.reopen();
  node_.file_system.fail_sync("record.tmp", EIO);
  node_.storage->save_record("lost", [] { ADD_FAILURE() << "the record was reported as saved"; });
  EXPECT_THAT(node_.wait_for_failure().ToString(), HasSubstr("record.tmp: Input/output error"));
  node_.reopen();
  EXPECT_EQ(node_.storage->get_recovered_record(), TestNode::kInitialRecord);
}

TEST_F(DataDirectoryTest, AFullDiskAtOpenIsAnErrorAndLosesNothing) {
  write_one_epoch();
  node_.file_system.fail_write("/next", ENOSPC);
  EXPECT_THAT(get_open_error(), HasSubstr("No space left on device"));
  node_.reopen();
  EXPECT_EQ(node_.replicas[0].log.epochs.size(), 1U);
}

TEST_F(DataDirectoryTest, AFailureEndsTheProcessByDefault) {
  node_.config.on_failure = nullptr;
  const auto fail_log_write = [&] {
    node_.reopen();
    node_.file_system.fail_write(".log", ENOSPC);
    node_.append_epoch(0, 1, 1, "epoch");
    node_.sync_log();
  };
  EXPECT_EXIT(fail_log_write(), ::testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace tideline
