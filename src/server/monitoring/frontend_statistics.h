// What one front-end thread measures. That thread writes it, and any thread may read it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/time.h"
#include "model/cause.h"

namespace tideline {

// X(name, description) for every counter of the front end.
#define TIDELINE_FRONTEND_COUNTERS(X)                                                       \
  X(invalid_requests, "Transactions answered as invalid")                                   \
  X(denied_requests, "Transactions that the access rules denied")                           \
  X(admission_refusals, "Sends that the front end refused because the node was overloaded") \
  X(dropped_results, "Answers whose results were dropped because the buffers were full")    \
  X(slow_requests, "Transactions that took at least slow_request_threshold")                \
  X(write_timeouts, "Calls cancelled because the client did not read its answers")

// With a single writer, an update needs no atomic read-modify-write instruction.
class SingleWriterNumber {
 public:
  void add_amount(int64_t amount) { value_.store(get_value() + amount, std::memory_order_relaxed); }
  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

// Bucket i counts the latencies up to get_upper_bound(i). The last bucket has no bound.
struct LatencyHistogram {
  static constexpr size_t kBucketCount = 18;
  static constexpr Duration kFirstBound = std::chrono::microseconds(250);

  static Duration get_upper_bound(size_t bucket) { return kFirstBound * (int64_t{1} << bucket); }

  void record_latency(Duration latency) {
    const auto multiple = static_cast<uint64_t>((latency - Duration(1)) / kFirstBound);
    buckets[std::min<size_t>(std::bit_width(multiple), kBucketCount - 1)].add_amount(1);
    total_microseconds.add_amount(latency.count());
  }

  std::array<SingleWriterNumber, kBucketCount> buckets;
  SingleWriterNumber total_microseconds;
};

// Indexed by Cause.
using CauseCounts = std::array<SingleWriterNumber, kCauseCount>;

struct alignas(64) FrontendStatistics {
#define TIDELINE_DECLARE_COUNTER(name, description) SingleWriterNumber name;
  TIDELINE_FRONTEND_COUNTERS(TIDELINE_DECLARE_COUNTER)
#undef TIDELINE_DECLARE_COUNTER
  CauseCounts aborts;
  CauseCounts unknown_outcomes;
  // Answers that clients have not accepted, and requests of paused streams.
  SingleWriterNumber buffered_bytes;
  // From the arrival of a send to its answer.
  LatencyHistogram provisional_latency;
  LatencyHistogram final_latency;
};

// The TCP connections of clients, which the listener's thread counts.
struct ConnectionStatistics {
  std::atomic<uint64_t> open_count = 0;
  std::atomic<uint64_t> max_count = 0;
  std::atomic<uint64_t> refused_count = 0;
  // Open calls of ExecuteStream and Health.Watch, which the front-end threads count.
  std::atomic<uint64_t> stream_count = 0;
};

}  // namespace tideline
