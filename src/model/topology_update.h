// Makes one change to the topology that shard 0 stores, by ordinary transactions: a strict read of its row,
// and a write that checks that the row is unchanged. It does no I/O.
#pragma once

#include <absl/status/status.h>

#include <functional>
#include <optional>
#include <string>

#include "model/transaction.h"

namespace tideline {

// Returns the system partition whose item for each cluster id has the topology of that cluster.
std::string_view get_topology_partition();

// The caller sends make_transaction and passes the final answer to handle_answer, until that returns a
// result. A send without an answer counts as Outcome::kUnknown.
class TopologyUpdate {
 public:
  // Must be idempotent, because it is applied again after a conflict or an unknown outcome.
  using Change = std::function<absl::Status(Topology&)>;

  // `known_topology` is the node's, and stands in for the row until the first change. `unique_id` is random.
  // It keeps the request ids apart from those of other updates, and gives the first update of a cluster its
  // incarnation.
  TopologyUpdate(std::string cluster_id, Topology known_topology, Change change, uint64_t unique_id);

  // The result points into this object.
  Transaction make_transaction() const;
  // Returns none if another transaction is needed, and otherwise success or the refusal of the change.
  std::optional<absl::Status> handle_answer(const Answer& answer);
  // Returns the latest confirmed topology that the update has seen. After a success it has the change.
  const Topology& get_topology() const { return topology_; }

 private:
  std::optional<absl::Status> handle_row(std::string_view results);

  // It is the item of the row. So a restored cluster, which has a new id, ignores the row of its source.
  const std::string cluster_id_;
  const Change change_;
  const uint64_t unique_id_;
  Topology topology_;
  uint64_t write_count_ = 0;
  std::string request_id_;
  // As last read. Empty if the row is absent.
  std::string stored_row_;
  // Empty while the next transaction is the read.
  std::string next_row_;
};

}  // namespace tideline
