#include "sim/devices/rows.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"

namespace tideline::sim {
namespace {

uint64_t hash_row(std::string_view key, std::string_view value) { return hash_bytes(value, hash_bytes(key)); }

// The key spaces of one partition, in key order.
enum class KeySpace : uint8_t { kItems, kRequests, kLast = kRequests };

}  // namespace

std::string Rows::encode_row_key(const RowKey& key) {
  return encode(key.partition, key.kind == RowKind::kRequest ? KeySpace::kRequests : KeySpace::kItems)
      .append(key.item);
}

std::string Rows::read_row(const std::string& key) const {
  const auto row = rows_.find(key);
  return row == rows_.end() ? encode(Value{}) : row->second;
}

void Rows::write_row(const std::string& key, const std::string& value) {
  if (const auto row = rows_.find(key); row != rows_.end()) {
    digest_ -= hash_row(key, row->second);
    rows_.erase(row);
  }
  if (value == encode(Value{})) return;
  rows_.emplace(key, value);
  digest_ += hash_row(key, value);
}

std::string Rows::scan_rows(const ScanRequest& request) const {
  if (!request.end_item.empty() && request.end_item <= request.begin_item) return {};
  const std::string prefix = encode(request.partition, KeySpace::kItems);
  auto begin = rows_.lower_bound(prefix + std::string(request.begin_item));
  auto end = rows_.lower_bound(request.end_item.empty() ? encode(request.partition, KeySpace::kRequests)
                                                        : prefix + std::string(request.end_item));
  std::string entries;
  for (size_t count = 0; begin != end && count < request.max_entries && entries.size() <= request.max_bytes;
       ++count) {
    const auto& [key, value] = request.is_reverse ? *--end : *begin++;
    append_encoded(entries, std::string_view(key).substr(prefix.size()));
    entries += value;
  }
  return entries;
}

std::string Rows::encode_rows() const {
  std::string bytes;
  for (const auto& [key, value] : rows_) append_encoded(bytes, key, value);
  return bytes;
}

Rows Rows::decode_rows(std::string_view bytes) {
  Rows rows;
  std::string key;
  std::string value;
  for (Decoder decoder(bytes); !decoder.is_empty(); rows.write_row(key, value)) {
    TIDELINE_CHECK(decoder.read(key, value));
  }
  return rows;
}

}  // namespace tideline::sim
