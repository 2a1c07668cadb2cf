// Runs the checker's workload against a cluster through the client library, on a thread of its own.
//
// Most requests are single sends to one node, whatever its state, so that paused and deposed nodes are asked
// too. The others use the library's resends and failover.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/random.h"
#include "checker/check.h"
#include "checker/workload.h"
#include "config/cluster_config.h"
#include "model/token.h"
#include "tideline/client.h"

namespace tideline::chaos {

// Returns a client of `endpoints` with the client certificate of `config`, if it uses TLS.
std::unique_ptr<client::Client> create_client(const ClusterConfig& config,
                                              std::vector<std::string> endpoints);

struct LoadOptions {
  uint64_t seed = 0;
  // New requests per second. Fewer start while two seconds' worth of them are pending.
  int rate = 500;
  // Transaction::request_time of every request.
  uint64_t request_time = 0;
};

class CheckedLoad {
 public:
  // Starts the load. Its partitions have a random name, so the cluster may hold other data.
  CheckedLoad(const ClusterConfig& config, const LoadOptions& options);
  ~CheckedLoad();

  // The number of sends that were confirmed so far.
  uint64_t get_confirmed_count() const { return confirmed_count_; }

  // Stops the load, determines every outcome, reads all data and checks the history. Throws
  // std::runtime_error with the explanation on a violation, or if nothing completes for `progress_timeout`.
  checker::CheckStatistics finish_and_check(Duration progress_timeout);

 private:
  void drive_workload(const std::stop_token& stop);
  std::vector<checker::OutgoingSend> take_sends(int new_request_count);
  void submit_send(const checker::OutgoingSend& send);
  void record_result(checker::SendIndex send, const client::Result& result, bool is_final);
  void wait_until_finished(Duration progress_timeout);
  void stop_clients();
  // Times in the history count from the start of the load.
  Time get_time() const;

  const ClusterConfig config_;
  const LoadOptions options_;
  const TokenCodec token_codec_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::atomic<uint64_t> confirmed_count_ = 0;

  std::mutex mutex_;
  // Guarded by mutex_.
  checker::Workload workload_;
  bool is_final_phase_ = false;
  std::string invalid_request_error_;

  // Used by thread_.
  Random random_;
  std::vector<std::unique_ptr<client::Client>> node_clients_;
  std::vector<std::unique_ptr<client::Client>> site_clients_;
  std::jthread thread_;
};

}  // namespace tideline::chaos
