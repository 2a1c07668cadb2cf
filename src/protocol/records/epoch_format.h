// The payload of an epoch: an EpochHeader, and then length-prefixed records, which may be one LZ4 block. The
// leader compresses an epoch once for three logs and two links.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "model/ids.h"

namespace tideline {

// The version of epoch payloads and checkpoint metadata.
constexpr uint32_t kRecordFormatVersion = 3;

// Each version only adds kinds of records and effects, and optional fields, so earlier ones are read
// unchanged.
constexpr bool is_known_record_format(uint32_t version) {
  return version >= 1 && version <= kRecordFormatVersion;
}

struct EpochHeader {
  uint32_t format_version = kRecordFormatVersion;
  Term previous_term = 0;
  // The log up to this index was durable when the epoch was opened, so a restart can apply it at once.
  EpochIndex durable_index = 0;
  // The size of the records if they are compressed, and otherwise 0.
  uint32_t expanded_size = 0;

  void visit_fields(auto& visit) {
    visit(format_version, previous_term, durable_index);
    if (format_version >= 2) visit(expanded_size);
  }
};

std::string encode_epoch(EpochHeader header, std::string_view records);

// Returns the records of `payload`, or none if it is malformed. They are valid until the thread's next call
// of either function.
std::optional<std::string_view> decode_epoch(std::string_view payload);

}  // namespace tideline
