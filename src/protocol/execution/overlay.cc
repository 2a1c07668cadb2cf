#include "protocol/execution/overlay.h"

#include "base/check.h"

namespace tideline {
namespace {

void link_write(KeyRef key, Write& write) {
  write.key = std::move(key);
  if (write.is_resolved) {
    write.key->versions.set_base(write.value);
  } else {
    write.key->versions.append_write(write);
  }
}

size_t estimate_object_bytes(const Partition& partition) {
  return sizeof(Partition) + partition.get_name().size();
}
size_t estimate_object_bytes(const Key& key) { return sizeof(Key) + key.get_item().size() + sizeof(Write); }
constexpr size_t kLockBytes = sizeof(KeyLocks) + sizeof(Lock);

uint64_t hash_request(uint64_t table_hash, std::string_view request_id) {
  return std::rotl(table_hash, 1) ^ hash_keyed(request_id);
}

KeySpace get_key_space(RowKind kind) {
  if (kind == RowKind::kShadowRequest) return KeySpace::kShadowRequest;
  return kind == RowKind::kRequest ? KeySpace::kRequest : KeySpace::kItem;
}

bool is_long_item(KeySpace space, std::string_view item) {
  return space == KeySpace::kItem && item.size() >= kStampSuffixBytes;
}

RowKind get_row_kind(KeySpace space) {
  if (space == KeySpace::kShadowRequest) return RowKind::kShadowRequest;
  return space == KeySpace::kRequest ? RowKind::kRequest : RowKind::kItem;
}

}  // namespace

void Overlay::create_locks(Key& key) {
  key.locks = std::make_unique<KeyLocks>();
  key.partition->overlay->object_bytes_ += kLockBytes;
}

Partition& Overlay::find_or_create_partition(std::string_view name, uint64_t stored_hash) {
  if (last_partition_ != nullptr && last_partition_->stored_hash == stored_hash &&
      are_equal_bytes(last_partition_->get_name(), name)) {
    return *last_partition_;
  }
  return find_or_create_partition(PartitionName(name, stored_hash));
}

Partition& Overlay::find_or_create_partition(const PartitionName& name) {
  last_partition_ = partitions_.find_object(
      name.table_hash, [&](const Partition& other) { return are_equal_bytes(other.get_name(), name.name); });
  if (last_partition_ != nullptr) return *last_partition_;
  auto created = std::make_unique_for_overwrite<Partition>();
  Partition& partition = *created;
  partition.overlay = this;
  partition.stored_hash = name.stored_hash;
  partition.table_hash = name.table_hash;
  partition.name.assign_bytes(name.name);
  object_bytes_ += estimate_object_bytes(partition);
  partitions_.insert_object(name.table_hash, std::move(created));
  last_partition_ = &partition;
  // If these belong to another partition with this hash, creating their keys does no harm.
  deferred_keys_.create_keys(name.table_hash);
  return partition;
}

void Overlay::add_write(const RowKey& key, Write& write) {
  Partition& partition = find_or_create_partition(key.partition, key.partition_hash);
  if (key.kind == RowKind::kStampedItem &&
      (partition.long_item_count == 0 ||
       partition.keys.find({KeySpace::kItem, key.item}) == partition.keys.end())) {
    const std::string_view prefix = get_stamp_prefix(key.item);
    copy_bytes(write.stamp_suffix.data(), key.item.substr(prefix.size()));
    write.is_unindexed = true;
    write.key = find_or_create_key(partition, KeySpace::kPrefix, prefix);
    write.key->unindexed_rows.push_back(write);
  } else {
    link_write(find_or_create_key(partition, get_key_space(key.kind), key.item), write);
  }
}

void Overlay::add_write_lazily(const RowKey& key, Write& write) {
  if (key.kind != RowKind::kRequest) return add_write(key, write);
  Partition& partition = find_or_create_partition(key.partition, key.partition_hash);
  write.request_hash = hash_request(partition.table_hash, key.item);
  if (find_request_key(partition, key.item, write.request_hash) != nullptr ||
      find_unindexed_request(partition, key.item, write.request_hash) != nullptr) {
    return add_write(key, write);
  }
  write.is_unindexed = write.is_unindexed_request = true;
  std::construct_at(&write.request_id, key.item);
  write.key = find_or_create_key(partition, KeySpace::kUnindexedRequests, {});
  unindexed_requests_.insert_object(write.request_hash, &write);
  object_bytes_ += sizeof(Write);
}

void Overlay::remove_write(Write& write) {
  if (write.is_unindexed_request) return remove_unindexed_request(write);
  if (write.key->reference_count > 1) write.key->versions.release_write(write);
  write.unlink();
}

Write* Overlay::find_unindexed_request(const Partition& partition, std::string_view request_id,
                                       uint64_t request_hash) const {
  if (is_planted(PlantedBug::ignore_unindexed_requests)) return nullptr;
  return unindexed_requests_.find_object(request_hash, [&](const Write& write) {
    return write.key->partition == &partition && write.request_id == request_id;
  });
}

void Overlay::remove_unindexed_request(Write& write) {
  unindexed_requests_.extract_object(write.request_hash, write);
  write.is_unindexed = write.is_unindexed_request = false;
  object_bytes_ -= sizeof(Write);
}

Key* Overlay::find_request_key(const Partition& partition, std::string_view request_id,
                               uint64_t request_hash) const {
  if (partition.request_key_count == 0) return nullptr;
  return request_keys_.find_object(request_hash, [&](const Key& key) {
    return key.partition == &partition && key.get_item() == request_id;
  });
}

KeyRef Overlay::find_or_create_request_key(Partition& partition, std::string_view request_id) {
  const uint64_t request_hash = hash_request(partition.table_hash, request_id);
  if (Key* key = find_request_key(partition, request_id, request_hash)) return KeyRef(*key);
  KeyRef key(create_key(partition, KeySpace::kRequest, request_id));
  request_keys_.insert_object(request_hash, key.get());
  ++partition.request_key_count;
  if (Write* write = find_unindexed_request(partition, request_id, request_hash)) {
    remove_unindexed_request(*write);
    link_write(KeyRef(*key), *write);
  }
  return key;
}

void Overlay::prefetch_request(const PartitionName& name, std::string_view request_id) const {
  if (unindexed_requests_.get_size() == 0) return;
  const uint64_t request_hash = hash_request(name.table_hash, request_id);
  unindexed_requests_.prefetch_entry(request_hash);
  request_keys_.prefetch_entry(request_hash);
}

bool Overlay::is_request_absent_in_store(std::string_view partition, uint64_t stored_hash,
                                         std::string_view request_id) const {
  if (may_have_shadow_rows()) return false;
  const std::optional<Value> row =
      reader_.read_cached({RowKind::kRequest, partition, request_id, stored_hash});
  return row.has_value() && !row->is_present();
}

bool Overlay::is_request_absent(const Partition& partition, std::string_view request_id) const {
  const uint64_t request_hash = hash_request(partition.table_hash, request_id);
  return find_request_key(partition, request_id, request_hash) == nullptr &&
         find_unindexed_request(partition, request_id, request_hash) == nullptr &&
         is_request_absent_in_store(partition.get_name(), partition.stored_hash, request_id);
}

void Overlay::index_stamped_rows(Key& prefix_key) {
  const KeyRef reference(prefix_key);
  VersionChain::VersionList rows;
  rows.swap(prefix_key.unindexed_rows);
  while (!rows.empty()) {
    auto& write = static_cast<Write&>(rows.front());
    rows.pop_front();
    write.is_unindexed = false;
    const std::string item =
        std::string(prefix_key.get_item()).append(write.stamp_suffix.data(), kStampSuffixBytes);
    link_write(find_or_create_key(*prefix_key.partition, KeySpace::kItem, item), write);
  }
}

KeyRef Overlay::find_or_create_key(Partition& partition, KeySpace space, std::string_view item) {
  if (space == KeySpace::kRequest) return partition.overlay->find_or_create_request_key(partition, item);
  if (is_long_item(space, item)) {
    const auto prefix_key = partition.keys.find({KeySpace::kPrefix, get_stamp_prefix(item)});
    if (prefix_key != partition.keys.end()) index_stamped_rows(*prefix_key);
  }
  Key*& recent_key = partition.get_recent_key(space);
  if (recent_key != nullptr && are_equal_bytes(recent_key->get_item(), item)) return KeyRef(*recent_key);
  Partition::KeySet::insert_commit_data insert_position;
  const auto [existing, is_new] =
      partition.keys.insert_check(Partition::KeyName{space, item}, insert_position);
  if (!is_new) return KeyRef(*(recent_key = &*existing));
  Key& key = partition.overlay->create_key(partition, space, item);
  partition.keys.insert_commit(key, insert_position);
  if (space == KeySpace::kRanges) partition.range_key = &key;
  if (space == KeySpace::kShadowRequest) partition.overlay->has_created_shadow_key_ = true;
  partition.long_item_count += is_long_item(space, item) ? 1 : 0;
  recent_key = &key;
  return KeyRef(key);
}

Key& Overlay::create_key(Partition& partition, KeySpace space, std::string_view item) {
  auto* key = new Key;
  key->partition = &partition;
  key->space = space;
  key->item.assign_bytes(item);
  object_bytes_ += estimate_object_bytes(*key);
  return *key;
}

void Overlay::erase_key(Key& key) {
  Partition& partition = *key.partition;
  Overlay& overlay = *partition.overlay;
  if (key.is_charged) overlay.budget_.remove_bytes(key.stored_byte_count);
  overlay.object_bytes_ -= estimate_object_bytes(key) + (key.locks != nullptr ? kLockBytes : 0);
  if (key.space == KeySpace::kRequest) {
    overlay.request_keys_.extract_object(hash_request(partition.table_hash, key.get_item()), key);
    --partition.request_key_count;
  } else {
    if (partition.range_key == &key) partition.range_key = nullptr;
    if (Key*& recent_key = partition.get_recent_key(key.space); recent_key == &key) recent_key = nullptr;
    partition.long_item_count -= is_long_item(key.space, key.get_item()) ? 1 : 0;
    partition.keys.erase(partition.keys.iterator_to(key));
  }
  delete &key;
  if (partition.has_keys()) return;
  overlay.object_bytes_ -= estimate_object_bytes(partition);
  if (overlay.last_partition_ == &partition) overlay.last_partition_ = nullptr;
  overlay.partitions_.extract_object(partition.table_hash, partition);
}

bool Overlay::load_key(Key& key) {
  if (key.versions.has_base() || key.is_loading) return key.versions.has_base();
  if (!budget_.admit_load(key.stored_byte_count)) return false;
  if (budget_.has_overdraft() && !std::exchange(key.is_overdraft, true)) overdraft_keys_.emplace_back(key);
  const RowKey row_key{get_row_kind(key.space), key.partition->get_name(), key.get_item(),
                       key.partition->stored_hash};
  if (const std::optional<Value> value = reader_.read_cached(row_key)) {
    store_loaded_value(key, *value, budget_.admit_load(value->bytes.size()));
    return key.versions.has_base();
  }
  key.is_loading = true;
  loads_.emplace(reader_.start_read(row_key),
                 Load{KeyRef(key), budget_.has_overdraft() ? 0 : budget_.get_guaranteed_bytes()});
  return false;
}

void Overlay::store_loaded_value(Key& key, const Value& value, bool is_admitted) {
  key.stored_byte_count = static_cast<uint32_t>(value.bytes.size());
  if (!is_admitted) return;
  key.versions.load_base(value);
  key.is_charged = !value.bytes.empty();
  if (key.is_charged) budget_.add_bytes(key.stored_byte_count);
}

void Overlay::unload_key(Key& key) {
  if (!key.is_charged || !key.versions.unload_base()) return;
  key.is_charged = false;
  key.partition->overlay->budget_.remove_bytes(key.stored_byte_count);
}

void Overlay::release_overdraft() {
  for (const KeyRef& key : overdraft_keys_) {
    key->is_overdraft = false;
    unload_key(*key);
  }
  overdraft_keys_.clear();
}

KeyRef Overlay::finish_load(const ReadCompleted& read) {
  auto entry = loads_.extract(read.id);
  if (entry.empty()) return {};
  Key& key = *entry.mapped().key;
  Value value;
  TIDELINE_CHECK(decode(read.bytes, value));
  // A write that resolved during the read is newer than its result.
  if (!key.versions.has_base()) {
    store_loaded_value(
        key, value,
        key.is_overdraft || budget_.can_keep_result(value.bytes.size(), entry.mapped().guaranteed_bytes));
  }
  key.is_loading = false;
  notify_waiters(key);
  return std::move(entry.mapped().key);
}

void Overlay::notify_waiters(Key& key) {
  if (key.locks != nullptr && key.locks->record_change()) notified_keys_.emplace_back(key);
}

void Overlay::take_waiters(WaiterList& ready) {
  for (const KeyRef& key : notified_keys_) key->locks->take_waiters(ready);
  notified_keys_.clear();
}

}  // namespace tideline
