#include "storage/replica_exporter.h"

#include "storage/io/checksum.h"
#include "storage/table/table.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

// A checkpoint is open, and a compaction has replaced its only table.
class ReplicaExporterTest : public ::testing::Test {
 protected:
  ReplicaExporterTest() {
    node.config.options.snapshot_timeout = std::chrono::hours(1);
    node.reopen();
    node.put_bytes("p", "item", "first");
    node.save_checkpoint(1);
    Manifest manifest;
    EXPECT_TRUE(decode_manifest(get_exporter().open_checkpoint(0, 1).value(), manifest));
    table = manifest.runs[kItemFamily].at(0).at(0);
    for (EpochIndex index = 2; index < 20; ++index) {
      node.put_bytes("p", "item", "later");
      node.save_checkpoint(index);
    }
    wait_until([&] { return node.get_statistic("store_compactions_total") > 0; });
  }

  ReplicaExporter& get_exporter() { return node.storage->get_replica_exporter(); }
  absl::StatusOr<std::string> read_table() {
    return get_exporter().read_table(0, table.table_id, 0, SIZE_MAX);
  }

  void expect_release() {
    EXPECT_TRUE(absl::IsNotFound(read_table().status()));
    wait_until([&] {
      node.poll_store();
      return !path_exists(get_table_path(node.get_store_directory(), table.file_id));
    });
  }

  TestNode node;
  TableInfo table;
};

TEST_F(ReplicaExporterTest, KeepsTablesUntilTheyAreNoLongerRead) {
  get_exporter().release_checkpoints(std::chrono::hours(1));
  EXPECT_EQ(extend_crc64(0, read_table().value()), table.checksum);
  get_exporter().release_checkpoints(std::chrono::hours(0));
  expect_release();
}

TEST_F(ReplicaExporterTest, ReleasesTablesWhenTheDiskIsShortOfSpace) {
  node.storage->set_disk_space_low(true);
  get_exporter().release_checkpoints(std::chrono::hours(1));
  expect_release();
}

TEST(ReplicaExporterSpaceTest, KeepsCurrentTablesWhenTheDiskIsShortOfSpace) {
  TestNode node;
  node.config.options.snapshot_timeout = std::chrono::hours(1);
  node.reopen();
  node.put_bytes("p", "item", "first");
  node.save_checkpoint(1);
  ReplicaExporter& exporter = node.storage->get_replica_exporter();
  Manifest manifest;
  ASSERT_TRUE(decode_manifest(exporter.open_checkpoint(0, 1).value(), manifest));
  node.storage->set_disk_space_low(true);
  exporter.release_checkpoints(std::chrono::hours(1));
  EXPECT_TRUE(exporter.read_table(0, manifest.runs[kItemFamily].at(0).at(0).table_id, 0, SIZE_MAX).ok());
}

}  // namespace
}  // namespace tideline
