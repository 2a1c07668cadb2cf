// One parity datagram for a group of consecutive datagrams: the exclusive or of their payloads, which count
// as padded with zero bytes. Unlike the groups of parity.h, these keep no payloads, so they are cheap enough
// for links that lose nothing.
#pragma once

#include <optional>

#include "net/link/parity.h"

namespace tideline::net {

// Sets `sum` to its exclusive or with `payload`.
void add_to_xor_sum(std::string& sum, std::string_view payload);

// Follows one group at a time, so a datagram that is reordered behind a later group recovers nothing.
class XorDecoder {
 public:
  // Takes a kXorRecords or kXorParity datagram. Returns the group's missing payload once exactly one is
  // missing.
  std::optional<RecoveredPayload> add_datagram(const DatagramHeader& header, std::string_view payload);

 private:
  uint64_t first_number_ = 0;
  // Bit N is set if the datagram with group index N is part of sum_.
  uint64_t index_mask_ = 0;
  // Zero until the parity arrives.
  size_t data_count_ = 0;
  std::string sum_;
};

}  // namespace tideline::net
