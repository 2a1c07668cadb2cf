#include "storage/store/snapshot_format.h"
#include "storage/table/table.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

class TableIdentityTest : public ::testing::Test {
 protected:
  TableIdentityTest() {
    leader_.reopen();
    follower_.reopen();
  }

  void write_probe(TestNode& node) {
    node.put_bytes("health", "probe", "ok");
    node.save_checkpoint(++index_);
  }

  // The large run keeps the first of two tables with equal rows out of the compaction of the second.
  void write_identical_tables(TestNode& node) {
    write_probe(node);
    node.put_bytes("ledger", "a", make_random_bytes(1 << 20, 1));
    node.save_checkpoint(++index_);
    write_probe(node);
    ASSERT_EQ(node.read_manifest().runs[kItemFamily].size(), 3U);
  }

  void transfer_snapshot() {
    StoreEvent event;
    for (int count = 0; !std::holds_alternative<SnapshotInstalled>(event); ++count) {
      ASSERT_LT(count, 10);
      leader_.get_store().serve_snapshot_request(1, 1, follower_.get_store().get_snapshot_request());
      follower_.get_store().store_snapshot_chunk(1,
                                                 std::get<SnapshotChunkRead>(leader_.wait_for_event()).chunk);
      event = follower_.wait_for_event();
    }
  }

  // Restarts the follower and compacts its newest tables. It must keep all rows.
  void check_compaction() {
    const uint64_t digest = follower_.compute_digest();
    follower_.reopen();
    while (follower_.get_statistic("store_compactions_total") == 0) write_probe(follower_);
    wait_until([&] {
      follower_.poll_store();
      size_t table_count = 0;
      const Manifest manifest = follower_.read_manifest();
      visit_table_infos(manifest, [&](const TableInfo&) { ++table_count; });
      return list_files(follower_.get_store_directory(), ".sst").size() <= table_count;
    });
    follower_.reopen();
    EXPECT_EQ(follower_.compute_digest(), digest);
  }

  TestNode leader_;
  TestNode follower_;
  EpochIndex index_ = 0;
};

TEST_F(TableIdentityTest, ACompactionKeepsTheIdenticalTableOfAnotherRun) {
  write_identical_tables(leader_);
  transfer_snapshot();
  check_compaction();
}

TEST_F(TableIdentityTest, AFollowerDoesNotReuseAnotherTableWithTheSameChecksum) {
  follower_.put_bytes("p", "a", "old");
  follower_.save_checkpoint(1);
  leader_.put_bytes("p", "a", "new");
  leader_.save_checkpoint(2);
  follower_.close();
  Manifest manifest = follower_.read_manifest();
  manifest.runs[kItemFamily].at(0).at(0).checksum =
      leader_.read_manifest().runs[kItemFamily].at(0).at(0).checksum;
  follower_.write_manifest(encode_manifest(manifest));
  follower_.reopen();
  transfer_snapshot();
  EXPECT_EQ(follower_.read_row(make_key("p", "a")), encode(Value::make_bytes("new")));
}

}  // namespace
}  // namespace tideline
