#include "storage/store_set.h"

#include <thread>

namespace tideline {
namespace {

constexpr std::chrono::milliseconds kTaskPollInterval(1);

}  // namespace

StoreSet::~StoreSet() {
  // The tables of a store keep its slot alive.
  for (const auto& [shard, slot] : open_slots_) slot->store.reset();
}

DiskShardStore& StoreSet::open_store(ShardId shard, const Path& directory, size_t jitter, StoreHooks hooks) {
  const auto slot = std::make_shared<Slot>(
      context_, [this, shard](const StorageError& error) { on_failure_(shard, error); });
  slot->stop_signal.set_owner(slot);
  slot->store = std::make_unique<DiskShardStore>(slot->context, directory, jitter, std::move(hooks));
  const std::lock_guard lock(mutex_);
  open_slots_[shard] = slot;
  return *slot->store;
}

void StoreSet::close_store(ShardId shard) {
  std::unique_lock lock(mutex_);
  const auto entry = open_slots_.extract(shard);
  lock.unlock();
  if (entry) close_slot(*entry.mapped());
}

void StoreSet::close_slot(Slot& slot) {
  slot.stop_signal.request_stop();
  // Results that nobody takes count against a limit of the node, for which a running read may be waiting.
  for (bool has_tasks = true; has_tasks;) {
    has_tasks = slot.stop_signal.has_running_tasks();
    std::vector<StoreEvent> events;
    std::vector<VersionedResult> results;
    slot.store->poll_events(events);
    slot.store->get_versioned_reader().poll_results(results);
    if (has_tasks) std::this_thread::sleep_for(kTaskPollInterval);
  }
  slot.store.reset();
}

DiskShardStore& StoreSet::get_store(ShardId shard) const {
  const std::lock_guard lock(mutex_);
  return *open_slots_.at(shard)->store;
}

std::shared_ptr<StoreSet::Slot> StoreSet::find_slot(ShardId shard) const {
  const std::lock_guard lock(mutex_);
  const auto entry = open_slots_.find(shard);
  return entry == open_slots_.end() ? nullptr : entry->second;
}

void StoreSet::visit_store(ShardId shard, Visitor visit) const {
  if (const std::shared_ptr<Slot> slot = find_slot(shard))
    slot->stop_signal.run_task([&] { visit(*slot->store, slot->context); });
}

void StoreSet::visit_stores(Visitor visit) const {
  for (const ShardId shard : list_shards()) visit_store(shard, visit);
}

std::vector<ShardId> StoreSet::list_shards() const {
  const std::lock_guard lock(mutex_);
  std::vector<ShardId> shards;
  shards.reserve(open_slots_.size());
  for (const auto& [shard, slot] : open_slots_) shards.push_back(shard);
  return shards;
}

}  // namespace tideline
