// Owns what the gateway and the replicas of one worker share. Each layer sees only its own context.
#pragma once

#include "protocol/commit/admission.h"
#include "protocol/commit/context.h"
#include "protocol/replication/context.h"
#include "protocol/worker_config.h"

namespace tideline {

struct WorkerServices {
  WorkerServices(const WorkerConfig& config, WorkerHost& host, Log& log, Time now)
      : topology(*config.topology),
        options(config.options),
        node(config.node),
        memory(config.memory != nullptr ? config.memory
                                        : std::make_shared<NodeMemory>(options.memory_limits)),
        clock{.now = now},
        random(config.random_seed),
        disk_space(topology.nodes.size()),
        tracker(topology.shards.size()),
        cluster_view(topology.nodes.size(), topology.shards.size(), options.election_timeout),
        peer_health(topology, node, options, cluster_view, clock.now),
        outbox(cluster_view, memory, options.memory_limits, topology.nodes.size(), node, config.worker_index,
               config.shard_workers.value_or(topology.assign_workers(node, config.worker_count)),
               config.versions),
        router(node, cluster_view, outbox, clock.now, options),
        reporter(outbox, node, config.worker_index),
        replication{topology,        options,     node,  config.start, cluster_view, peer_health, tracker,
                    heartbeat_delay, is_stopping, clock, random,       log,          outbox,      host,
                    *memory,         counters},
        commit{topology, options, node,   clock,    cluster_view, piece_limits,
               tracker,  router,  outbox, reporter, counters},
        admission{topology, options, clock, cluster_view, disk_space, outbox, *memory} {
    outbox.set_nodes(topology);
  }
  WorkerServices(const WorkerServices&) = delete;
  WorkerServices& operator=(const WorkerServices&) = delete;

  void set_topology(const Topology& next) {
    topology = next;
    disk_space.set_node_count(topology.nodes.size());
    cluster_view.set_node_count(topology.nodes.size());
    cluster_view.set_shard_count(topology.shards.size());
    tracker.reserve_shards(topology.shards.size());
    outbox.set_nodes(topology);
    outbox.adopt_version(topology.cluster_version);
  }

  // The worker's own copy, so that the contexts can refer to it across changes. A reference to one of its
  // elements must not outlast an iteration.
  Topology topology;
  // Only Worker::set_replica_shares changes it.
  ProtocolOptions options;
  const NodeId node;
  const std::shared_ptr<NodeMemory> memory;
  WorkerClock clock;
  bool is_stopping = false;
  HeartbeatDelay heartbeat_delay;
  std::mt19937_64 random;
  Counters counters;
  ClusterDiskSpace disk_space;
  DurabilityTracker tracker;
  ClusterView cluster_view;
  PieceLimits piece_limits;
  PeerHealth peer_health;
  Outbox outbox;
  LeaderRouter router;
  Reporter reporter;

  const ReplicationContext replication;
  const CommitContext commit;
  AdmissionContext admission;
};

}  // namespace tideline
