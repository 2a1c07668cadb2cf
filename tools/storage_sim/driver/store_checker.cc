#include "storage_sim/driver/store_checker.h"

#include "model/limits.h"

namespace tideline::storage_sim {

void StoreChecker::start_random_read() { start_read(draw_key()); }

void StoreChecker::start_random_scan() { start_scan(draw_scan()); }

ScanRequest StoreChecker::draw_scan() {
  Random& random = replica_.random;
  const RowKey key = draw_key();
  const std::vector<std::string_view> items =
      replica_.history.get_rows().list_items(key, random.draw_element<size_t>({2, 10, 500}));
  const std::string_view end_item = items.empty() ? key.item : items.back();
  return {key.partition,
          random.draw_chance(30) ? "" : key.item,
          random.draw_chance(40) ? "" : draw_neighbor(end_item),
          random.draw_chance(50),
          random.draw_element<size_t>({1, 2, 20, kMaxScanLimit}),
          random.draw_element<size_t>({0, 100, 50'000, kMaxResultBytes})};
}

void StoreChecker::start_full_check() {
  constexpr size_t kMaxReadCount = 100;
  const RowHistory& rows = replica_.history.get_rows();
  for (const std::string_view partition : rows.list_partitions()) {
    start_scan({partition, "", "", replica_.random.draw_chance(50), SIZE_MAX, SIZE_MAX});
  }
  for (size_t count = std::min(rows.get_keys().size(), kMaxReadCount); count > 0; --count)
    start_random_read();
  start_digest();
}

void StoreChecker::start_digest() {
  // A digest omits the data that has expired at the last checkpoint.
  if (replica_.history.get_expiry().is_enabled() && replica_.checkpoint_index < replica_.applied_index)
    replica_.start_checkpoint();
  digest_indexes_.insert(replica_.applied_index);
  replica_.store.start_digest(replica_.applied_index);
}

void StoreChecker::cancel_random_read() {
  // The read may also have completed.
  const ReadId id = last_read_id_ - replica_.random.draw_index(std::min<ReadId>(last_read_id_ + 1, 8));
  replica_.context.coverage.cancelled_reads += reads_.erase(id);
  replica_.store.cancel_read(id);
}

void StoreChecker::check_result(const ReadCompleted& result) {
  const auto entry = reads_.extract(result.id);
  replica_.require_condition(!entry.empty(), "read {} completed, but is not pending", result.id);
  const IndexRange range{entry.mapped().start_index, replica_.applied_index};
  replica_.record_event("read {} returned {} bytes", result.id, result.bytes.size());
  Coverage& coverage = replica_.context.coverage;
  if (const auto* key = std::get_if<RowKey>(&entry.mapped().request)) {
    Value value;
    replica_.require_condition(decode(result.bytes, value), "read {} returned a malformed value", result.id);
    check_value(*key, value, range);
    ++coverage.background_reads;
    return;
  }
  const auto& request = std::get<ScanRequest>(entry.mapped().request);
  bool is_limited = false;
  const std::string error =
      replica_.history.get_rows().find_scan_error(request, result.bytes, range, is_limited);
  replica_.require_condition(
      error.empty(), "the scan of partition {} from {} to {} (is_reverse {}) at epochs {} to {} {}",
      describe_bytes(request.partition), describe_bytes(request.begin_item), describe_bytes(request.end_item),
      request.is_reverse, range.first, range.last, error);
  ++coverage.scans;
  coverage.limited_scans += is_limited;
}

void StoreChecker::check_result(const DigestComputed& result) {
  replica_.require_condition(!digest_indexes_.extract(result.index).empty(),
                             "the digest at epoch {} completed, but is not pending", result.index);
  replica_.record_event("the digest at epoch {} is {:x}", result.index, result.digest);
  const std::optional<size_t> equal_count = replica_.history.add_digest(result.index, result.digest);
  replica_.require_condition(equal_count.has_value(), "the digest at epoch {} contradicts an earlier one",
                             result.index);
  replica_.context.coverage.equal_digests += *equal_count > 0;
}

RowKey StoreChecker::draw_key() {
  Random& random = replica_.random;
  const std::vector<RowKey>& keys = replica_.history.get_rows().get_keys();
  RowKey key;
  if (!keys.empty()) {
    // Recent keys are in the write buffers, and the first ones are read often enough to be cached.
    const size_t offset =
        random.draw_index(std::min(keys.size(), random.draw_element<size_t>({8, SIZE_MAX})));
    key = keys[random.draw_chance(50) ? offset : keys.size() - 1 - offset];
  }
  if (random.draw_chance(15)) key.item = draw_neighbor(key.item);
  if (random.draw_chance(3)) key.partition = draw_neighbor(key.partition);
  if (key.kind == RowKind::kStampedItem || random.draw_chance(3)) key.kind = RowKind::kItem;
  key.partition_hash = hash_bytes(key.partition);
  return key;
}

std::string_view StoreChecker::draw_neighbor(std::string_view name) {
  if (replica_.random.draw_chance(50)) return name.substr(0, name.size() - replica_.random.draw_index(2));
  return names_.emplace_back(std::string(name) + replica_.random.draw_element({'\0', '\xFF'}));
}

void StoreChecker::start_read(const RowKey& key) {
  if (replica_.random.draw_chance(50)) replica_.store.prefetch_row(key);
  if (const std::optional<Value> value = replica_.store.read_cached(key)) {
    check_value(key, *value, {replica_.applied_index, replica_.applied_index});
    ++replica_.context.coverage.cached_reads;
    if (replica_.random.draw_chance(80)) return;
  }
  reads_[++last_read_id_] = {replica_.applied_index, key};
  replica_.store.start_read(last_read_id_, key);
}

void StoreChecker::start_scan(const ScanRequest& request) {
  reads_[++last_read_id_] = {replica_.applied_index, request};
  replica_.store.start_scan(last_read_id_, request);
}

void StoreChecker::check_value(const RowKey& key, const Value& value, IndexRange range) {
  if (!replica_.history.get_rows().is_valid_read(key, value, range)) {
    replica_.require_condition(
        false, "partition {} item {} (RowKind {}) at epochs {} to {} has the wrong value {}",
        describe_bytes(key.partition), describe_bytes(key.item), static_cast<int>(key.kind), range.first,
        range.last, describe_bytes(encode(value)));
  }
  Coverage& coverage = replica_.context.coverage;
  coverage.largest_values += value.bytes.size() == kMaxValueBytes;
  coverage.largest_keys +=
      value.is_present() && key.partition.size() == kMaxPartitionBytes && key.item.size() == kMaxItemBytes;
}

}  // namespace tideline::storage_sim
