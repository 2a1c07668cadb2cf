#include "storage_sim/model/row_history.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"

namespace tideline::storage_sim {
namespace {

uint64_t hash_row(const Horizons& horizons, const RowKey& key, const Value& written_value) {
  std::string buffer;
  const Value value = remove_expired_data(horizons, key, written_value, buffer);
  if (!value.is_present()) return 0;
  const uint64_t key_hash = hash_bytes(key.item, key.partition_hash + (key.kind == RowKind::kRequest));
  return hash_bytes(value.bytes, hash_bytes(encode(value.integer), key_hash + static_cast<int>(value.kind)));
}

}  // namespace

RowKey RowHistory::add_write(EpochIndex index, const RowKey& key, const Value& value) {
  auto& [partition, items] =
      *key_spaces_[key.kind == RowKind::kRequest].try_emplace(std::string(key.partition)).first;
  auto& [item, versions] = *items.try_emplace(std::string(key.item)).first;
  const RowKey owned_key{key.kind, partition, item, hash_bytes(partition)};
  if (versions.empty()) {
    keys_.push_back(owned_key);
    versions.emplace_back(0, Value{});
  }
  const Horizons& horizons = expiry_.get_horizons(index);
  rows_hash_ += hash_row(horizons, owned_key, value) - hash_row(horizons, owned_key, versions.back().second);
  versions.emplace_back(index, value);
  return owned_key;
}

size_t RowHistory::apply_horizons(EpochIndex index) {
  const Horizons& horizons = expiry_.get_horizons(index);
  rows_hash_ = 0;
  size_t expired_count = 0;
  for (const RowKey& key : keys_) {
    const Value& value = get_items(key.kind, key.partition).find(key.item)->second.back().second;
    const uint64_t hash = hash_row(horizons, key, value);
    rows_hash_ += hash;
    expired_count += hash != hash_row({}, key, value);
  }
  return expired_count;
}

std::vector<std::string_view> RowHistory::list_partitions() const {
  std::vector<std::string_view> partitions;
  for (const auto& [partition, items] : key_spaces_[0]) partitions.push_back(partition);
  return partitions;
}

std::vector<std::string_view> RowHistory::list_items(const RowKey& key, size_t max_count) const {
  const Items& items = get_items(key.kind, key.partition);
  std::vector<std::string_view> names;
  for (auto row = items.lower_bound(key.item); row != items.end() && names.size() < max_count; ++row) {
    names.push_back(row->first);
  }
  return names;
}

bool RowHistory::is_valid_read(const RowKey& key, const Value& value, IndexRange range) const {
  const Items& items = get_items(key.kind, key.partition);
  const auto row = items.find(key.item);
  return row == items.end() ? !value.is_present() : has_value(key, row->second, value, range);
}

std::string RowHistory::find_scan_error(const ScanRequest& request, std::string_view bytes, IndexRange range,
                                        bool& is_limited) const {
  const Items& items = get_items(RowKind::kItem, request.partition);
  auto begin = items.lower_bound(request.begin_item);
  auto end = request.end_item.empty() ? items.end()
                                      : items.lower_bound(std::max(request.begin_item, request.end_item));
  Decoder decoder(bytes);
  for (size_t entry_count = 0;; ++entry_count) {
    is_limited = entry_count == request.max_entries ||
                 bytes.size() - decoder.get_remainder().size() > request.max_bytes;
    if (is_limited) return decoder.is_empty() ? "" : "exceeds its limits";
    std::optional<Entry> entry;
    if (!decoder.is_empty() && !decoder.read(entry.emplace())) return "has a malformed entry";
    // Each row of the model up to the entry, or up to the end, must have been absent.
    while (true) {
      if (begin == end) return entry ? "has the unexpected item " + describe_bytes(entry->item) : "";
      const auto& [item, versions] = request.is_reverse ? *--end : *begin++;
      const RowKey key{RowKind::kItem, request.partition, item};
      if (entry && entry->item == item) {
        if (entry->value.is_present() && has_value(key, versions, entry->value, range)) break;
        return "has a wrong value for the item " + describe_bytes(item);
      }
      if (!has_value(key, versions, Value{}, range)) return "omits the item " + describe_bytes(item);
    }
  }
}

// Only digests and reads at a clock must omit expired data.
bool RowHistory::has_value(const RowKey& key, const Versions& versions, const Value& value,
                           IndexRange range) const {
  const auto find_end = [&](EpochIndex index) {
    return std::ranges::upper_bound(versions, index, {}, &Versions::value_type::first);
  };
  const Horizons& horizons = expiry_.get_horizons(range.last);
  // The newer writes of an expired item may be removed before the older ones.
  const bool has_expired = key.kind != RowKind::kRequest && horizons.has_item_expired(key.item);
  const Horizons result_horizons{.results = horizons.results};
  std::string buffer;
  return std::any_of(has_expired ? versions.begin() : find_end(range.first) - 1, find_end(range.last),
                     [&](const auto& version) {
                       return value == version.second ||
                              value == remove_expired_data(horizons, key, version.second, buffer) ||
                              value == remove_expired_data(result_horizons, key, version.second, buffer);
                     });
}

const RowHistory::Items& RowHistory::get_items(RowKind kind, std::string_view partition) const {
  static const Items kNoItems;
  const Partitions& partitions = key_spaces_[kind == RowKind::kRequest];
  const auto entry = partitions.find(partition);
  return entry == partitions.end() ? kNoItems : entry->second;
}

std::string describe_bytes(std::string_view bytes) {
  constexpr size_t kMaxPrintedBytes = 24;
  if (bytes.size() <= kMaxPrintedBytes) return fmt::format("{:?}", bytes);
  return fmt::format("({} bytes that end with {:?})", bytes.size(),
                     bytes.substr(bytes.size() - kMaxPrintedBytes));
}

}  // namespace tideline::storage_sim
