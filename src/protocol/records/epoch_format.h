// The payload of an epoch: an EpochHeader and a body, which may be one LZ4 block. The body is length-prefixed
// records, either plain or packed by templates. The leader encodes an epoch once for three logs and two
// links.
#pragma once

#include <string_view>

#include "base/codec.h"
#include "model/ids.h"
#include "ports/log.h"
#include "protocol/records/membership.h"

namespace tideline {

// The version of epoch payloads and checkpoint metadata.
constexpr uint32_t kRecordFormatVersion = 5;

// Random for each term. It is 0 for the terms of earlier format versions.
using TermId = uint32_t;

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
  uint32_t format_version = kRecordFormatVersion;
  Term previous_term = 0;
  // The log up to this index was durable when the epoch was opened, so a restart can apply it at once.
  EpochIndex durable_index = 0;
  // The size of the body if it is compressed, and otherwise 0.
  uint32_t expanded_size = 0;
  // 0 if the records are plain.
  uint8_t packing_number = 0;
  // Only the first epoch of a term has it.
  TermId term_id = 0;
  // A durable position that the nodes of all voters have acknowledged. In an epoch without a membership,
  // zero means that it is unchanged.
  LogEnd common_end;
  // Absent unless the epoch is the first of its term, or changes the membership.
  Membership membership;

  bool has_common_end() const { return common_end != LogEnd() || !membership.is_absent(); }

  void visit_fields(auto& visit) {
    visit(format_version);
    // Most epochs have none of these fields. Their marker is 0, which previous_term then never is.
    if (visit.has_marker(0, previous_term == 0 || term_id != 0 || has_common_end()))
      visit(term_id, common_end, membership);
    visit(previous_term, durable_index, expanded_size, packing_number);
  }
};

// Returns false if `payload` has an unknown format version or no whole header.
inline bool has_readable_header(std::string_view payload) {
  EpochHeader header;
  return Decoder(payload).read(header) && header.format_version == kRecordFormatVersion;
}

}  // namespace tideline
