#include "archive/log/replica_source.h"

#include <algorithm>

#include "archive/archive_error.h"

namespace tideline::archive {

LogCursor ReplicaSource::read_current_state() {
  const EpochBatch batch = read_batch(std::nullopt);
  return {batch.applied_index, batch.metadata};
}

EpochBatch ReplicaSource::read_batch(const std::optional<EpochIdentity>& after) {
  std::vector<NodeId> nodes = nodes_;
  std::stable_partition(nodes.begin(), nodes.end(),
                        [&](NodeId node) { return !client_.is_unresponsive(node); });
  bool is_at_end = false;
  std::vector<std::string> causes;
  std::map<absl::StatusCode, size_t> error_counts;
  const auto has_majority = [&](absl::StatusCode code) { return error_counts[code] > nodes.size() / 2; };
  for (const NodeId node : nodes) {
    if ((is_at_end || has_majority(absl::StatusCode::kOutOfRange)) && client_.is_unresponsive(node)) break;
    absl::StatusOr<EpochBatch> batch = client_.read_epochs(node, shard_, after);
    if (!batch.ok()) {
      causes.emplace_back(batch.status().message());
      ++error_counts[batch.status().code()];
      continue;
    }
    applied_index_ = std::max(applied_index_, batch->applied_index);
    if (!after || !batch->epochs.empty()) return *std::move(batch);
    // This replica may be cut off from the others.
    is_at_end = true;
  }

  const std::string cause = fmt::format("{}", fmt::join(causes, "; "));
  if (has_majority(absl::StatusCode::kOutOfRange)) throw LogGapError(cause);
  if (has_majority(absl::StatusCode::kFailedPrecondition))
    throw_error(
        "the cluster was created again or set back since the archive was written, so it needs a new archive "
        "({})",
        cause);
  if (!is_at_end) throw_error<UnavailableError>("no replica serves the log of shard {} ({})", shard_, cause);
  return {};
}

}  // namespace tideline::archive
