#include "sim/devices/simulated_store.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "protocol/retention/row_expiry.h"
#include "sim/devices/replication_monitor.h"

namespace tideline::sim {

SimulatedStore::SimulatedStore(const StorageContext& context, NodeLog& log, ShardId shard, Task wake_worker,
                               ForkHandler fork_handler)
    : context_(context),
      log_(log),
      shard_(shard),
      wake_worker_(std::move(wake_worker)),
      fork_handler_(std::move(fork_handler)),
      disk_(context.disk.shards[shard]),
      ownership_check_(context.monitor.get_topology(), context.node, shard),
      rows_(disk_.rows),
      versioned_reader_(context, shard, rows_, wake_worker_),
      next_checkpoint_time_(context.environment.get_time() +
                            context.draw_latency(context.profile.checkpoint_interval)) {
  ownership_check_.record_checkpoint(disk_.checkpoint);
}

void SimulatedStore::set_backlogged(bool is_backlogged) {
  is_backlogged_ = is_backlogged;
  wake_worker_();
}

std::optional<Value> SimulatedStore::read_cached(const RowKey& key) {
  check_contract(is_serving_, "read_cached on a store that is not serving");
  check_key(key);
  invalidate_cached_value();
  if (context_.environment.random.draw_bool(context_.profile.cache_miss_rate)) return std::nullopt;
  cached_value_ = rows_.read_row(Rows::encode_row_key(key));
  Value value;
  TIDELINE_CHECK(decode(cached_value_, value));
  return value;
}

void SimulatedStore::start_read(ReadId id, const RowKey& key) {
  check_key(key);
  schedule_read(id, [this, row_key = Rows::encode_row_key(key)] { return rows_.read_row(row_key); });
}

void SimulatedStore::start_scan(ReadId id, const ScanRequest& request) {
  schedule_read(id, [this, limits = request, partition = std::string(request.partition),
                     begin_item = std::string(request.begin_item), end_item = std::string(request.end_item)] {
    return rows_.scan_rows(
        {partition, begin_item, end_item, limits.is_reverse, limits.max_entries, limits.max_bytes});
  });
}

void SimulatedStore::write_row(const RowKey& key, const Value& value, const RowVersion& version) {
  check_contract(pending_chunk_count_ == 0, "write while a snapshot chunk is being stored");
  check_key(key);
  ownership_check_.record_write(key, version.clock);
  const auto& [row_key, row_value] = writes_since_checkpoint_.emplace_back(
      Rows::encode_row_key(key), find_expired_value(key, value).value_or(encode(value)));
  if (is_request_row(key.kind) && (!value.is_present() || rows_.has_row(row_key))) {
    check_contract(false, fmt::format("the outcome of request {} is replaced or deleted", key.item));
  }
  has_shadow_rows_ |= key.kind == RowKind::kShadowRequest;
  versioned_reader_.record_write(key, value, version);
  if (!is_request_row(key.kind) && horizons_.has_item_expired(key.item)) {
    // A write can be resolved after its item has expired. Snapshots between its stamp and that expiry have
    // it.
    rows_.write_row(row_key, encode(value));
    const auto expiry = std::ranges::find_if(
        horizon_history_, [&](const Horizons& horizons) { return horizons.has_item_expired(key.item); });
    versioned_reader_.record_write(key, Value{}, {std::max(expiry->clock, version.clock)});
  }
  rows_.write_row(row_key, row_value);
  invalidate_cached_value();
}

std::optional<std::string> SimulatedStore::find_expired_value(const RowKey& key, const Value& value) const {
  if (!is_request_row(key.kind))
    return horizons_.has_item_expired(key.item) ? std::optional(encode(Value{})) : std::nullopt;
  RequestRowValue row;
  if (horizons_.clock == 0 || !decode(value.bytes, row)) return std::nullopt;
  const RowExpiry expiry = apply_expiry(horizons_, key.item, row);
  if (expiry == RowExpiry::kNone) return std::nullopt;
  return expiry == RowExpiry::kRow ? encode(Value{}) : encode(Value::make_bytes(encode(row)));
}

void SimulatedStore::set_horizons(const Horizons& horizons) {
  horizons_ = horizons;
  if (horizons.clock == 0) return;
  horizon_history_.push_back(horizons);
  replace_rows(horizons.clock,
               [this](const RowKey& key, const Value& value) { return find_expired_value(key, value); });
}

void SimulatedStore::set_owned_partitions(const PartitionSet& partitions, uint64_t clock) {
  replace_rows(clock, [&](const RowKey& key, const Value& /*value*/) {
    return partitions.contains(key.partition, hash_bytes(key.partition)) ? std::nullopt
                                                                         : std::optional(encode(Value{}));
  });
}

bool SimulatedStore::needs_fork(ShardId child) const {
  return fork_.expired() &&
         !(context_.disk.has_replica(child) && context_.disk.shards[child].checkpoint.index > 0);
}

void SimulatedStore::fork_store(ShardId child, const Checkpoint& checkpoint, const PartitionSet& partitions) {
  const auto fork = std::make_shared<ShardDisk>();
  fork->checkpoint = {checkpoint.index, checkpoint.metadata + std::string(checkpoint.metadata_suffix)};
  fork_ = fork;
  context_.monitor.record_fork(child, fork->checkpoint);
  enqueue_disk_write(context_.profile.max_checkpoint_time, [this, child, partitions, fork] {
    disk_.rows.visit_rows([&](const RowKey& key, std::string_view value) {
      if (partitions.contains(key.partition, hash_bytes(key.partition)))
        fork->rows.write_row(Rows::encode_row_key(key), std::string(value));
    });
    fork_handler_(child, fork);
  });
}

void SimulatedStore::replace_rows(
    uint64_t clock,
    absl::FunctionRef<std::optional<std::string>(const RowKey&, const Value&)> find_replacement) {
  const size_t first_write_index = writes_since_checkpoint_.size();
  rows_.visit_rows([&](const RowKey& key, std::string_view encoded_value) {
    Value value;
    TIDELINE_CHECK(decode(encoded_value, value));
    std::optional<std::string> replacement = find_replacement(key, value);
    if (!replacement) return;
    versioned_reader_.record_write(key, Value{}, {clock});
    writes_since_checkpoint_.emplace_back(Rows::encode_row_key(key), *std::move(replacement));
  });
  for (const auto& [key, value] : std::span(writes_since_checkpoint_).subspan(first_write_index))
    rows_.write_row(key, value);
  invalidate_cached_value();
}

bool SimulatedStore::is_checkpoint_due() const {
  if (!disk_writes_.empty()) return false;
  return !waiting_requests_.empty() ||
         (context_.environment.get_time() >= next_checkpoint_time_ && log_.has_unreported_epochs(shard_));
}

void SimulatedStore::start_checkpoint(Checkpoint checkpoint) {
  check_contract(pending_chunk_count_ == 0, "start_checkpoint while a snapshot chunk is being stored");
  checkpoint.metadata += std::string(std::exchange(checkpoint.metadata_suffix, {}));
  log_.record_applied(shard_, checkpoint.index);
  ownership_check_.record_checkpoint(checkpoint);
  versioned_reader_.record_checkpoint();
  context_.monitor.record_rows(context_.node, shard_, checkpoint.index, rows_.get_digest());
  next_checkpoint_time_ =
      context_.environment.get_time() + context_.draw_latency(context_.profile.checkpoint_interval);
  enqueue_disk_write(
      context_.profile.max_checkpoint_time,
      [this, checkpoint = std::move(checkpoint), writes = std::exchange(writes_since_checkpoint_, {})] {
        persist_checkpoint(checkpoint, writes);
      });
}

void SimulatedStore::start_digest(EpochIndex index) {
  check_contract(writes_since_checkpoint_.empty(), "start_digest would hold a write buffer");
  context_.monitor.record_rows(context_.node, shard_, index, rows_.get_digest());
  context_.schedule_read([this, event = DigestComputed{index, rows_.get_digest()}] { push_event(event); });
}

void SimulatedStore::serve_snapshot_request(NodeId follower, EpochIndex min_index, std::string_view request) {
  waiting_requests_[follower] = {min_index, std::string(request)};
  serve_waiting_requests();
}

void SimulatedStore::store_snapshot_chunk(EpochIndex min_index, std::string_view chunk) {
  ++pending_chunk_count_;
  enqueue_disk_write(context_.profile.max_sync_time, [this, min_index, chunk = std::string(chunk)] {
    if (!context_.profile.has_snapshot_space || !persist_snapshot_chunk(disk_, min_index, chunk))
      return push_event(SnapshotChunkStored{!context_.profile.has_snapshot_space});
    rows_ = disk_.rows;
    ownership_check_.record_checkpoint(disk_.checkpoint);
    versioned_reader_.discard_versions();
    writes_since_checkpoint_.clear();
    push_event(SnapshotInstalled{disk_.checkpoint});
  });
}

void SimulatedStore::poll_events(std::vector<StoreEvent>& events) {
  invalidate_cached_value();
  for (StoreEvent& event : events_) {
    const auto* read = std::get_if<ReadCompleted>(&event);
    if (read != nullptr && pending_read_ids_.erase(read->id) == 0) continue;
    const auto* installed = std::get_if<SnapshotInstalled>(&event);
    if (installed != nullptr) log_.record_snapshot(shard_, installed->checkpoint.index);
    if (installed != nullptr || std::holds_alternative<SnapshotChunkStored>(event)) --pending_chunk_count_;
    events.push_back(std::move(event));
  }
  events_.clear();
}

void SimulatedStore::check_contract(bool condition, std::string_view description) const {
  require_condition(condition, "node {} shard {}: {}", context_.node, shard_, description);
}

void SimulatedStore::check_key(const RowKey& key) const {
  check_contract(key.partition_hash == hash_bytes(key.partition), "partition_hash does not match partition");
  ownership_check_.check_access(key);
}

void SimulatedStore::invalidate_cached_value() {
  std::fill(cached_value_.begin(), cached_value_.end(), '#');
  cached_value_.clear();
}

void SimulatedStore::schedule_read(ReadId id, std::function<std::string()> read) {
  check_contract(is_serving_, "start_read or start_scan on a store that is not serving");
  check_contract(pending_read_ids_.insert(id).second, "the id of a pending read is used again");
  Task evaluate = [this, id, read = std::move(read)] {
    context_.schedule_read([this, event = ReadCompleted{id, read()}] { push_event(event); });
  };
  if (context_.environment.random.draw_bool(0.5)) return evaluate();
  context_.schedule_read(std::move(evaluate));
}

void SimulatedStore::enqueue_disk_write(Duration max_latency, Task task) {
  disk_writes_.push_back(std::move(task));
  context_.schedule_write(max_latency, [this] {
    disk_writes_.front()();
    disk_writes_.pop_front();
  });
}

void SimulatedStore::persist_checkpoint(const Checkpoint& checkpoint, const WriteList& writes) {
  for (const auto& [key, value] : writes) disk_.rows.write_row(key, value);
  disk_.checkpoint = checkpoint;
  if (context_.environment.random.draw_bool(context_.profile.truncation_rate)) {
    log_.truncate_epochs(
        shard_, checkpoint.index - std::min(checkpoint.index, context_.profile.retained_epoch_count));
  }
  serve_waiting_requests();
}

void SimulatedStore::serve_waiting_requests() {
  for (auto& [follower, waiting] : std::exchange(waiting_requests_, {})) {
    std::optional<std::string> chunk = snapshot_source_.read_chunk(disk_, waiting.min_index, waiting.request,
                                                                   context_.profile.snapshot_chunk_bytes);
    if (chunk) {
      log_.retain_epochs(shard_, get_snapshot_index(*chunk) + 1);
      context_.schedule_read(
          [this, event = SnapshotChunkRead{follower, std::move(*chunk)}] { push_event(event); });
    } else {
      waiting_requests_[follower] = std::move(waiting);
      wake_worker_();
    }
  }
}

}  // namespace tideline::sim
