// Sets a short retention, and runs a RetentionWorkload through the client library on a thread of its own.
#pragma once

#include <mutex>
#include <thread>

#include "checker/retention_workload.h"
#include "config/cluster_config.h"
#include "tideline/client.h"

namespace tideline::chaos {

class RetentionLoad {
 public:
  // The cluster must be disposable. Its other writes need checker::kUnexpiringRequestTime.
  RetentionLoad(const ClusterConfig& config, uint64_t seed, Duration timeout);

  // Stops the load, and reads and checks all payments. Returns how many sends had expired. Throws
  // std::runtime_error with the explanation on a violation.
  uint64_t finish_and_check();

 private:
  void send_requests(const std::stop_token& stop);
  void record_result(size_t send_index, const client::Result& result);

  const Duration timeout_;
  std::mutex mutex_;
  // Guarded by mutex_.
  checker::RetentionWorkload workload_;
  // One for each node.
  std::vector<std::unique_ptr<client::Client>> clients_;
  std::jthread thread_;
};

}  // namespace tideline::chaos
