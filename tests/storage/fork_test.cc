// A split gives the child the parent's tables, and each store then drops the other's rows.
#include "storage/replica_exporter.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

using ::testing::Contains;
using ::testing::Not;

constexpr ShardId kChild = 5;
constexpr int kPartitionCount = 200;
constexpr size_t kValueBytes = 500;
const PartitionSet kParentPartitions{.last_tag = UINT32_MAX / 2};
const PartitionSet kChildPartitions{.first_tag = UINT32_MAX / 2 + 1};

std::string make_partition(int index) { return fmt::format("partition-{}", index); }

// Writes an item and a request id for each of `partitions` whose index has the parity of `round`.
void write_rows(ShardStore& store, const PartitionSet& partitions, int round) {
  for (int index = round % 2; index < kPartitionCount; index += 2) {
    const std::string partition = make_partition(index);
    if (!partitions.contains(partition, hash_bytes(partition))) continue;
    const std::string value = make_random_bytes(kValueBytes, index);
    store.write_row(make_key(partition, "item"), Value::make_bytes(value), {.clock = 10});
    store.write_row(make_key(partition, "request", RowKind::kRequest), Value::make_bytes(value));
  }
}

// Returns the digest of a store that has never had other rows than those of `partitions`.
uint64_t compute_expected_digest(const PartitionSet& partitions) {
  TestNode node;
  node.reopen();
  for (const int round : {0, 1}) write_rows(node.get_store(), partitions, round);
  node.save_checkpoint(1);
  return node.compute_digest();
}

// Shard 0 has half of its rows in tables, and half in its write buffer.
class SplitNode : public TestNode {
 public:
  SplitNode() {
    config.options.snapshot_timeout = std::chrono::milliseconds(200);
    config.on_fork = [this](ShardId /*child*/) { has_fork_ = true; };
    reopen();
    get_store().get_versioned_reader().set_checkpoint_clock(0);
    write_rows(get_store(), {}, 0);
    save_checkpoint(1);
    write_rows(get_store(), {}, 1);
  }
  ~SplitNode() { close(); }

  // Returns null if the storage has failed, or has not created the child.
  ShardStore* fork_child(const PartitionSet& partitions = kChildPartitions) {
    get_store().start_checkpoint({2});
    get_store().fork_store(kChild, {1, "child ", absl::Cord("metadata")}, partitions);
    wait_until([this] { return has_fork_.exchange(false) || has_failure(); });
    const auto store = std::make_shared<std::atomic<ShardStore*>>();
    storage->finish_fork(kChild, [store](const StoredReplica& replica) { *store = replica.store; });
    wait_until([&] { return *store != nullptr || has_failure() || get_store().needs_fork(kChild); });
    return *store;
  }
  // Makes the store methods of TestNode use the child.
  void reopen_child() {
    reopen();
    ASSERT_EQ(replicas.back().shard, kChild);
    std::swap(replicas.front(), replicas.back());
  }
  void wait_for_size(ShardId shard, uint64_t max_bytes) {
    wait_until([&] {
      for (const StoredReplica& replica : replicas) replica.store->poll_events(ignored_events_);
      return storage->get_store_sizes().at(shard) <= max_bytes;
    });
  }
  Path get_child_directory() const { return get_store_directory().replace_filename("shard-5"); }

 private:
  std::atomic<bool> has_fork_ = false;
  std::vector<StoreEvent> ignored_events_;
};

constexpr uint64_t kMaxHalfBytes = kPartitionCount * kValueBytes * 2 * 2 / 3;

TEST(ForkTest, PurgesOfTheChildWaitForTheArchiversOfItsParent) {
  SplitNode node;
  ArchiverPositions& positions = node.storage->get_replica_exporter().get_archiver_positions();
  positions.record_index({0, 7}, 1);
  ASSERT_NE(node.fork_child(), nullptr);
  EXPECT_TRUE(positions.list_indexes().contains({kChild, 7}));
}

TEST(ForkTest, ChildLinksTheTablesAndKeepsOnlyItsRows) {
  SplitNode node;
  EXPECT_TRUE(node.get_store().needs_fork(kChild));
  node.file_system.available_bytes = 0;
  ASSERT_NE(node.fork_child(), nullptr);
  EXPECT_FALSE(node.get_store().needs_fork(kChild));
  for (const Path& table : list_files(node.get_child_directory(), ".sst"))
    EXPECT_TRUE(has_other_links(table));
  node.reopen_child();
  EXPECT_EQ(node.replicas[0].checkpoint.index, 1);
  EXPECT_EQ(node.replicas[0].checkpoint.metadata, "child metadata");
  EXPECT_GT(node.storage->get_store_sizes().at(kChild), kMaxHalfBytes);
  const uint64_t expected_digest = compute_expected_digest(kChildPartitions);
  EXPECT_EQ(node.compute_digest(), expected_digest);
  node.file_system.available_bytes = uint64_t{1} << 40;
  node.wait_for_size(kChild, kMaxHalfBytes);
  EXPECT_EQ(node.compute_digest(), expected_digest);
  node.reopen();
  EXPECT_EQ(node.compute_digest(), compute_expected_digest({}));
}

