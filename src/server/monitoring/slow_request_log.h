// Logs the slow requests of one front-end thread, at a bounded rate.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "model/transaction.h"
#include "model/wait.h"
#include "server/monitoring/load_sampler.h"

namespace tideline {

struct SlowRequest {
  Duration duration{0};
  Verdict verdict;
  ClientName client;
  ShardId origin = 0;
  uint32_t resend_count = 0;
  // Null if the front end has kept no copy.
  const Transaction* transaction = nullptr;
};

class SlowRequestLog {
 public:
  static constexpr int kBurstLineCount = 10;
  static constexpr Duration kLineInterval = std::chrono::seconds(1);

  // Keeps what a gateway has reported about one send of the request in `slot`.
  void add_waits(uint32_t slot, const WaitList& waits);
  // Must follow the final answer of each request that has had add_waits.
  void erase_waits(uint32_t slot) { waits_by_slot_.erase(slot); }

  // Call it once for each slow request, and then log_request if it returns true.
  bool admit_line(Time now);
  void log_request(uint32_t slot, const SlowRequest& request);

 private:
  absl::flat_hash_map<uint32_t, WaitList> waits_by_slot_;
  // When the lines so far would have ended, had they been kLineInterval apart.
  Time budget_time_;
  uint64_t suppressed_count_ = 0;
};

// Returns text such as `lock 412ms shard 3 partition tokyo/shop, replication 88ms shard 5`. It omits waits
// below a millisecond.
std::string format_waits(const WaitList& waits);

}  // namespace tideline
