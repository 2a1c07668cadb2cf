// Reed-Solomon parity over groups of consecutive datagrams. Any K of a group's datagrams yield its K
// payloads. Shorter payloads count as padded with zero bytes.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/link/wire.h"

namespace tideline::net {

constexpr size_t kMaxGroupDataCount = 48;
constexpr size_t kMaxGroupParityCount = 12;

// Returns the fewest parity datagrams with which independent losses leave about one group in a million
// unrecoverable, but at most kMaxGroupParityCount.
size_t choose_parity_count(size_t data_count, double loss_probability);

class ParityEncoder {
 public:
  // A group takes at most kMaxGroupDataCount payloads.
  void add_payload(std::string_view payload);
  // Ends the group and returns its parity payloads, which are valid until the next call.
  std::span<const std::string> finish_group(size_t parity_count);

 private:
  std::array<std::string, kMaxGroupDataCount> payloads_;
  size_t data_count_ = 0;
  std::array<std::string, kMaxGroupParityCount> parities_;
};

struct RecoveredPayload {
  uint64_t number = 0;
  std::string payload;
};

class ParityDecoder {
 public:
  // Takes a kGroupedRecords or kParity datagram, and returns the missing payloads that it lets reconstruct.
  std::vector<RecoveredPayload> add_datagram(const DatagramHeader& header, std::string_view payload);

 private:
  struct Shard {
    size_t index = 0;
    size_t offset = 0;
    size_t size = 0;
  };
  struct Group {
    uint64_t first_number = 0;
    // Zero until a parity datagram arrives.
    size_t data_count = 0;
    bool is_complete = false;
    std::vector<Shard> shards;
    std::string bytes;
  };

  Group* find_group(uint64_t first_number);
  static std::vector<RecoveredPayload> recover_payloads(const Group& group);

  // The newest groups. A datagram that is reordered behind more of them does not take part in recovery.
  std::array<Group, 8> groups_;
};

}  // namespace tideline::net
