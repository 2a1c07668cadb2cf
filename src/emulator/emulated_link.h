// One direction between two nodes: a bandwidth-limited queue, then random loss, then delay. It does no I/O.
#pragma once

#include <deque>
#include <optional>
#include <random>
#include <string>

#include "emulator/link_conditions.h"
#include "net/udp_socket.h"

namespace tideline::emulator {

struct DelayedBatch {
  Time delivery_time;
  std::string bytes;
  size_t datagram_size = 0;
};

class EmulatedLink {
 public:
  explicit EmulatedLink(uint64_t random_seed) : random_(random_seed) {}

  // Datagrams in flight keep their delivery times, unless the link is now blocked.
  void set_conditions(const LinkConditions& conditions);
  void add_batch(const net::DatagramBatch& batch, Time arrival_time);
  // Returns Time::max() if nothing is in flight.
  Time get_next_delivery_time() const {
    return batches_.empty() ? Time::max() : batches_.front().delivery_time;
  }
  // Requires a batch in flight.
  DelayedBatch take_batch();

 private:
  // Returns the time at which the last bit of a datagram leaves the queue, or none if the queue is full.
  std::optional<Time> serialize_datagram(size_t size, Time arrival_time);
  void append_bytes(std::string_view bytes, size_t datagram_size, Time delivery_time);

  LinkConditions conditions_;
  std::mt19937_64 random_;
  std::deque<DelayedBatch> batches_;
  size_t bytes_in_flight_ = 0;
  std::chrono::steady_clock::time_point queue_empty_time_;
};

}  // namespace tideline::emulator
