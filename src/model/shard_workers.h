// The worker of each shard on one node. Copies share their state, so all threads of the node agree.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "model/topology.h"

namespace tideline {

class ShardWorkers {
 public:
  // `workers` is a result of Topology::assign_workers.
  ShardWorkers(const std::vector<uint16_t>& workers);  // NOLINT(google-explicit-constructor)

  // Thread-safe. `shard` is below get_shard_count().
  uint16_t operator[](ShardId shard) const { return workers_[shard].load(std::memory_order_relaxed); }
  size_t get_shard_count() const { return workers_.size(); }

  // Chooses the workers of the shards of `topology` from `first_child` on, before any worker gets `topology`.
  // Those in `stored_shards` keep their workers, which have had their replicas since the start.
  void assign_children(const Topology& topology, NodeId node, size_t worker_count, size_t first_child,
                       std::span<const ShardId> stored_shards = {});

 private:
  std::shared_ptr<std::vector<std::atomic<uint16_t>>> state_;
  std::span<std::atomic<uint16_t>> workers_;
};

}  // namespace tideline
