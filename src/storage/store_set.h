// The open stores of a node. Each has its own StopSignal, so it can fail, be closed and be opened again while
// the others keep running. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <mutex>

#include "storage/store/disk_shard_store.h"

namespace tideline {

class StoreSet {
 public:
  // Receives the first error of a store's tasks, which have then been stopped.
  using FailureHandler = std::function<void(ShardId, const StorageError&)>;
  using Visitor = absl::FunctionRef<void(DiskShardStore&, const StoreContext&)>;

  // The threads of `context` must stop before the set is destroyed.
  StoreSet(StoreContext& context, FailureHandler on_failure)
      : context_(context), on_failure_(std::move(on_failure)) {}
  ~StoreSet();

  // Throws StorageError. The result is valid until close_store.
  DiskShardStore& open_store(ShardId shard, const Path& directory, size_t jitter, StoreHooks hooks);
  // Cancels the store's tasks, waits for those that run, and destroys it. No worker may be using it. Its
  // files stay.
  void close_store(ShardId shard);
  // For the thread that opens and closes the store.
  DiskShardStore& get_store(ShardId shard) const;

  std::vector<ShardId> list_shards() const;
  // Runs `visit` as a task of the store, unless that has failed or is closed.
  void visit_store(ShardId shard, Visitor visit) const;
  void visit_stores(Visitor visit) const;

 private:
  struct Slot {
    Slot(const StoreContext& parent, std::function<void(const StorageError&)> on_failure)
        : stop_signal(std::move(on_failure), &parent.stop_signal), context(parent, stop_signal) {}

    StopSignal stop_signal;
    StoreContext context;
    std::unique_ptr<DiskShardStore> store;
  };

  std::shared_ptr<Slot> find_slot(ShardId shard) const;
  static void close_slot(Slot& slot);

  StoreContext& context_;
  const FailureHandler on_failure_;
  mutable std::mutex mutex_;
  // The slot of a closed store lives until its last cancelled task and its last table are gone.
  std::map<ShardId, std::shared_ptr<Slot>> open_slots_;
};

}  // namespace tideline
