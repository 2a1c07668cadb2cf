// Tracks every send from its submission to its final answer, and checks the sequence of its answers.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/answer.h"
#include "model/transaction.h"
#include "protocol/worker_host.h"
#include "sim/cluster/staleness_monitor.h"
#include "sim/devices/replication_monitor.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {

struct ReceivedAnswer {
  Answer answer;
  // The time since the submission.
  Duration latency{0};
  // The bytes of answer.verdict.results.
  std::shared_ptr<const std::string> results;
};

struct Send {
  bool is_finished() const { return final.has_value() || is_disconnected; }

  uint64_t id = 0;
  NodeId gateway = 0;
  ShardId origin = 0;
  // The partition that stores the request id if this send executes.
  std::string id_partition;
  // The shard that served it at the submission. No ancestor of that can execute this send.
  ShardId id_shard = 0;
  // A duplicate may instead have the outcome that a send with the other IdScope has stored in this partition.
  std::string other_scope_partition;
  // Empty unless the transaction writes.
  std::string request_id;
  bool discards_rejection = false;
  Time submission_time;
  // For a fresh snapshot: ReplicationMonitor::count_durable_epochs of each created shard at the submission.
  std::map<ShardId, size_t> durable_epoch_counts;
  std::optional<ReceivedAnswer> provisional;
  std::optional<ReceivedAnswer> final;
  // The gateway was down, or stopped before its final answer. The outcome is unknown.
  bool is_disconnected = false;
  // Called after each change. It may submit transactions, but must schedule any fault.
  std::function<void(const Send&)> on_update;
};

using SendHandle = std::shared_ptr<const Send>;

class SendTracker {
 public:
  SendTracker(Environment& environment, const ReplicationMonitor& monitor)
      : environment_(environment), monitor_(monitor) {}

  SendHandle start_send(NodeId gateway, const Transaction& transaction,
                        std::function<void(const Send&)> on_update);
  void record_answer(NodeId gateway, ClientTag tag, const Answer& answer);
  void disconnect_send(uint64_t id);
  void disconnect_sends(NodeId gateway);
  // Disconnects the sends of a process that has lost its address, and ignores its later answers to them.
  void abandon_sends(NodeId gateway);
  size_t get_pending_count() const { return pending_sends_.size(); }

 private:
  Environment& environment_;
  const ReplicationMonitor& monitor_;
  StalenessMonitor staleness_monitor_;
  std::map<uint64_t, std::shared_ptr<Send>> pending_sends_;
  std::set<uint64_t> abandoned_ids_;
  uint64_t next_id_ = 0;
};

}  // namespace tideline::sim
