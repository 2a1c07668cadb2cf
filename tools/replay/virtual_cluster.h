// All workers of a cluster on the calling thread, with real logs and stores, in virtual time.
//
// Every worker iterates once per tick. A packet takes half of its link's round trip, and a log batch is
// synced by the next tick, however long the machine needs for either.
#pragma once

#include <chrono>
#include <memory>
#include <vector>

#include "config/cluster_config.h"
#include "model/answer.h"

namespace tideline::replay {

struct FinalAnswer {
  uint64_t request = 0;
  Outcome outcome = Outcome::kUnknown;
  Cause cause = Cause::kNone;
};

struct Usage {
  // The CPU time of each worker's iterations.
  std::vector<std::chrono::nanoseconds> worker_times;
  uint64_t wan_bytes = 0;
  uint64_t epoch_count = 0;
};

class VirtualCluster {
 public:
  // Creates the data directories of `config`. Throws std::runtime_error if that fails.
  explicit VirtualCluster(const ClusterConfig& config);
  ~VirtualCluster();

  Time get_time() const { return now_; }
  bool has_all_leaders() const;
  // Gives a send to the worker of the preferred leader of `start_shard` in the next tick. `transaction` is
  // copied.
  void submit_send(uint64_t request, ShardId start_shard, std::string_view transaction);
  // Advances the time by `period`, and returns the final answers of that tick.
  std::vector<FinalAnswer> run_tick(Duration period);
  // Moves all buffered rows to tables.
  void flush_stores();
  // Returns the totals since the construction.
  Usage get_usage() const;

 private:
  class HostedWorker;
  struct Node;

  void run_node(NodeId id);
  void send_packets(NodeId sender, HostedWorker& worker);

  const ClusterConfig config_;
  const Topology topology_;
  Time now_;
  std::vector<FinalAnswer> answers_;
  std::vector<std::unique_ptr<Node>> nodes_;
  uint64_t wan_bytes_ = 0;
};

}  // namespace tideline::replay
