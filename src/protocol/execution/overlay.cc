#include "protocol/execution/overlay.h"

#include "base/check.h"

namespace tideline {

void Key::set_owned_base(const Value& value) {
  base = value;
  base_write = nullptr;
  is_loaded = true;
  if (value.bytes.empty()) {
    base.bytes = {};
    return;
  }
  base_bytes = std::make_unique<std::string>(value.bytes);
  base.bytes = *base_bytes;
}

void Overlay::prefetch_key(const RowKey& key, bool will_load) {
  deferred_keys_.prefetch(key.partition_hash);
  if (will_load) store_.prefetch(key);
}

Partition& Overlay::get_partition(std::string_view name, uint64_t hash) {
  if (last_partition_ != nullptr && last_partition_->hash == hash && last_partition_->get_name() == name)
    return *last_partition_;
  const auto slot = partitions_.lazy_emplace(PartitionName{name, hash}, [&](const auto& construct) {
    auto created = std::make_unique_for_overwrite<Partition>();
    created->overlay = this;
    created->hash = hash;
    created->name.assign(name);
    construct(PartitionSlot{hash, std::move(created)});
  });
  Partition& partition = *slot->partition;
  last_partition_ = &partition;
  if (!partition.keys.empty()) return partition;
  // If the entry belongs to another partition with this hash, creating its keys does no harm.
  if (const auto entry = deferred_keys_.find(hash); entry != deferred_keys_.end()) {
    DeferredKeys& keys = *entry->second;
    deferred_keys_.erase(entry);
    keys.overlay_ = nullptr;
    if (!is_planted(PlantedBug::drop_deferred_keys)) keys.create_keys();
  }
  return partition;
}

void Overlay::defer_keys(DeferredKeys& keys, uint64_t partition_hash) {
  DeferredKeys*& entry = deferred_keys_[partition_hash];
  if (entry != nullptr) entry->overlay_ = nullptr;
  entry = &keys;
  keys.overlay_ = this;
  keys.partition_hash_ = partition_hash;
}

KeyRef Overlay::get_key(const RowKey& key) {
  return get_key(get_partition(key.partition, key.partition_hash),
                 key.kind == RowKind::kRequest ? KeySpace::kRequest : KeySpace::kItem, key.item);
}

KeyRef Overlay::get_key(Partition& partition, KeySpace space, std::string_view item) {
  Partition::KeySet::insert_commit_data insert_position;
  const auto [existing, is_new] =
      partition.keys.insert_check(Partition::KeyName{space, item}, insert_position);
  if (!is_new) return KeyRef(*existing);
  // The key's references own it.
  auto* key = new Key;
  key->partition = &partition;
  key->space = space;
  key->item.assign(item);
  partition.keys.insert_commit(*key, insert_position);
  if (space == KeySpace::kRanges) partition.range_key = key;
  return KeyRef(*key);
}

void Overlay::erase(Key& key) {
  Partition& partition = *key.partition;
  if (partition.range_key == &key) partition.range_key = nullptr;
  partition.keys.erase_and_dispose(partition.keys.iterator_to(key), std::default_delete<Key>());
  if (!partition.keys.empty()) return;
  Overlay& overlay = *partition.overlay;
  if (overlay.last_partition_ == &partition) overlay.last_partition_ = nullptr;
  overlay.partitions_.erase(overlay.partitions_.find(PartitionName{partition.get_name(), partition.hash}));
}

bool Overlay::load_key(Key& key) {
  if (key.is_loaded || key.is_loading) return key.is_loaded;
  const RowKey row_key{key.space == KeySpace::kRequest ? RowKind::kRequest : RowKind::kItem,
                       key.partition->get_name(), key.get_item(), key.partition->hash};
  if (const std::optional<Value> value = store_.read_cached(row_key)) {
    key.set_owned_base(*value);
    return true;
  }
  key.is_loading = true;
  ++context_.counters.store_reads;
  loads_.emplace(context_.next_read_id, KeyRef(key));
  store_.start_read(context_.next_read_id++, row_key);
  return false;
}

KeyRef Overlay::finish_load(const ReadCompleted& read) {
  auto entry = loads_.extract(read.id);
  if (entry.empty()) return {};
  Key& key = *entry.mapped();
  Value value;
  TIDELINE_CHECK(decode(read.bytes, value));
  // A write that resolved during the read is newer than its result.
  if (!key.is_loaded) key.set_owned_base(value);
  key.is_loading = false;
  notify_waiters(key);
  return std::move(entry.mapped());
}

void Overlay::notify_waiters(Key& key) {
  LockState* state = key.lock_state.get();
  if (state == nullptr || state->is_notified || (state->waiters.empty() && state->exact_waiters.empty()))
    return;
  state->is_notified = true;
  notified_keys_.emplace_back(key);
}

std::vector<KeyRef> Overlay::take_notified_keys() {
  for (const KeyRef& key : notified_keys_) key->lock_state->is_notified = false;
  return std::exchange(notified_keys_, {});
}

}  // namespace tideline
