#include "model/topology_update.h"

#include <fmt/core.h>

#include <utility>

#include "model/request_time.h"
#include "model/residency.h"

namespace tideline {

std::string_view get_topology_partition() {
  static const std::string partition = fmt::format("{:_<{}}", "tideline/topology", kMaxPartitionBytes + 1);
  return partition;
}

TopologyUpdate::TopologyUpdate(std::string cluster_id, Topology known_topology, Change change,
                               uint64_t unique_id)
    : cluster_id_(std::move(cluster_id)),
      change_(std::move(change)),
      unique_id_(unique_id),
      topology_(std::move(known_topology)) {}

Transaction TopologyUpdate::make_transaction() const {
  const std::string_view partition = get_topology_partition();
  if (next_row_.empty()) return {.operations = {{OperationKind::kGet, partition, cluster_id_}}};
  const Operation check = stored_row_.empty() ? Operation{OperationKind::kCheckAbsent, partition, cluster_id_}
                                              : Operation{OperationKind::kCheckEquals, partition, cluster_id_,
                                                          Value::make_bytes(stored_row_)};
  return {.request_id = request_id_,
          .operations = {check, {OperationKind::kPut, partition, cluster_id_, Value::make_bytes(next_row_)}},
          .id_partition = partition,
          .discards_rejection = true,
          .id_scope = IdScope::kPartition,
          // Changes are rare, so their ids may outlast any retention.
          .request_time = kEndOfRequestTimes - 1};
}

std::optional<absl::Status> TopologyUpdate::handle_answer(const Answer& answer) {
  const std::string written_row = std::exchange(next_row_, {});
  if (answer.verdict.outcome != Outcome::kCommitted) return std::nullopt;
  if (written_row.empty()) return handle_row(answer.verdict.results);
  topology_ = decode_topology(written_row).value();
  return absl::OkStatus();
}

std::optional<absl::Status> TopologyUpdate::handle_row(std::string_view results) {
  OperationResult result;
  Entry entry;
  if (!decode(results, result) || !decode(result.entries, entry))
    return absl::InternalError("the read of the stored topology has a malformed result");
  stored_row_ = entry.value.bytes;
  if (!stored_row_.empty()) {
    std::optional<Topology> stored = decode_topology(stored_row_);
    if (!stored) return absl::FailedPreconditionError("this release cannot decode the stored topology");
    // The row is the older one only if all copies of shard 0 were set back.
    if (stored->version >= topology_.version) topology_ = *std::move(stored);
  }
  Topology next = topology_;
  if (next.incarnation == kUnknownIncarnation)
    next.incarnation = static_cast<ClusterIncarnation>(1 + unique_id_ % (kUnknownIncarnation - 1));
  if (absl::Status status = change_(next); !status.ok() || next == topology_) return status;
  if (absl::Status status = check_residency(topology_, next); !status.ok()) return status;
  next.version = topology_.get_next_version();
  next.original_fingerprint = topology_.compute_fingerprint();
  next_row_ = encode(next);
  if (next_row_.size() > kMaxValueBytes || !next.is_successor_of(topology_) || !decode_topology(next_row_))
    return absl::FailedPreconditionError("the change would make the topology invalid or too large");
  request_id_ = fmt::format("topology-{:016x}-{}", unique_id_, ++write_count_);
  return std::nullopt;
}

}  // namespace tideline
