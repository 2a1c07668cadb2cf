#include "sim/devices/rows.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"

namespace tideline::sim {
namespace {

uint64_t hash_row(std::string_view key, std::string_view value) { return hash_bytes(value, hash_bytes(key)); }

// The key spaces of one partition, in key order.
enum class KeySpace : uint8_t { kItems, kRequests, kShadowRequests, kLast = kShadowRequests };

KeySpace get_key_space(RowKind kind) {
  if (kind == RowKind::kShadowRequest) return KeySpace::kShadowRequests;
  return kind == RowKind::kRequest ? KeySpace::kRequests : KeySpace::kItems;
}

}  // namespace

std::string Rows::encode_row_key(const RowKey& key) {
  return encode(key.partition, get_key_space(key.kind)).append(key.item);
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

Rows Rows::copy_partition(std::string_view partition) const {
  Rows copy;
  const std::string prefix = encode(partition, KeySpace::kItems);
  for (auto row = rows_.lower_bound(prefix); row != rows_.end() && row->first.starts_with(prefix); ++row) {
    copy.write_row(row->first, row->second);
  }
  return copy;
}

Page Rows::read_page(const PageRequest& request, size_t max_visit_count) const {
  Page page;
  auto row = rows_.lower_bound(std::string(request.cursor));
  for (size_t count = 0; row != rows_.end() && count < max_visit_count && !page.is_full(request); ++count) {
    const auto& [key, encoded_value] = *row++;
    Decoder decoder(key);
    PageRow page_row;
    KeySpace key_space{};
    TIDELINE_CHECK(decoder.read(page_row.partition, key_space) && decode(encoded_value, page_row.value));
    page_row.item = decoder.get_remainder();
    if (key_space != KeySpace::kItems || !request.matches_row(page_row.partition, page_row.item)) continue;
    page.add_row(request.content, page_row);
    if (request.content == PageContent::kPartitions) {
      row = rows_.lower_bound(encode(page_row.partition, KeySpace::kRequests));
    }
  }
  if (row != rows_.end()) page.next_cursor = row->first;
  return page;
}

void Rows::visit_rows(absl::FunctionRef<void(const RowKey&, std::string_view value)> visit) const {
  constexpr std::array kKinds = {RowKind::kItem, RowKind::kRequest, RowKind::kShadowRequest};
  for (const auto& [key, value] : rows_) {
    Decoder decoder(key);
    std::string_view partition;
    KeySpace key_space{};
    TIDELINE_CHECK(decoder.read(partition, key_space));
    visit({kKinds[static_cast<size_t>(key_space)], partition, decoder.get_remainder()}, value);
  }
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
