// The sender's open parity group. A link that has recently lost datagrams gets Reed-Solomon parity for its
// loss rate. Any other link gets one XOR parity, which keeps its first loss from costing a round trip.
#pragma once

#include "base/time.h"
#include "net/link/xor_parity.h"

namespace tideline::net {

class ParityGroup {
 public:
  bool is_open() const { return data_count_ > 0; }
  bool has_one_datagram() const { return data_count_ == 1; }
  bool is_full() const { return data_count_ == kMaxGroupDataCount; }
  // Requires an open group.
  Time get_start_time() const { return start_time_; }

  // Opens a group if there is none. Returns the header for `payload`, with its type and group index.
  DatagramHeader add_payload(std::string_view payload, double loss_probability, Time now) {
    if (!is_open()) {
      start_time_ = now;
      uses_xor_ = loss_probability == 0;
      xor_sum_.clear();
    }
    uses_xor_ ? add_to_xor_sum(xor_sum_, payload) : encoder_.add_payload(payload);
    return {.type = uses_xor_ ? DatagramType::kXorRecords : DatagramType::kGroupedRecords,
            .group_index = data_count_++};
  }

  // Ends the open group, and calls `send_parity` with the header and the payload of each parity datagram.
  void finish_group(double loss_probability, const auto& send_parity) {
    DatagramHeader header{.type = uses_xor_ ? DatagramType::kXorParity : DatagramType::kParity,
                          .group_index = data_count_,
                          .group_data_count = data_count_};
    const std::span<const std::string> parities =
        uses_xor_ ? std::span<const std::string>(&xor_sum_, 1)
                  : encoder_.finish_group(choose_parity_count(data_count_, loss_probability));
    for (const std::string& parity : parities) {
      send_parity(header, parity);
      ++header.group_index;
    }
    data_count_ = 0;
  }

 private:
  uint8_t data_count_ = 0;
  bool uses_xor_ = false;
  Time start_time_;
  std::string xor_sum_;
  ParityEncoder encoder_;
};

}  // namespace tideline::net
