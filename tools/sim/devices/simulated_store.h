// The store of one replica in one running process. It uses every freedom that the contract of ShardStore
// leaves, and throws Violation if the replica breaks that contract.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "ports/shard_store.h"
#include "sim/devices/disk.h"
#include "sim/devices/ownership_check.h"
#include "sim/devices/simulated_log.h"
#include "sim/devices/simulated_versioned_reader.h"
#include "sim/devices/snapshot_transfer.h"

namespace tideline::sim {

class SimulatedStore final : public ShardStore {
 public:
  // Creates the replica of `child` with the checkpoint and the rows of `disk`, and keeps `disk` until then.
  using ForkHandler = std::function<void(ShardId child, std::shared_ptr<const ShardDisk> disk)>;

  SimulatedStore(const StorageContext& context, NodeLog& log, ShardId shard, Task wake_worker,
                 ForkHandler fork_handler = {});

  void set_backlogged(bool is_backlogged);
  bool is_writing() const { return !disk_writes_.empty(); }
  const Rows& get_rows() const { return rows_; }

  void set_serving(bool is_serving) override { is_serving_ = is_serving; }
  void prefetch_row(const RowKey& key) override { check_key(key); }
  std::optional<Value> read_cached(const RowKey& key) override;
  void start_read(ReadId id, const RowKey& key) override;
  void start_scan(ReadId id, const ScanRequest& request) override;
  void cancel_read(ReadId id) override { pending_read_ids_.erase(id); }
  bool has_shadow_rows() const override { return has_shadow_rows_; }
  VersionedReader& get_versioned_reader() override { return versioned_reader_; }
  void write_row(const RowKey& key, const Value& value, const RowVersion& version = {}) override;
  // Removes all expired data at once, which is the earliest that the contract permits.
  void set_horizons(const Horizons& horizons) override;
  // Removes the other rows at once.
  void set_owned_partitions(const PartitionSet& partitions, uint64_t clock) override;
  bool needs_fork(ShardId child) const override;
  void fork_store(ShardId child, const Checkpoint& checkpoint, const PartitionSet& partitions) override;
  bool is_backlogged() const override { return is_backlogged_; }
  bool is_checkpoint_due() const override;
  void start_checkpoint(Checkpoint checkpoint) override;
  void start_digest(EpochIndex index) override;
  std::string get_snapshot_request() override { return make_snapshot_request(disk_); }
  void serve_snapshot_request(NodeId follower, EpochIndex min_index, std::string_view request) override;
  void store_snapshot_chunk(EpochIndex min_index, std::string_view chunk) override;
  void discard_partial_snapshot() override { disk_.partial_snapshot = {}; }
  void poll_events(std::vector<StoreEvent>& events) override;

 private:
  // Encoded keys and values, in the order of their writes.
  using WriteList = std::vector<std::pair<std::string, std::string>>;
  struct WaitingRequest {
    EpochIndex min_index = 0;
    std::string request;
  };

  void check_contract(bool condition, std::string_view description) const;
  void check_key(const RowKey& key) const;
  // Returns the encoded Value that replaces `value` under horizons_, or none if it stays.
  std::optional<std::string> find_expired_value(const RowKey& key, const Value& value) const;
  // Replaces each row for which `find_replacement` returns an encoded Value. It ends at `clock` for pins.
  void replace_rows(
      uint64_t clock,
      absl::FunctionRef<std::optional<std::string>(const RowKey&, const Value&)> find_replacement);
  void invalidate_cached_value();
  // Evaluates `read` now or at a later time, and reports its result after that.
  void schedule_read(ReadId id, std::function<std::string()> read);
  // Runs `task` after every earlier checkpoint and snapshot chunk.
  void enqueue_disk_write(Duration max_latency, Task task);
  void persist_checkpoint(const Checkpoint& checkpoint, const WriteList& writes);
  void serve_waiting_requests();
  void push_event(auto event) {
    events_.emplace_back(std::move(event));
    wake_worker_();
  }

  const StorageContext& context_;
  NodeLog& log_;
  ShardId shard_;
  Task wake_worker_;
  ForkHandler fork_handler_;
  std::weak_ptr<const ShardDisk> fork_;
  ShardDisk& disk_;

  OwnershipCheck ownership_check_;
  Rows rows_;
  Horizons horizons_;
  // All that this process has had, oldest first.
  std::vector<Horizons> horizon_history_;
  SimulatedVersionedReader versioned_reader_;
  WriteList writes_since_checkpoint_;
  std::string cached_value_;
  // The reads and scans that are neither cancelled nor polled.
  std::set<ReadId> pending_read_ids_;
  bool is_serving_ = false;
  // Only scenarios write such rows, directly, so no restart keeps them.
  bool has_shadow_rows_ = false;
  bool is_backlogged_ = false;
  Time next_checkpoint_time_;
  std::deque<Task> disk_writes_;
  // Calls of store_snapshot_chunk whose events have not been polled.
  int pending_chunk_count_ = 0;
  SnapshotSource snapshot_source_;
  std::map<NodeId, WaitingRequest> waiting_requests_;
  std::vector<StoreEvent> events_;
};

}  // namespace tideline::sim
