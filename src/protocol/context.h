// The state that all parts of one worker share.
#pragma once

#include <random>

#include "protocol/durability/tracker.h"
#include "protocol/heartbeat_delay.h"
#include "protocol/messaging/directory.h"
#include "protocol/messaging/leader_router.h"
#include "protocol/messaging/outbox.h"
#include "protocol/worker_config.h"
#include "protocol/worker_host.h"

namespace tideline {

// Effects and results up to this size are never refused after their request was admitted.
constexpr size_t kSmallOutputBytes = 4096;

struct Context {
  Context(const WorkerConfig& config, WorkerHost& host, Log& log, Time now)
      : topology(*config.topology),
        options(config.options),
        node(config.node),
        worker_index(config.worker_index),
        start(config.start),
        memory(config.memory != nullptr ? config.memory
                                        : std::make_shared<NodeMemory>(options.memory_limits, topology)),
        host(host),
        log(log),
        now(now),
        random(config.random_seed),
        disk_space(topology.nodes.size()),
        tracker(topology.shards.size()),
        directory(topology.nodes.size(), topology.shards.size(), options.election_timeout),
        outbox(directory, memory, options.memory_limits, topology.nodes.size(), node, worker_index,
               topology.assign_workers(node, config.worker_count)),
        router(topology.shards.size(), directory, outbox, this->now,
               options.memory_limits.held_message_bytes) {}
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  // Asks for an iteration at `deadline` or earlier. A request lasts for one iteration.
  void request_wakeup(Time deadline) { next_wakeup = std::min(next_wakeup, deadline); }
  // Returns true if `deadline` has passed, and otherwise requests a wakeup for it.
  bool is_due(Time deadline) {
    if (deadline > now) request_wakeup(deadline);
    return deadline <= now;
  }

  const Topology& topology;
  const ProtocolOptions options;
  const NodeId node;
  const uint16_t worker_index;
  const NodeStart start;
  const std::shared_ptr<NodeMemory> memory;
  WorkerHost& host;
  Log& log;

  Time now;
  uint64_t wall_clock = 0;
  Time next_wakeup = Time::max();
  // The large results that this iteration has produced.
  size_t iteration_result_bytes = 0;
  // The results of background reads that this iteration has taken from the stores.
  size_t iteration_read_bytes = 0;
  bool is_stopping = false;
  HeartbeatDelay heartbeat_delay;
  ReadId next_read_id = 1;
  std::mt19937_64 random;
  Counters counters;

  ClusterDiskSpace disk_space;
  DurabilityTracker tracker;
  Directory directory;
  Outbox outbox;
  LeaderRouter router;
};

}  // namespace tideline
