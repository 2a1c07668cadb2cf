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
  partitions_.prefetch(PartitionName{key.partition, key.partition_hash});
  if (will_load) store_.prefetch(key);
}

KeyRef Overlay::get_key(std::string_view partition, uint64_t partition_hash, KeySpace space,
                        std::string_view item) {
  if (last_partition_ == nullptr || last_partition_->hash != partition_hash ||
      last_partition_->get_name() != partition) {
    const auto slot =
        partitions_.lazy_emplace(PartitionName{partition, partition_hash}, [&](const auto& construct) {
          auto created = std::make_unique<Partition>();
          created->overlay = this;
          created->hash = partition_hash;
          created->name.assign(partition);
          construct(PartitionSlot{partition_hash, std::move(created)});
        });
    last_partition_ = slot->partition.get();
  }
  return get_key(*last_partition_, space, item);
}

KeyRef Overlay::get_key(const RowKey& key) {
  return get_key(key.partition, key.partition_hash,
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

void Overlay::prefetch_for_erase(const Key& key) {
  partitions_.prefetch(PartitionName{{}, key.partition->hash});
  prefetch_object(key.lock_state.get());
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
