// The payload of an epoch: an EpochHeader and a body, which may be one LZ4 block. The body is length-prefixed
// records, either plain or packed by templates. The leader encodes an epoch once for three logs and two
// links.
#pragma once

#include <string_view>

#include "base/codec.h"
#include "model/ids.h"

namespace tideline {

// The version of epoch payloads and checkpoint metadata.
constexpr uint32_t kRecordFormatVersion = 4;
constexpr uint32_t kOldestRecordFormatVersion = 2;
// The first version with packed epochs.
constexpr uint32_t kPackingVersion = 3;
// The first version with term ids.
constexpr uint32_t kTermIdVersion = 4;

// Random for each term. It is 0 for the terms of earlier format versions.
using TermId = uint32_t;

constexpr bool is_known_record_format(uint32_t version) {
  return version >= kOldestRecordFormatVersion && version <= kRecordFormatVersion;
}

// The maximum size of the records of a packed epoch. It bounds what a malformed payload can allocate.
constexpr size_t kMaxPackedEpochBytes = size_t{512} << 10;

// Each record of a packed body starts with a varint *code*. A code below kMaxTemplateCount is the index of
// the template that has packed the record. The next kMaxTemplateCount codes define a template, whose steps
// follow. Any other code is kFirstPlainCode plus the size of the plain record that follows.
constexpr size_t kMaxTemplateCount = 48;
constexpr size_t kFirstPlainCode = 2 * kMaxTemplateCount;

// Packed epochs share templates and counters, so they are numbered to detect a gap. The first has this
// number, and depends on no earlier epoch.
constexpr uint8_t kFirstPackingNumber = 1;
constexpr uint8_t get_next_packing_number(uint8_t number) { return number == 127 ? 2 : number + 1; }

struct EpochHeader {
  // Only the first epoch of a term needs kTermIdVersion.
  uint32_t format_version = kPackingVersion;
  Term previous_term = 0;
  // The log up to this index was durable when the epoch was opened, so a restart can apply it at once.
  EpochIndex durable_index = 0;
  // The size of the body if it is compressed, and otherwise 0.
  uint32_t expanded_size = 0;
  // 0 if the records are plain.
  uint8_t packing_number = 0;
  TermId term_id = 0;

  void visit_fields(auto& visit) {
    visit(format_version, previous_term, durable_index, expanded_size);
    if (format_version >= kPackingVersion) visit(packing_number);
    if (format_version >= kTermIdVersion) visit(term_id);
  }
};

// Returns false if `payload` has an unknown format version or no whole header.
inline bool has_readable_header(std::string_view payload) {
  EpochHeader header;
  return Decoder(payload).read(header) && is_known_record_format(header.format_version);
}

}  // namespace tideline