TEST(ForkTest, ParentDropsTheChildsRowsButNotForAnEarlierPin) {
  SplitNode node;
  VersionedReader& reader = node.get_store().get_versioned_reader();
  ASSERT_TRUE(reader.create_pin(1, 10));
  node.get_store().set_owned_partitions(kParentPartitions, 11);
  EXPECT_TRUE(node.get_store().is_checkpoint_due());
  node.save_checkpoint(2);
  const uint64_t expected_digest = compute_expected_digest(kParentPartitions);
  EXPECT_EQ(node.compute_digest(), expected_digest);
  node.wait_for_size(0, kMaxHalfBytes);

  ASSERT_TRUE(reader.seal_pin(1, 10));
  reader.start_page(1, 1, {.content = PageContent::kSum});
  std::vector<VersionedResult> results;
  wait_until([&] {
    reader.poll_results(results);
    return !results.empty();
  });
  EXPECT_EQ(results[0].page.non_integer_count, kPartitionCount);
  node.reopen();
  EXPECT_EQ(node.compute_digest(), expected_digest);
  EXPECT_EQ(node.read_manifest().ownership.partitions, kParentPartitions);
}

TEST(ForkTest, OnePartitionTakesItsRequestIds) {
  SplitNode node;
  const PartitionSet partitions{.only_partition = make_partition(7)};
  ASSERT_NE(node.fork_child(partitions), nullptr);
  node.reopen_child();
  node.wait_for_size(kChild, kMaxHalfBytes / 4);
  EXPECT_EQ(node.compute_digest(), compute_expected_digest(partitions));
  EXPECT_GT(node.read_row(make_key(make_partition(7), "request", RowKind::kRequest)).size(), kValueBytes);
}

TEST(ForkTest, ChildOnAnotherVolumeGetsCopiesOnceTheyFit) {
  SplitNode node;
  node.file_system.can_link = false;
  node.file_system.available_bytes = 1000;
  EXPECT_EQ(node.fork_child(), nullptr);
  EXPECT_THAT(node.storage->list_shards(), Not(Contains(kChild)));
  node.file_system.available_bytes = uint64_t{1} << 40;
  ASSERT_NE(node.fork_child(), nullptr);
  node.reopen_child();
  EXPECT_EQ(node.compute_digest(), compute_expected_digest(kChildPartitions));
}

TEST(ForkTest, ChildSurvivesTheDeletionOfItsParent) {
  SplitNode node;
  node.file_system.available_bytes = 0;
  ASSERT_NE(node.fork_child(), nullptr);
  node.storage->delete_replica(0);
  wait_until([&] { return !path_exists(node.get_store_directory()); });
  node.reopen_child();
  EXPECT_EQ(node.compute_digest(), compute_expected_digest(kChildPartitions));
}

// The child's partitions are paused meanwhile.
TEST(ForkTest, PreparedChildWaitsOnlyForTheNewTablesAndFourSyncs) {
  SplitNode node;
  std::atomic<size_t> sync_count = 0;
  node.config.on_fork = [&](ShardId child) {
    node.file_system.take_synced_paths();
    node.storage->finish_fork(child, [&](const StoredReplica& /*replica*/) {
      sync_count = std::ranges::count_if(node.file_system.take_synced_paths(), [](const std::string& path) {
        return path.find("/shard-0") == std::string::npos && path.find("/log") == std::string::npos;
      });
    });
  };
  node.reopen();
  write_rows(node.get_store(), {}, 1);
  node.storage->prepare_fork(0, kChild);
  wait_until([&] { return node.get_store().is_checkpoint_due(); });
  node.file_system.set_blocked_suffix(".sst");
  node.get_store().start_checkpoint({2});
  node.get_store().fork_store(kChild, {1}, kChildPartitions);
  node.file_system.set_blocked_suffix("shard-0/manifest.tmp");
  wait_until([&] { return sync_count > 0; });
  node.file_system.set_blocked_suffix(std::nullopt);
  EXPECT_EQ(sync_count, 4U);
  node.close();
}

TEST(ForkTest, SurvivesACrashAtEverySync) {
  const uint64_t expected_digest = compute_expected_digest(kChildPartitions);
  size_t sync_count = 0;
  for (bool is_complete = false; !is_complete; ++sync_count) {
    SCOPED_TRACE(sync_count);
    SplitNode node;
    node.save_checkpoint(2);
    node.file_system.set_remaining_sync_count(sync_count);
    is_complete = node.fork_child() != nullptr;
    node.close();
    node.take_failure();
    node.file_system.set_remaining_sync_count(SIZE_MAX);
    node.reopen();
    EXPECT_FALSE(is_complete && node.get_store().needs_fork(kChild));
    if (node.get_store().needs_fork(kChild)) ASSERT_NE(node.fork_child(), nullptr);
    node.reopen_child();
    EXPECT_EQ(node.compute_digest(), expected_digest);
  }
  EXPECT_GT(sync_count, 10);
}

}  // namespace
}  // namespace tideline
