// Starts on a volume that the log has filled.
#include <fstream>

#include "storage/log/local_witness.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

// Each epoch fills a segment.
constexpr size_t kEpochBytes = size_t{2} << 20;
constexpr EpochIndex kEpochCount = 6;

class FullLogVolumeTest : public ::testing::Test {
 protected:
  FullLogVolumeTest() {
    node_.config.options.log_retention_bytes = 16 * kEpochBytes;
    node_.config.local_witness_name = "/" + node_.config.location.directory.parent_path().filename().string();
    node_.reopen();
  }
  ~FullLogVolumeTest() override { LocalWitness::remove_witness(node_.config.local_witness_name); }

  void write_epochs(EpochIndex checkpoint_index) {
    for (EpochIndex index = 1; index <= kEpochCount; ++index) {
      node_.append_epoch(0, index, 1, make_random_bytes(kEpochBytes, index));
      node_.sync_log();
    }
    node_.put_bytes("p", "a", "value");
    node_.save_checkpoint(checkpoint_index);
    node_.close();
  }

  // The first write of this start fails, so it shows what a start removes before that.
  void fail_start_on_full_volume() {
    node_.file_system.available_bytes = 0;
    node_.file_system.fail_write("identity.tmp", ENOSPC);
    EXPECT_THAT(node_.try_open().ToString(), ::testing::HasSubstr("No space left on device"));
  }

  size_t count_stored_epochs() const {
    return std::ranges::count_if(list_files(node_.get_log_directory(), ".log"),
                                 [](const Path& path) { return get_file_size(path) > kEpochBytes; });
  }

  TestNode node_;
};

TEST_F(FullLogVolumeTest, AStartRemovesOnlyTheCheckpointedSegmentsBeforeItsFirstWrite) {
  const uint64_t incarnation = node_.storage->get_incarnations().get_current();
  node_.get_log().append_vote_state(1, {.term = 7, .voted_for = 2});
  write_epochs(kEpochCount - 2);
  fail_start_on_full_volume();
  EXPECT_EQ(count_stored_epochs(), 2U);
  node_.reopen();
  EXPECT_FALSE(node_.is_rebuilt());
  EXPECT_EQ(node_.storage->get_incarnations().get_current(), incarnation);
  EXPECT_EQ(node_.replicas[1].log.vote_state.term, 7U);
  EXPECT_EQ(node_.replicas[1].log.vote_state.voted_for, 2U);
  ASSERT_EQ(node_.replicas[0].log.epochs.size(), 2U);
  for (const Epoch& epoch : node_.replicas[0].log.epochs)
    EXPECT_TRUE(*epoch.payload == make_random_bytes(kEpochBytes, epoch.index));
}

TEST_F(FullLogVolumeTest, AStartRemovesTheTemporaryFilesBeforeItsFirstWrite) {
  write_epochs(1);
  const std::vector<Path> paths = {node_.get_log_directory() / "spare", node_.get_log_directory() / "next",
                                   node_.get_store_directory() / "manifest.tmp"};
  for (const Path& path : paths) std::ofstream(path) << "bytes";
  fail_start_on_full_volume();
  for (const Path& path : paths) EXPECT_FALSE(path_exists(path)) << path;
}

TEST_F(FullLogVolumeTest, AStartWithFreeSpaceKeepsAllSegments) {
  write_epochs(kEpochCount);
  node_.reopen();
  EXPECT_EQ(node_.read_log(0, 1).size(), kEpochCount);
}

TEST_F(FullLogVolumeTest, AnEpochOfAShardWithoutACheckpointKeepsAllLaterSegments) {
  node_.append_epoch(1, 1, 1, "unapplied");
  write_epochs(kEpochCount);
  fail_start_on_full_volume();
  EXPECT_EQ(count_stored_epochs(), kEpochCount);
  node_.reopen();
  EXPECT_EQ(node_.replicas[1].log.epochs.size(), 1U);
}

TEST_F(FullLogVolumeTest, TheCheckpointOfADamagedStoreReleasesNoSegment) {
  write_epochs(kEpochCount);
  remove_path(list_files(node_.get_store_directory(), ".sst").at(0));
  fail_start_on_full_volume();
  EXPECT_EQ(count_stored_epochs(), kEpochCount);
}

TEST_F(FullLogVolumeTest, InterruptedStartsKeepTheSegmentThatTheLocalWitnessNames) {
  const uint64_t incarnation = node_.storage->get_incarnations().get_current();
  write_epochs(kEpochCount);
  fail_start_on_full_volume();
  // One of these starts stops after it has published its segment, and before it has told the witness.
  size_t sync_count = 0;
  do {
    ASSERT_LT(sync_count, 100U);
    node_.file_system.set_remaining_sync_count(sync_count++);
  } while (!node_.try_open().ok());
  node_.file_system.set_remaining_sync_count(SIZE_MAX);
  EXPECT_FALSE(node_.is_rebuilt());
  EXPECT_EQ(node_.replicas[0].log.vote_state.data_loss, DataLoss::kNone);
  EXPECT_EQ(node_.storage->get_incarnations().get_current(), incarnation);
}

}  // namespace
}  // namespace tideline
