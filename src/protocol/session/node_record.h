// What a node persists about its own starts.
#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"

namespace tideline {

constexpr uint32_t kNodeRecordVersion = 3;

struct NodeRecord {
  uint32_t format_version = kNodeRecordVersion;
  // Of this data directory. No vote depends on it, since a restore sets it back.
  uint64_t start_count = 0;

  TIDELINE_FIELDS(format_version, start_count)
};

// Returns none if `bytes` is malformed or has another version.
inline std::optional<NodeRecord> decode_node_record(std::string_view bytes) {
  NodeRecord record;
  if (!decode(bytes, record) || record.format_version != kNodeRecordVersion) return std::nullopt;
  return record;
}

}  // namespace tideline
