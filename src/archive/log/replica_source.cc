#include "archive/log/replica_source.h"

#include <algorithm>

#include "archive/archive_error.h"
#include "storage/table/manifest.h"

namespace tideline::archive {

LogCursor ReplicaSource::read_current_state() {
  // A replica that is cut off may be behind the start of the other logs, so the newest state counts.
  EpochBatch newest;
  std::vector<std::string> causes;
  for (const NodeId node : list_nodes()) {
    if (newest.applied_index > 0 && client_.is_unresponsive(node)) break;
    absl::StatusOr<EpochBatch> batch = client_.read_epochs(node, shard_, std::nullopt);
    if (!batch.ok()) causes.emplace_back(batch.status().message());
    if (batch.ok() && batch->applied_index > newest.applied_index) newest = *std::move(batch);
  }
  if (newest.applied_index == 0) throw_unavailable(causes);
  applied_index_ = std::max(applied_index_, newest.applied_index);
  return {newest.applied_index, newest.metadata};
}

LogCursor ReplicaSource::read_nearest_state() {
  std::vector<std::string> causes;
  for (const NodeId node : list_nodes()) {
    const absl::StatusOr<EpochBatch> batch = client_.read_epochs(node, shard_, std::nullopt);
    if (!batch.ok()) causes.emplace_back(batch.status().message());
    if (!batch.ok() || batch->applied_index == 0) continue;
    applied_index_ = std::max(applied_index_, batch->applied_index);
    return {batch->applied_index, batch->metadata};
  }
  throw_unavailable(causes);
}

std::optional<LogCursor> ReplicaSource::find_checkpoint_state(uint64_t clock) {
  for (const NodeId node : list_nodes()) {
    const absl::StatusOr<std::string> bytes = client_.open_checkpoint(node, shard_, /*min_index=*/0);
    Manifest manifest;
    if (!bytes.ok() || bytes->empty() || !decode_manifest(*bytes, manifest)) continue;
    LogCursor cursor(manifest.index, manifest.metadata);
    if (cursor.get_logged_clock() <= clock) return cursor;
  }
  return std::nullopt;
}

std::optional<ShardId> ReplicaSource::find_parent() const {
  const std::shared_ptr<const Topology> topology = client_.get_topology();
  const ShardSplit* split = topology->splits.find_split(shard_);
  return split == nullptr ? std::nullopt : std::optional(split->parent);
}

std::optional<LogCursor> ReplicaSource::read_first_state() {
  const std::optional<ShardId> parent = find_parent();
  if (!parent) return std::nullopt;
  ReplicaSource parent_source(client_, *parent, is_preferred_);
  const auto start_log = [&](const LogCursor& state) {
    return state.start_child_log(shard_, /*inherits_horizons=*/false);
  };
  std::optional<LogCursor> cursor = start_log(parent_source.read_nearest_state());
  if (!cursor) cursor = start_log(parent_source.read_current_state());
  if (!cursor)
    throw_error<UnavailableError>("shard {} has not been split from shard {} yet", shard_, *parent);
  return cursor;
}

void ReplicaSource::throw_unavailable(const std::vector<std::string>& causes) const {
  throw_error<UnavailableError>("no replica serves the log of shard {} ({})", shard_,
                                fmt::join(causes, "; "));
}

std::vector<Epoch> ReplicaSource::read_epochs(const EpochIdentity& after) {
  const std::vector<NodeId> nodes = list_nodes();
  bool is_at_end = false;
  std::vector<std::string> causes;
  std::map<absl::StatusCode, size_t> error_counts;
  const auto has_majority = [&](absl::StatusCode code) { return error_counts[code] > kReplicaCount / 2; };
  for (const NodeId node : nodes) {
    if ((is_at_end || has_majority(absl::StatusCode::kOutOfRange)) && client_.is_unresponsive(node)) break;
    absl::StatusOr<EpochBatch> batch = client_.poll_epochs(node, shard_, after);
    if (!batch.ok()) {
      causes.emplace_back(batch.status().message());
      ++error_counts[batch.status().code()];
      continue;
    }
    applied_index_ = std::max(applied_index_, batch->applied_index);
    if (!batch->epochs.empty()) return std::move(batch->epochs);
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
  if (!is_at_end) throw_unavailable(causes);
  return {};
}

}  // namespace tideline::archive
