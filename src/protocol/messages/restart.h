// The message from which a node learns whether it may stop.
#pragma once

#include <vector>

#include "protocol/messages/schema.h"

namespace tideline {

struct ReplicaReadiness {
  ShardId shard = 0;
  // The replica has caught up, and its node is not stopping.
  bool is_ready = false;
  // The receiver's last report on this shard had is_stop_requested.
  bool has_seen_stop_request = false;

  void visit_fields(auto& visit) {
    visit(shard, is_ready);
    if (visit.has_version(kVersion6)) visit(has_seen_stop_request);
  }
};

// With every heartbeat, from a worker to each node that shares a shard with it.
struct ReadinessReport {
  static constexpr MessageSchema kSchema{96, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  std::vector<ReplicaReadiness> replicas;
  // The sender is stopping, or waits until it may stop.
  bool is_stop_requested = false;

  void visit_fields(auto& visit) {
    visit(replicas);
    if (visit.has_version(kVersion6)) visit(is_stop_requested);
  }
};

using RestartMessages = MessageList<ReadinessReport>;

}  // namespace tideline
