// The services of a worker that replication may use. It holds no state of its own.
#pragma once

#include <random>

#include "model/topology.h"
#include "ports/log.h"
#include "protocol/durability/tracker.h"
#include "protocol/messaging/outbox.h"
#include "protocol/options.h"
#include "protocol/replication/heartbeat_delay.h"
#include "protocol/replication/peer_health.h"
#include "protocol/session/node_start.h"
#include "protocol/worker_clock.h"

namespace tideline {

struct ReplicationContext {
  ReplicationContext copy_with_start(const NodeStart& other_start) const {
    ReplicationContext context = *this;
    context.start = other_start;
    return context;
  }

  const Topology& topology;
  const ProtocolOptions& options;
  const NodeId node;
  NodeStart start;
  const ClusterView& cluster_view;
  const PeerHealth& peer_health;
  const DurabilityTracker& tracker;
  const HeartbeatDelay& heartbeat_delay;
  // The node has begun a planned stop.
  const bool& is_stopping;
  WorkerClock& clock;
  std::mt19937_64& random;
  Log& log;
  Outbox& outbox;
  WorkerHost& host;
  NodeMemory& memory;
  Counters& counters;
};

}  // namespace tideline
