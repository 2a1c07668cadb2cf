#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace tideline::net {

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// The state of the session when the peer reported one datagram.
struct DeliverySample {
  Time send_time;
  // Totals up to and including the datagram.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  // On the peer's clock, so that queues in the opposite direction do not distort the delivery rate.
  uint32_t arrival_time_us = 0;
  // When the report would have arrived, had the peer not delayed it.
  Time report_time;
  // How long the peer delayed it. That includes its reorder window.
  Duration report_delay{0};
};

// What was sent and delivered between two samples. Rates are in bytes per second.
struct DeliveryInterval {
  DeliveryInterval(const DeliverySample& start, const DeliverySample& end)
      : send_duration(end.send_time - start.send_time),
        arrival_duration(end.arrival_time_us - start.arrival_time_us),
        sent_bytes(static_cast<double>(end.sent_bytes - start.sent_bytes)),
        received_bytes(static_cast<double>(end.received_bytes - start.received_bytes)) {}

  double get_send_rate() const { return compute_rate(sent_bytes, send_duration); }
  double get_delivery_rate() const { return compute_rate(received_bytes, arrival_duration); }

  Duration send_duration;
  Duration arrival_duration;
  double sent_bytes;
  double received_bytes;

 private:
  static double compute_rate(double bytes, Duration duration) {
    return bytes / convert_to_seconds(std::max(duration, Duration(1)));
  }
};

}  // namespace tideline::net
