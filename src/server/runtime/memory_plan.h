// Divides a node's memory budget between storage and the work in flight. docs/reference/configuration.md
// lists the shares, and journal/decisions/memory-budget.md has the measurements behind them.
#pragma once

#include <cstdint>

#include "config/cluster_config.h"
#include "protocol/options.h"
#include "server/server_limits.h"

namespace tideline {

class MemoryPlan {
 public:
  // `budget_bytes` exceeds MemoryBudget::kMinTotalBytes.
  explicit MemoryPlan(uint64_t budget_bytes);

  uint64_t get_storage_bytes() const;
  // Returns the resource quota, which covers the requests that gRPC is receiving.
  uint64_t get_grpc_bytes() const;
  // Returns the free memory that the heap of large blocks may keep.
  uint64_t get_free_block_bytes() const;
  // Returns the limit of the HugePageHeap, which may be 0.
  uint64_t get_huge_page_bytes() const;
  // Returns the most replicas whose write buffers the budget holds.
  size_t get_max_replica_count() const;
  // Returns the most appended values of one transaction that the node can hold for all its replicas.
  uint64_t get_stored_appended_bytes() const;
  // These lower the limits of their first argument to what the budget allows.
  ProtocolOptions limit_options(ProtocolOptions options, size_t replica_count, size_t worker_count = 1) const;
  ServerLimits limit_frontend(ServerLimits limits) const;

 private:
  const uint64_t budget_bytes_;
  // For the program and the work in flight.
  const uint64_t reserved_bytes_;
  // The part of reserved_bytes_ that an idle node does not use.
  const uint64_t in_flight_bytes_;
  // The part of in_flight_bytes_ that the limits of the pools add up to.
  const uint64_t pooled_bytes_;
};

// Returns the NodeMemoryLimits::stored_appended_bytes that fits on every node with a replica. A node that
// `config` lacks is assumed to have the budget of `own_node`.
uint64_t compute_append_limit(const ClusterConfig& config, const Topology& topology, NodeId own_node);

}  // namespace tideline
