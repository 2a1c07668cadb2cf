#include "protocol/execution/overlay.h"

#include "base/check.h"

namespace tideline {
namespace {

void link_write(KeyRef key, Write& write) {
  write.key = std::move(key);
  if (write.is_resolved) {
    write.key->set_owned_base(write.value);
  } else {
    write.key->writes.push_back(write);
    write.key->count_write(write);
  }
}

}  // namespace

void Key::count_write(const Write& write) {
  if (write.is_delta) {
    ++delta_count;
    deltas.add_amount(write.value.integer);
    return;
  }
  last_exact_write = &write;
  delta_count = 0;
  deltas = {};
  delta_summary.reset();
}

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
  deferred_keys_.prefetch_entry(key.partition_hash);
  if (will_load) store_.prefetch_row(key);
}

Partition& Overlay::get_partition(std::string_view name, uint64_t hash) {
  if (last_partition_ != nullptr && last_partition_->hash == hash && last_partition_->get_name() == name)
    return *last_partition_;
  last_partition_ =
      partitions_.find_object(hash, [&](const Partition& other) { return other.get_name() == name; });
  if (last_partition_ != nullptr) return *last_partition_;
  auto created = std::make_unique_for_overwrite<Partition>();
  Partition& partition = *created;
  partition.overlay = this;
  partition.hash = hash;
  partition.name.assign_bytes(name);
  partitions_.insert_object(hash, std::move(created));
  last_partition_ = &partition;
  // If the entry belongs to another partition with this hash, creating its keys does no harm.
  DeferredKeys* keys = take_deferred_keys(hash);
  if (keys != nullptr && !is_planted(PlantedBug::drop_deferred_keys)) keys->create_keys();
  return partition;
}

DeferredKeys* Overlay::take_deferred_keys(uint64_t partition_hash) {
  DeferredKeys* keys = deferred_keys_.find_object(partition_hash, [](const DeferredKeys&) { return true; });
  if (keys != nullptr) deferred_keys_.extract_object(partition_hash, *keys)->overlay_ = nullptr;
  return keys;
}

void Overlay::defer_keys(DeferredKeys& keys, uint64_t partition_hash) {
  take_deferred_keys(partition_hash);
  deferred_keys_.insert_object(partition_hash, &keys);
  keys.overlay_ = this;
  keys.partition_hash_ = partition_hash;
}

void Overlay::add_write(const RowKey& key, Write& write) {
  Partition& partition = get_partition(key.partition, key.partition_hash);
  if (key.kind == RowKind::kStampedItem &&
      partition.keys.find({KeySpace::kItem, key.item}) == partition.keys.end()) {
    const std::string_view prefix = key.item.substr(0, key.item.size() - kStampSuffixBytes);
    copy_bytes(write.stamp_suffix.data(), key.item.substr(prefix.size()));
    write.is_unindexed = true;
    write.key = get_key(partition, KeySpace::kPrefix, prefix);
    write.key->writes.push_back(write);
  } else {
    link_write(
        get_key(partition, key.kind == RowKind::kRequest ? KeySpace::kRequest : KeySpace::kItem, key.item),
        write);
  }
}

void Overlay::index_stamped_rows(Key& prefix_key) {
  const KeyRef reference(prefix_key);
  IntrusiveList<Write, Write> writes;
  writes.swap(prefix_key.writes);
  while (!writes.empty()) {
    Write& write = writes.front();
    writes.pop_front();
    write.is_unindexed = false;
    const std::string item =
        std::string(prefix_key.get_item()).append(write.stamp_suffix.data(), kStampSuffixBytes);
    link_write(get_key(*prefix_key.partition, KeySpace::kItem, item), write);
  }
}

KeyRef Overlay::get_key(Partition& partition, KeySpace space, std::string_view item) {
  if (space == KeySpace::kItem && item.size() >= kStampSuffixBytes) {
    const auto prefix_key =
        partition.keys.find({KeySpace::kPrefix, item.substr(0, item.size() - kStampSuffixBytes)});
    if (prefix_key != partition.keys.end()) index_stamped_rows(*prefix_key);
  }
  Partition::KeySet::insert_commit_data insert_position;
  const auto [existing, is_new] =
      partition.keys.insert_check(Partition::KeyName{space, item}, insert_position);
  if (!is_new) return KeyRef(*existing);
  // The key's references own it.
  auto* key = new Key;
  key->partition = &partition;
  key->space = space;
  key->item.assign_bytes(item);
  partition.keys.insert_commit(*key, insert_position);
  if (space == KeySpace::kRanges) partition.range_key = key;
  return KeyRef(*key);
}

void Overlay::erase_key(Key& key) {
  Partition& partition = *key.partition;
  if (partition.range_key == &key) partition.range_key = nullptr;
  partition.keys.erase_and_dispose(partition.keys.iterator_to(key), std::default_delete<Key>());
  if (!partition.keys.empty()) return;
  Overlay& overlay = *partition.overlay;
  if (overlay.last_partition_ == &partition) overlay.last_partition_ = nullptr;
  overlay.partitions_.extract_object(partition.hash, partition);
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
