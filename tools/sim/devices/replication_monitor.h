// Checks the invariants that no client can observe, from what all nodes write to their disks. Each method
// throws Violation.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "model/topology.h"
#include "ports/log.h"
#include "ports/shard_store.h"
#include "protocol/records/epoch_decoder.h"

namespace tideline::sim {

class ReplicationMonitor {
 public:
  explicit ReplicationMonitor(const Topology& topology)
      : topology_(topology), shards_(topology.shards.size()) {}

  const Topology& get_topology() const { return topology_; }
  // The topology has new children.
  void update_shard_count() { shards_.resize(topology_.shards.size()); }

  // One (index, term) has one payload, a term has one leader, and an incarnation votes for one candidate per
  // term.
  void record_synced_epoch(NodeId node, ShardId shard, const Epoch& epoch);
  void record_synced_vote(const Voter& voter, ShardId shard, const VoteState& vote_state);
  // The whole cluster is restored from backups that were taken when `earlier` was copied.
  void restore_state(const ReplicationMonitor& earlier) {
    shards_ = earlier.shards_;
    update_shard_count();
  }
  // The disk of `node` is of another history, so its applied epochs and rows are not compared. kNoNode ends
  // that.
  void set_foreign_node(NodeId node) { foreign_node_ = node; }
  // Every replica applies the same epoch at one index, and only after a majority has synced it.
  void record_applied_epoch(NodeId node, ShardId shard, const Epoch& epoch);
  // Every replica has the same rows at one index.
  void record_rows(NodeId node, ShardId shard, EpochIndex index, uint64_t digest);
  // A scenario has written a row directly to the stores of all replicas of `shard`, at one index.
  void forget_rows(ShardId shard) { shards_[shard].row_digests.clear(); }
  // A replica has applied the split of `child`, and creates that with `checkpoint`.
  void record_fork(ShardId child, const Checkpoint& checkpoint);
  // False for a child whose parent may still serve its partitions.
  bool is_created(ShardId shard) const {
    return shard < topology_.get_bucket_count() || !shards_[shard].memberships.empty();
  }
  // Returns the owner of `partition` or, until that is created, its nearest ancestor that is.
  ShardId find_serving_shard(std::string_view partition) const;
  // True if a majority has synced `request_id` on the owner of `partition`, or on one of its ancestors whose
  // id is at least `min_shard`.
  bool is_request_durable(std::string_view partition, std::string_view request_id,
                          ShardId min_shard = 0) const;
  void check_confirmed_request(std::string_view partition, std::string_view request_id,
                               ShardId min_shard = 0) const;
  // Calls `visit` with the decoded records of each synced epoch, by shard and index.
  void visit_synced_records(const auto& visit) const {
    for (const ShardRecord& shard : shards_) {
      for (const auto& [position, epoch] : shard.synced_epochs) visit(epoch.records);
    }
  }
  // Returns the highest index that any disk has synced.
  EpochIndex get_last_synced_index(ShardId shard) const {
    const auto& epochs = shards_[shard].synced_epochs;
    return epochs.empty() ? 0 : epochs.rbegin()->first.first;
  }
  // The replica of `shard` on `node`, whose log ended at `log_end`, is being deleted. A later membership
  // without it must be on a majority, and `bound` must have reached that.
  void check_release(NodeId node, ShardId shard, const LogEnd& log_end, const LogEnd& bound) const;
  // Returns the membership at the greatest synced position, with that position, or null.
  const std::pair<const LogEnd, Membership>* find_latest_membership(ShardId shard) const {
    const auto& memberships = shards_[shard].memberships;
    return memberships.empty() ? nullptr : &*memberships.rbegin();
  }
  // Returns the nodes that have a slot's copy in every membership that a replica of `shard` may be using:
  // the last one on a majority that is not joint, and all later ones.
  std::vector<NodeId> list_stable_copies(ShardId shard) const;
  // True if a synced membership of `shard` has named `node` as a copy or an arbiter.
  bool was_member(NodeId node, ShardId shard) const;
  // True if a synced membership of `shard` has named `node` as its arbiter.
  bool was_arbiter(NodeId node, ShardId shard) const { return shards_[shard].arbiters.contains(node); }
  // Returns, for each shard, how many epochs a majority has synced.
  std::vector<size_t> count_durable_epochs() const;

 private:
  struct SyncedEpoch {
    std::shared_ptr<const std::string> payload;
    // The payload after decoding.
    std::string records;
    // One bit per site.
    unsigned replica_mask = 0;
  };
  struct ShardRecord {
    std::map<std::pair<EpochIndex, Term>, SyncedEpoch> synced_epochs;
    // The epochs of one term are first synced in order, and depend on no other term.
    std::map<Term, EpochDecoder> decoders;
    // By term and voter.
    std::map<std::tuple<Term, NodeId, Incarnation>, Voter> votes;
    std::map<Term, Voter> leaders;
    std::set<NodeId> arbiters;
    std::map<LogEnd, Membership> memberships;
    std::map<EpochIndex, Term> applied_terms;
    std::map<EpochIndex, uint64_t> row_digests;
  };

  bool is_on_majority(ShardId shard, const LogEnd& position) const;

  const Topology& topology_;
  std::vector<ShardRecord> shards_;
  NodeId foreign_node_ = kNoNode;
};

}  // namespace tideline::sim
