#pragma once

#include "storage/store/version_set.h"
#include "storage/table/resident_table.h"

namespace tideline {

// Keeps the dense tables of a store's kItemFamily in memory, whether or not the store is serving. So a new
// leader, whose row cache is empty, reads its rows without waiting for another thread or the disk.
class ResidentItems {
 public:
  ResidentItems(StoreContext& context, const VersionSet& versions)
      : context_(context), versions_(versions), load_queue_(context.maintenance_pool) {}

  // Starts to load the tables of the latest Version that fit the node's budget. Thread-safe.
  void request_load();
  // For the worker. Only its first call has an effect. No task may start while the node is opening its
  // stores.
  void request_first_load() {
    if (!std::exchange(has_requested_first_load_, true)) request_load();
  }
  // For the worker. Looks up a key of either tree in the tables of `version`, as far as their filters and
  // their resident pages tell. A complete result has a value, which is valid until the next call.
  MemoryLookup find_value(const Version& version, Tree tree, std::string_view stored_key);

 private:
  // Loads one table per task, so that the stores of a node take turns.
  void load_next_table();

  StoreContext& context_;
  const VersionSet& versions_;
  bool has_requested_first_load_ = false;
  std::atomic<bool> is_load_queued_ = false;
  SerialQueue load_queue_;
  const std::string absent_value_ = encode(Value{});
  // A look-up in another store must not overwrite the last result.
  std::string value_;
};

}  // namespace tideline
