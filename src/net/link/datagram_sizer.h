// Chooses between kBaseDatagramBytes and max_datagram_bytes for one direction of a session, in the manner of
// RFC 8899. It relies on acknowledgements alone, because paths that drop large datagrams often drop ICMP too.
//
// The size rises when a probe of max_datagram_bytes is acknowledged. It falls when neither a datagram above
// the base size nor the probes after it are. An outage has the same effect, so the first report after it
// causes a new probe.
#pragma once

#include "base/time.h"
#include "net/link/wire.h"

namespace tideline::net {

class DatagramSizer {
 public:
  explicit DatagramSizer(size_t max_size) : max_size_(max_size) {}

  size_t get_size() const { return size_; }
  // Records a datagram that the peer will report if it arrives.
  void record_datagram(size_t size, Time now);
  // Takes a new report, in which the largest acknowledged datagram has `largest_size` bytes.
  void apply_report(size_t largest_size);
  // Returns when run_timer is due, or Time::max().
  Time get_timer_deadline(Duration round_trip) const;
  // Returns true if the caller must send a probe. Otherwise the size has fallen.
  [[nodiscard]] bool run_timer(Time now);

 private:
  size_t max_size_;
  size_t size_ = kBaseDatagramBytes;
  // The largest size above kBaseDatagramBytes that awaits an acknowledgement, or 0.
  size_t unconfirmed_size_ = 0;
  int probe_count_ = 0;
  // The time of the last probe, or of the first datagram that awaits an acknowledgement.
  Time timer_start_ = Time::min();
  bool has_report_since_probe_ = true;
};

}  // namespace tideline::net
