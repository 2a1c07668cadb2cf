#pragma once

#include <deque>

#include "base/time.h"
#include "net/link/wire.h"

namespace tideline::net {

// Records which datagrams have arrived from the peer, for reports to it.
class ReceiveHistory {
 public:
  // Records a datagram that arrived from the network. Returns false if it is a duplicate.
  [[nodiscard]] bool record_arrival(uint64_t number, size_t size, Time now);
  // Records that the content of a datagram, which arrived or was recovered, needs no retransmission.
  void record_acceptance(uint64_t number);
  void forget_numbers_below(uint64_t number);
  void fill_report(Report& report, Time now) const;

 private:
  struct Range {
    uint64_t first;
    uint64_t last;
  };

  // Ascending and disjoint.
  std::deque<Range> ranges_;
  uint64_t highest_number_ = 0;
  Time highest_arrival_time_;
  uint64_t received_bytes_ = 0;
  uint64_t loss_count_ = 0;
};

}  // namespace tideline::net
