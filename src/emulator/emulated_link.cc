#include "emulator/emulated_link.h"

namespace tideline::emulator {
namespace {

// The queue of a bandwidth-limited link drops a datagram that would wait longer.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(100);
constexpr size_t kMaxBytesInFlight = size_t{256} << 20;
// Datagrams of one batch whose delivery times are this close stay one batch.
constexpr Duration kMaxBatchDuration{100};

}  // namespace

void EmulatedLink::set_conditions(const LinkConditions& conditions) {
  conditions_ = conditions;
  if (!conditions.is_blocked) return;
  batches_.clear();
  bytes_in_flight_ = 0;
  queue_empty_time_ = {};
}

void EmulatedLink::add_batch(const net::DatagramBatch& batch, Time arrival_time) {
  if (conditions_.is_blocked || bytes_in_flight_ >= kMaxBytesInFlight) return;
  const Duration jitter(std::uniform_int_distribution<int64_t>(0, conditions_.jitter.count())(random_));
  const Duration delay = conditions_.delay + jitter;
  if (conditions_.loss_probability == 0 && conditions_.bytes_per_second == 0) {
    return append_bytes(batch.bytes, batch.datagram_size, arrival_time + delay);
  }

  std::bernoulli_distribution is_lost(conditions_.loss_probability);
  std::optional<Time> first_departure_time;
  batch.visit_datagrams([&](std::string_view datagram) {
    const std::optional<Time> departure_time = serialize_datagram(datagram.size(), arrival_time);
    if (!departure_time || is_lost(random_)) return;
    if (!first_departure_time || *departure_time > *first_departure_time + kMaxBatchDuration) {
      first_departure_time = departure_time;
      append_bytes({}, batch.datagram_size, {});
      if (conditions_.bytes_per_second == 0) batches_.back().bytes.reserve(batch.bytes.size());
    }
    batches_.back().bytes.append(datagram);
    batches_.back().delivery_time = *departure_time + delay;
    bytes_in_flight_ += datagram.size();
  });
}

std::optional<Time> EmulatedLink::serialize_datagram(size_t size, Time arrival_time) {
  if (conditions_.bytes_per_second == 0) return arrival_time;
  if (queue_empty_time_ > arrival_time + kMaxQueueDelay) return std::nullopt;
  if (queue_empty_time_ < arrival_time) queue_empty_time_ = arrival_time;
  queue_empty_time_ += std::chrono::nanoseconds(size * 1'000'000'000 / conditions_.bytes_per_second);
  return std::chrono::ceil<Duration>(queue_empty_time_);
}

void EmulatedLink::append_bytes(std::string_view bytes, size_t datagram_size, Time delivery_time) {
  batches_.push_back({delivery_time, std::string(bytes), datagram_size});
  bytes_in_flight_ += bytes.size();
}

DelayedBatch EmulatedLink::take_batch() {
  DelayedBatch batch = std::move(batches_.front());
  batches_.pop_front();
  bytes_in_flight_ -= batch.bytes.size();
  return batch;
}

}  // namespace tideline::emulator
