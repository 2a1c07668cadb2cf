#pragma once

#include <deque>

#include "base/time.h"
#include "net/link/reorder_window.h"
#include "net/link/wire.h"

namespace tideline::net {

// Records which datagrams have arrived from the peer, for reports to it. If the path reorders datagrams, a
// report ends at a datagram that arrived at least the reorder window ago. The peer then neither retransmits
// the late ones, nor takes them for congestion.
class ReceiveHistory {
 public:
  // Records a datagram that arrived from the network. Returns false if it is a duplicate.
  [[nodiscard]] bool record_arrival(uint64_t number, size_t size, Time now);
  // Records that the content of a datagram, which arrived or was recovered, needs no retransmission.
  void record_acceptance(uint64_t number);
  void forget_numbers_below(uint64_t number);
  void fill_report(Report& report, Time now);

 private:
  struct Range {
    uint64_t first;
    uint64_t last;
  };

  // A datagram that had the highest number at its arrival.
  struct Arrival {
    uint64_t number = 0;
    Time time;
    // Its size, and those of the datagrams that it has overtaken and that have arrived since.
    uint64_t byte_count = 0;
    // The other datagrams that it has overtaken.
    uint64_t missing_count = 0;
  };

  void count_late_arrival(uint64_t number, size_t size);
  void count_arrival(const Arrival& arrival);
  void count_settled_arrivals(Time now);

  // Ascending and disjoint.
  std::deque<Range> ranges_;
  ReorderWindow reorder_window_;
  // Those within the reorder window, in ascending order. The totals below exclude them.
  std::deque<Arrival> unsettled_arrivals_;
  uint64_t highest_number_ = 0;
  uint64_t settled_number_ = 0;
  Time settled_arrival_time_;
  uint64_t received_bytes_ = 0;
  uint64_t loss_count_ = 0;
};

}  // namespace tideline::net
