// Copies one checkpoint of a shard to an archive.
#pragma once

#include <functional>

#include "archive/format/archive.h"
#include "archive/log/replica_client.h"

namespace tideline::archive {

// A prune deletes a table only after no base has named it for this long, unless it may have erased values. So
// an upload that is complete sooner rarely loses a table that it has found or written.
constexpr Duration kTableGracePeriod = std::chrono::hours(24);

struct BaseRequest {
  ShardId shard = 0;
  // The replicas to try, in order.
  std::vector<NodeId> nodes;
  // The base covers at least this epoch.
  EpochIndex min_index = 0;
  // The shard's last base, whose tables are reused.
  std::optional<BaseObject> previous_base;
  // Called regularly with the number of newly copied bytes. It may throw to cancel the upload.
  std::function<void(uint64_t)> on_progress = [](uint64_t) {};
  Duration timeout = kTableGracePeriod / 2;
};

// Matches the source of `base`. Each replica compacts by itself, so a base from another one shares no table
// with it.
NodeFilter match_source_node(const std::optional<BaseObject>& base);

// Writes the tables that the archive lacks, and then the base. Throws UnavailableError if every replica
// fails.
BaseName upload_base(ReplicaClient& client, Archive& archive, const BaseRequest& request);

}  // namespace tideline::archive
