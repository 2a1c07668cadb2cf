// Decides when the replicas of a shard compute digests, and matches these. Its caller does the I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_status.h"
#include "admin/resend_timer.h"

namespace tideline {

struct ReplicaComparison {
  ShardId shard = 0;
  // The epoch at which the replicas computed their digests.
  EpochIndex epoch_index = 0;
  // By node name.
  std::map<std::string, uint64_t> digests;

  bool are_equal() const;
};

class ReplicaComparer {
 public:
  // Without `shards`, it compares all shards of the first status.
  explicit ReplicaComparer(const std::vector<ShardId>& shards);

  // Completes the comparisons whose digests `status` has. Throws if a pending shard does not exist.
  void record_status(const ClusterStatus& status);
  // Calls `send_request` for each shard whose digest is due. That returns false if it has sent nothing.
  void request_digests(const ClusterStatus& status, absl::FunctionRef<bool(ShardId)> send_request);

  // True if a replica of a pending shard is computing a digest.
  bool has_running_digest(const ClusterStatus& status) const;
  std::vector<ShardId> list_pending_shards() const;
  // Returns them in the order of their completion.
  const std::vector<ReplicaComparison>& get_comparisons() const { return comparisons_; }

 private:
  struct PendingComparison {
    // Returns the digests once all replicas have one for the same epoch, later than previous_index.
    std::optional<ReplicaComparison> find_new_digests(const ShardReport& shard);

    // The last epoch that a replica had applied in the first status that has all replicas. A digest up to it
    // belongs to an earlier comparison, even if it completes later.
    std::optional<EpochIndex> previous_index;
    bool is_requested = false;
    ResendTimer resend_timer;
  };

  std::map<ShardId, PendingComparison> pending_;
  std::vector<ReplicaComparison> comparisons_;
};

}  // namespace tideline
