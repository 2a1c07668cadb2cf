// Splits a store on a simulated disk, while the process is killed or loses power at random file operations.
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "storage/node_storage.h"
#include "storage_sim/system/isolated_run.h"
#include "storage_sim/system/simulated_disk.h"

namespace tideline::storage_sim {
namespace {

constexpr ShardId kChild = 1;
constexpr int kPartitionCount = 40;
// The parent's checkpoints. Each of the first three adds an item to every partition.
constexpr EpochIndex kSplitIndex = 3;
constexpr EpochIndex kSplitDoneIndex = 4;
constexpr int kCrashCount = 6;
const PartitionSet kParentPartitions{.last_tag = UINT32_MAX / 2};
const PartitionSet kChildPartitions{.first_tag = UINT32_MAX / 2 + 1};
const Topology kTopology{
    .sites = {{"a"}, {"b"}, {"c"}}, .nodes = {{"a-1", 0}, {"b-1", 1}, {"c-1", 2}}, .shards = {{{0, 1, 2}}}};
const StorageLocation kLocation{"/simulated-volume/node", "cluster", &kTopology, 0};

void visit_rows(EpochIndex index, const PartitionSet& partitions, const auto& visit) {
  for (int number = 0; number < kPartitionCount; ++number) {
    const std::string partition = fmt::format("partition-{}", number);
    if (!partitions.contains(partition, hash_bytes(partition))) continue;
    const std::string item = std::to_string(index);
    for (const RowKind kind : {RowKind::kItem, RowKind::kRequest})
      visit(RowKey{kind, partition, item, hash_bytes(partition)}, Value::make_integer(number));
  }
}

class ForkRun {
 public:
  explicit ForkRun(RunContext& context) : context_(context), disk_(context, "disk", 4096) {}

  void run_processes() {
    run_process([this] {
      context_.require_condition(NodeStorage::create_storage(kLocation, "record").ok(), "cannot create");
    });
    for (int count = 0; count < kCrashCount; ++count) {
      const DiskOperation operation = context_.random.draw_element(
          {DiskOperation::kSyncDirectory, DiskOperation::kSyncFile, DiskOperation::kCreate});
      disk_.set_trigger(SimulatedDisk::Trigger{operation, context_.random.draw_integer(0, 50), [this] {
                                                 if (context_.random.draw_chance(70)) cut_power();
                                                 end_process();
                                               }});
      run_process([this] { split_store(); });
    }
    disk_.set_trigger(std::nullopt);
    run_process([this] { split_store(); });
  }

 private:
  // The process ends with a power loss, unless a trigger ends it first.
  void run_process(const std::function<void()>& action) {
    SimulatedProcess& process = *(process_ = &processes_.emplace_back(SimulatedProcess{&disk_}));
    std::thread([&] {
      ThreadScheduler::enter_process(process);
      action();
      cut_power();
      end_process();
    }).detach();
    wait_until([this] { return process_ == nullptr; });
  }

  void cut_power() { disk_.get_tree().lose_power(context_.random, context_.coverage); }

  void end_process() {
    disk_.close_all_files();
    context_.scheduler.kill_process(*std::exchange(process_, nullptr));
  }

  void wait_until(const std::function<bool()>& condition) {
    const Time deadline = context_.get_time() + std::chrono::seconds(60);
    while (!condition()) {
      context_.require_condition(context_.get_time() < deadline, "timeout after 60 s");
      context_.scheduler.sleep_for(std::chrono::microseconds(200));
    }
  }

