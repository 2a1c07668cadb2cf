// A running node creates and deletes replicas.
#include <future>

#include "storage/test_node.h"

namespace tideline {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr Term kTerm = 4;
// The topology of the start does not have it.
constexpr ShardId kNewShard = 7;

// Node 0 with a checkpoint and a later epoch of shard 0.
class LifecycleNode : public TestNode {
 public:
  LifecycleNode() {
    reopen();
    append_epoch(0, 1, kTerm, "first");
    put_bytes("partition", "item", make_random_bytes(10'000, 1));
    sync_log();
    save_checkpoint(1);
    append_epoch(0, 2, kTerm, "second");
    sync_log();
  }

  Path get_directory(ShardId shard) const {
    return config.location.directory / "data" / fmt::format("shard-{}", shard);
  }
  // As a worker does, these two do not wait for the sync of the bound.
  void start_deletion() {
    submit_bound(0, 9);
    storage->delete_replica(0);
  }
  std::future<StoredReplica> start_creation(ShardId shard) {
    submit_bound(shard, 12);
    auto promise = std::make_shared<std::promise<StoredReplica>>();
    storage->create_replica(shard,
                            [promise](StoredReplica replica) { promise->set_value(std::move(replica)); });
    return promise->get_future();
  }
  void wait_for_deletion() const {
    wait_until([&] { return !path_exists(get_directory(0)); });
  }
  const StoredReplica* find_replica(ShardId shard) const {
    const auto replica = std::ranges::find(replicas, shard, &StoredReplica::shard);
    return replica == replicas.end() ? nullptr : &*replica;
  }
  EpochIndex get_bound(ShardId shard) const {
    return get_log().get_recovered_vote_state(shard).min_log_end.index;
  }

 private:
  void submit_bound(ShardId shard, EpochIndex index) const {
    get_log().append_vote_state(shard, {.term = kTerm, .min_log_end = {kTerm, index}});
    get_log().submit_batch();
  }
};

TEST(ReplicaLifecycleTest, DeletedReplicaLeavesOnlyItsVoteState) {
  LifecycleNode node;
  node.start_deletion();
  node.wait_for_deletion();
  EXPECT_THAT(node.storage->list_shards(), ElementsAre(1, 2));
  EXPECT_EQ(node.get_statistic("store_table_bytes"), 0);
  node.reopen();
  EXPECT_THAT(node.storage->list_shards(), ElementsAre(1, 2));
  EXPECT_EQ(node.get_bound(0), 9);
  EXPECT_THAT(list_directory(node.config.location.directory / "data"), Each(Not(HasSubstr("shard-0"))));
}

TEST(ReplicaLifecycleTest, ReplicaOfANewShardKeepsItsEpochsAndRows) {
  LifecycleNode node;
  ShardStore& store = *node.start_creation(kNewShard).get().store;
  node.append_epoch(kNewShard, 1, kTerm, "first");
  node.append_epoch(kNewShard, 2, kTerm, "second");
  node.sync_log();
  store.write_row(make_key("partition", "item"), Value::make_bytes("value"));
  store.start_checkpoint({1, "metadata"});
  wait_until([&] { return node.storage->get_store_sizes().at(kNewShard) > 0; });
  node.reopen();
  const StoredReplica* replica = node.find_replica(kNewShard);
  ASSERT_NE(replica, nullptr);
  EXPECT_EQ(replica->checkpoint.metadata, "metadata");
  ASSERT_EQ(replica->log.epochs.size(), 1);
  EXPECT_EQ(*replica->log.epochs[0].payload, "second");
  EXPECT_EQ(replica->log.vote_state.min_log_end.index, 12);
}

TEST(ReplicaLifecycleTest, ReplicaThatReturnsHasNothingOfItsPredecessor) {
  LifecycleNode node;
  node.start_deletion();
  node.replicas[0] = node.start_creation(0).get();
  EXPECT_EQ(node.read_row(make_key("partition", "item")), encode(Value()));
  node.reopen();
  EXPECT_EQ(node.replicas[0].checkpoint.index, 0);
  EXPECT_TRUE(node.replicas[0].log.epochs.empty());
  EXPECT_EQ(node.get_bound(0), 12);
}

TEST(ReplicaLifecycleTest, CreationKeepsAnExistingReplica) {
  LifecycleNode node;
  EXPECT_THROW(node.start_creation(0).get(), std::future_error);
  node.reopen();
  EXPECT_EQ(node.replicas[0].checkpoint.index, 1);
  EXPECT_EQ(node.replicas[0].log.epochs.size(), 1);
}

// Each round stops all storage work at a later sync of a deletion and two creations.
TEST(ReplicaLifecycleTest, SurvivesACrashAtEverySync) {
  size_t sync_count = 0;
  for (bool is_complete = false; !is_complete; ++sync_count) {
    SCOPED_TRACE(sync_count);
    LifecycleNode node;
    node.file_system.set_remaining_sync_count(sync_count);
    node.start_deletion();
    std::future<StoredReplica> other = node.start_creation(kNewShard);
    std::future<StoredReplica> last = node.start_creation(0);
    wait_until([&] {
      return node.has_failure() || last.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    node.close();
    is_complete = !node.take_failure();
    node.file_system.set_remaining_sync_count(SIZE_MAX);
    node.reopen();
    const StoredReplica* replica = node.find_replica(0);
    if (replica == nullptr || replica->log.epochs.empty()) EXPECT_GE(node.get_bound(0), 9);
    if (replica == nullptr) node.wait_for_deletion();
    if (replica != nullptr && replica->checkpoint.index == 0) EXPECT_EQ(node.get_bound(0), 12);
    if (replica != nullptr && replica->checkpoint.index == 1)
      EXPECT_GT(node.read_row(make_key("partition", "item")).size(), 10'000);
    if (node.find_replica(kNewShard) != nullptr) EXPECT_EQ(node.get_bound(kNewShard), 12);
    if (node.find_replica(kNewShard) == nullptr)
      wait_until([&] { return !path_exists(node.get_directory(kNewShard)); });
    EXPECT_FALSE(node.get_log().get_recovered_vote_state(0).is_damaged());
    if (is_complete) EXPECT_THAT(node.storage->list_shards(), ElementsAre(0, 1, 2, kNewShard));
  }
  EXPECT_GT(sync_count, 20);
}

TEST(ReplicaLifecycleTest, RemovalOfANewDirectoryStopsTheNodeAndNeedsARebuild) {
  LifecycleNode node;
  node.start_creation(kNewShard).get();
  std::filesystem::remove_all(node.get_directory(kNewShard));
  EXPECT_THAT(node.wait_for_failure().ToString(), HasSubstr("shard-7"));
  EXPECT_THAT(node.try_open().ToString(), HasSubstr("shard-7 is missing or has no data"));
  EXPECT_EQ(NodeStorage::declare_loss(node.config.location), absl::OkStatus());
  node.reopen();
  EXPECT_THAT(node.storage->list_shards(), ElementsAre(0, 1, 2, kNewShard));
}

TEST(ReplicaLifecycleTest, MountPointStaysForALaterReplica) {
  LifecycleNode node;
  node.file_system.mount_point = node.get_directory(0);
  node.reopen();
  node.start_deletion();
  wait_until([&] { return list_directory(node.get_directory(0)).empty(); });
  node.close();
  // Without a replica, the node does not need the volume.
  node.file_system.mount_point.clear();
  node.reopen();
  EXPECT_THAT(node.storage->list_shards(), ElementsAre(1, 2));
}

TEST(ReplicaLifecycleTest, ListThatIsOlderThanTheLogLeavesTheBoundAndTheFiles) {
  LifecycleNode node;
  const Path list_path = node.config.location.directory / "data" / "replicas";
  const Path backup_path = node.config.location.directory / "backup";
  std::filesystem::copy(list_path, backup_path);
  node.start_creation(kNewShard).get();
  for (EpochIndex index = 1; index <= 13; ++index) node.append_epoch(kNewShard, index, kTerm, "payload");
  node.sync_log();
  node.close();
  std::filesystem::rename(backup_path, list_path);
  node.reopen();
  EXPECT_EQ(node.find_replica(kNewShard), nullptr);
  EXPECT_EQ(node.get_bound(kNewShard), 13);
  EXPECT_TRUE(path_exists(node.get_directory(kNewShard)));
}

TEST(ReplicaLifecycleTest, LossOfBothListsLosesNoStore) {
  LifecycleNode node;
  node.close();
  node.topology.shards[0].replicas = {1, 2, 1};
  node.topology.original_fingerprint = node.read_owner().identity.node.topology_fingerprint;
  remove_path(node.config.location.directory / "replicas");
  flip_byte(node.config.location.directory / "data" / "replicas", 9);
  node.reopen();
  EXPECT_THAT(node.storage->list_shards(), ElementsAre(0, 1, 2));
  EXPECT_EQ(node.replicas[0].log.epochs.size(), 1);
}

TEST(ReplicaLifecycleTest, IdleLogDropsTheEpochsOfADeletedReplica) {
  LifecycleNode node;
  node.config.options.snapshot_timeout = std::chrono::milliseconds(20);
  node.reopen();
  const std::string secret = make_random_bytes(64, 2);
  node.append_epoch(0, 3, kTerm, secret);
  node.start_deletion();
  node.wait_for_deletion();
  wait_until([&] {
    return std::ranges::none_of(list_files(node.get_log_directory(), ""), [&](const Path& path) {
      return std::filesystem::is_regular_file(path) && read_file(path).find(secret) != std::string::npos;
    });
  });
}

}  // namespace
}  // namespace tideline
