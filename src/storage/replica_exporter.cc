#include "storage/replica_exporter.h"

#include <fcntl.h>

#include <set>

#include "base/clock.h"
#include "storage/log/node_log.h"
#include "storage/store_set.h"

namespace tideline {
namespace {

constexpr size_t kMaxPinsPerShard = 4;

}  // namespace

std::future<LogRead> ReplicaExporter::start_log_read(ShardId shard, EpochIndex first_index,
                                                     size_t max_bytes) {
  auto promise = std::make_shared<std::promise<LogRead>>();
  std::future<LogRead> future = promise->get_future();
  log_->start_read(shard, first_index, max_bytes,
                   [promise](LogRead read) { promise->set_value(std::move(read)); });
  return future;
}

absl::StatusOr<std::string> ReplicaExporter::open_checkpoint(ShardId shard, EpochIndex min_index) {
  absl::StatusOr<std::string> manifest = absl::UnavailableError(
      fmt::format("the store of shard {} is being rebuilt or has been deleted", shard));
  stores_.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
    manifest = pin_checkpoint(shard, store, min_index);
  });
  return manifest;
}

absl::StatusOr<std::string> ReplicaExporter::pin_checkpoint(ShardId shard, DiskShardStore& store,
                                                            EpochIndex min_index) {
  min_index = std::max<EpochIndex>(min_index, 1);
  if (store.get_durable_version()->checkpoint->index < min_index) {
    store.request_checkpoint(min_index);
    return std::string();
  }
  try {
    auto [version, manifest] = store.read_manifest();
    Pin pin{.last_read_time = read_monotonic_clock()};
    version->visit_tables([&](const auto& table) { pin.tables[table->get_info().table_id] = table; });
    const std::lock_guard lock(mutex_);
    std::deque<Pin>& pins = pins_[shard];
    if (pins.size() == kMaxPinsPerShard) pins.pop_front();
    pins.push_back(std::move(pin));
    return std::move(manifest);
  } catch (const StorageError& error) {
    return error.get_status();
  }
}

std::shared_ptr<Table> ReplicaExporter::find_table(ShardId shard, uint64_t table_id) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Table> table;
  for (Pin& pin : pins_[shard]) {
    const auto entry = pin.tables.find(table_id);
    if (entry == pin.tables.end()) continue;
    table = entry->second;
    pin.last_read_time = read_monotonic_clock();
  }
  return table;
}

absl::StatusOr<std::string> ReplicaExporter::read_table(ShardId shard, uint64_t table_id, uint64_t offset,
                                                        size_t max_bytes) {
  const std::shared_ptr<Table> table = find_table(shard, table_id);
  if (table == nullptr)
    return absl::NotFoundError(
        fmt::format("no open checkpoint of shard {} has table {:016x}", shard, table_id));
  if (offset >= table->get_info().size) return std::string();
  try {
    return File(context_.file_system, table->get_path(), O_RDONLY)
        .read_string(std::min<uint64_t>(max_bytes, table->get_info().size - offset), offset);
  } catch (const StorageError& error) {
    return error.get_status();
  }
}

void ReplicaExporter::release_shard(ShardId shard) {
  const std::lock_guard lock(mutex_);
  pins_.erase(shard);
}

void ReplicaExporter::release_checkpoints(std::chrono::milliseconds timeout) {
  if (context_.is_disk_space_low) release_obsolete_tables();
  const Time now = read_monotonic_clock();
  const std::lock_guard lock(mutex_);
  for (auto& [shard, pins] : pins_)
    std::erase_if(pins, [&](const Pin& pin) { return now - pin.last_read_time >= timeout; });
}

void ReplicaExporter::release_obsolete_tables() {
  for (const ShardId shard : stores_.list_shards()) {
    stores_.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
      const std::lock_guard lock(mutex_);
      std::set<uint64_t> table_ids;
      store.get_durable_version()->visit_tables(
          [&](const auto& table) { table_ids.insert(table->get_info().table_id); });
      for (Pin& pin : pins_[shard])
        std::erase_if(pin.tables, [&](const auto& entry) { return !table_ids.contains(entry.first); });
    });
  }
}

PurgeScope ReplicaExporter::get_purged_scope(ShardId shard) const {
  PurgeScope scope;
  stores_.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
    scope = store.get_purged_scope();
  });
  return scope;
}

}  // namespace tideline