  // Continues the split from the recovered state, as a replica would from its log.
  void split_store() {
    auto opened = NodeStorage::open_storage({
        .location = kLocation,
        .wake_worker = [](uint16_t) {},
        .on_failure = [this](const absl::Status& cause) { context_.end_with_failure(cause.ToString()); },
        .on_fork =
            [this](ShardId child) {
              storage_->finish_fork(child, [this](const StoredReplica& replica) {
                child_ = replica.store;
                has_had_child_ = true;
              });
            },
    });
    context_.require_condition(opened.ok(), "open_storage: {}", opened.status().ToString());
    // A killed process destroys nothing.
    storage_ = opened->release();
    const std::vector<StoredReplica> replicas = storage_->take_replicas(0);
    for (const StoredReplica& replica : replicas) {
      context_.require_condition(!replica.log.vote_state.is_damaged(), "shard {} is damaged", replica.shard);
      context_.require_condition(replica.shard != kChild || replica.checkpoint.metadata == "child",
                                 "the child lacks its checkpoint");
    }
    ShardStore& parent = *replicas[0].store;
    child_ = replicas.size() > 1 ? replicas[1].store : nullptr;
    context_.require_condition(child_ != nullptr || !has_had_child_, "a child that was ready is lost");

    for (EpochIndex index = replicas[0].checkpoint.index + 1; index <= kSplitIndex; ++index) {
      if (index == kSplitIndex && context_.random.draw_chance(70)) storage_->prepare_fork(0, kChild);
      visit_rows(index, {}, [&](const RowKey& key, const Value& value) { parent.write_row(key, value); });
      parent.start_checkpoint({index});
    }
    if (child_ == nullptr) {
      // The simulated volume may seem full, but links need no space.
      parent.fork_store(kChild, {1, "child"}, kChildPartitions);
      wait_until([this] { return child_ != nullptr; });
    }
    parent.set_owned_partitions(kParentPartitions, 1);
    parent.start_checkpoint({kSplitDoneIndex});
    // Both stores rewrite their tables meanwhile.
    for (int round = 0; round < 3; ++round) {
      check_rows(parent, kParentPartitions);
      check_rows(*child_, kChildPartitions);
      context_.scheduler.sleep_for(context_.random.draw_duration(std::chrono::milliseconds(50)));
    }
  }

  void check_rows(ShardStore& store, const PartitionSet& partitions) {
    store.set_serving(true);
    std::vector<std::string> expected_values;
    for (EpochIndex index = 1; index <= kSplitIndex; ++index) {
      visit_rows(index, partitions, [&](const RowKey& key, const Value& value) {
        store.start_read(expected_values.size(), key);
        expected_values.push_back(encode(value));
      });
    }
    std::vector<StoreEvent> events;
    wait_until([&] {
      store.poll_events(events);
      return events.size() == expected_values.size();
    });
    for (const StoreEvent& event : events) {
      const auto& read = std::get<ReadCompleted>(event);
      context_.require_condition(read.bytes == expected_values[read.id], "row {} is wrong", read.id);
    }
  }

  RunContext& context_;
  SimulatedDisk disk_;
  std::deque<SimulatedProcess> processes_;
  SimulatedProcess* process_ = nullptr;
  // These two belong to the current process.
  NodeStorage* storage_ = nullptr;
  ShardStore* child_ = nullptr;
  // A worker may have acknowledged epochs of the child.
  bool has_had_child_ = false;
};

TEST(SimulatedFork, BothStoresKeepTheirRowsThroughCrashesAndPowerLosses) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const auto simulation = [](RunContext& context) { (new ForkRun(context))->run_processes(); };
    ASSERT_EQ(run_in_child_process(seed, false, simulation).failure, "") << "seed " << seed;
  }
}

TEST(SimulatedFork, DetectsASkippedDirectorySync) {
  const auto simulation = [](RunContext& context) {
    context.planted_bug = PlantedBug::kSkipDirectorySync;
    (new ForkRun(context))->run_processes();
  };
  std::string failure;
  for (uint64_t seed = 1; seed <= 2000 && failure.find("child") == std::string::npos; ++seed)
    failure = run_in_child_process(seed, false, simulation).failure;
  EXPECT_THAT(failure, testing::HasSubstr("child"));
}

}  // namespace
}  // namespace tideline::storage_sim
