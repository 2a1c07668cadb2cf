// How the ports of a store name rows, ranges and reads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tideline {

enum class RowKind : uint8_t {
  kItem,
  // An item that a stamped put created. It shares the key space of kItem, but is rarely read by key.
  kStampedItem,
  // A stored outcome. `item` is the request id, in a key space of its own. It is never scanned or deleted,
  // and is written again only after it has expired. Almost every read finds it absent.
  kRequest,
  // Like kRequest, in a third key space. Only the migration from release 0.2.0 creates such rows.
  kShadowRequest,
  kLast = kShadowRequest,
};

constexpr bool is_request_row(RowKind kind) { return kind >= RowKind::kRequest; }

struct RowKey {
  RowKind kind = RowKind::kItem;
  std::string_view partition;
  std::string_view item;
  // hash_bytes(partition).
  uint64_t partition_hash = 0;
};

struct ScanRequest {
  std::string_view partition;
  // The items in [begin_item, end_item). An empty end_item means no upper bound.
  std::string_view begin_item;
  std::string_view end_item;
  bool is_reverse = false;
  // The scan stops after max_entries, or after the entry that takes its encoding past max_bytes.
  size_t max_entries = 0;
  size_t max_bytes = 0;
};

using ReadId = uint64_t;

}  // namespace tideline
