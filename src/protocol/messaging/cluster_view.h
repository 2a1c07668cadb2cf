// A worker's view of the cluster: each shard's leader, its hot partitions, and the links to other nodes.
// The view may be stale, so safety never depends on it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "ports/network.h"
#include "protocol/messages/status.h"

namespace tideline {

class ClusterView {
 public:
  struct Leader {
    // kNoNode if the leader of status.term is known to have stepped down.
    NodeId node = kNoNode;
    LeaderStatus status;
    Time last_heard;
    // The highest term that has ended without a handover, so that its leader may have lost messages.
    Term last_failed_term = 0;
    // As in the last SuccessorNotice. It counts until that term begins, or until successor_expiry.
    NodeId successor = kNoNode;
    Time successor_expiry = Time::min();
  };

  // A leader that is silent for `silence_timeout` counts as unavailable.
  ClusterView(size_t node_count, size_t shard_count, Duration silence_timeout);

  // Returns true if `status` starts a term.
  bool record_leader(NodeId sender, const LeaderStatus& status, Time now);
  void forget_leader(ShardId shard, Term term);
  void record_successor(const SuccessorNotice& notice, Time now) {
    Leader& leader = leaders_[notice.shard];
    if (notice.term <= leader.status.term) return;
    leader.successor = notice.node;
    leader.successor_expiry = now + silence_timeout_;
  }
  // Returns the node that is about to lead `shard`, or kNoNode.
  NodeId find_successor(ShardId shard, Time now) const {
    return now < get_leader(shard).successor_expiry ? get_leader(shard).successor : kNoNode;
  }
  // A shard that this worker has yet to learn of has no leader.
  const Leader& get_leader(ShardId shard) const {
    return shard < leaders_.size() ? leaders_[shard] : no_leader_;
  }
  // Unlike is_available, this does not change during a handover.
  bool is_silent(ShardId shard, Time now) const {
    return now - get_leader(shard).last_heard >= silence_timeout_;
  }
  bool has_leader(ShardId shard, Time now) const {
    const NodeId node = get_leader(shard).node;
    return node != kNoNode && is_reachable(node) && !is_silent(shard, now);
  }
  // False as soon as a message for the leader is likely to be lost, and should wait instead.
  bool is_available(ShardId shard, Time now) const {
    return has_leader(shard, now) && find_successor(shard, now) == kNoNode &&
           !is_suspected(leaders_[shard].node);
  }
  bool is_suspected(NodeId node) const {
    return links_[node].liveness != Liveness::kAlive && links_[node].relay == kNoNode;
  }
  bool can_decide(ShardId shard, Time now) const {
    return is_available(shard, now) && !leaders_[shard].status.is_handing_over;
  }
  // Returns 0 exactly if the shard does not lag.
  uint32_t get_lag_ms(ShardId shard) const {
    const LeaderStatus& status = get_leader(shard).status;
    return status.is_lagging ? std::max<uint32_t>(status.lag_ms, 1) : 0;
  }
  bool has_lagging_shard() const { return lagging_shard_count_ > 0; }
  // Returns the highest clock in the leaders' statuses.
  uint64_t get_highest_clock() const { return highest_clock_; }
  // Forgets the clocks of replaced leaders, which no shard may ever reach.
  void recompute_highest_clock();

  void record_hot_partitions(const HotPartitionList& list);
  // The result has no accesses if the partition is not hot.
  HotPartition get_hot_partition(uint64_t partition_hash) const {
    const auto entry = hot_partitions_by_hash_.find(partition_hash);
    return entry == hot_partitions_by_hash_.end() ? HotPartition{partition_hash} : entry->second.partition;
  }
  // Returns the last list that a leader of `shard` has published.
  std::span<const HotPartition> get_hot_partitions(ShardId shard) const {
    return shard < hot_partitions_.size() ? hot_partitions_[shard] : std::span<const HotPartition>();
  }
  uint32_t get_exact_access_rate(uint64_t partition_hash) const {
    return get_hot_partition(partition_hash).exact_accesses_per_second;
  }

  void set_shard_count(size_t shard_count) {
    leaders_.resize(shard_count);
    hot_partitions_.resize(shard_count);
  }
  // The new nodes are disconnected until set_links has them.
  void set_node_count(size_t node_count);
  // Ignores the links to nodes beyond the node count.
  void set_links(std::span<const LinkState> links);
  const LinkState& get_link(NodeId node) const { return links_[node]; }
  bool is_connected(NodeId node) const { return links_[node].is_connected; }
  NodeId get_relay(NodeId node) const { return links_[node].relay; }
  bool is_reachable(NodeId node) const { return is_connected(node) || get_relay(node) != kNoNode; }
  Duration get_round_trip(NodeId node) const {
    return node == kNoNode ? Duration(0) : links_[node].round_trip;
  }
  Duration get_round_trip_to_leader(ShardId shard) const { return get_round_trip(get_leader(shard).node); }
  // Follows a decrease at once and an increase slowly, so that a temporarily slow link is recognizable.
  Duration get_normal_round_trip(NodeId node) const { return normal_round_trips_[node]; }
  Duration get_max_normal_round_trip() const { return max_normal_round_trip_; }

 private:
  struct HotEntry {
    HotPartition partition;
    ShardId publisher = 0;
  };

  Duration silence_timeout_;
  std::vector<Leader> leaders_;
  Leader no_leader_;
  uint64_t highest_clock_ = 0;
  int lagging_shard_count_ = 0;
  std::vector<std::vector<HotPartition>> hot_partitions_;
  absl::flat_hash_map<uint64_t, HotEntry> hot_partitions_by_hash_;
  std::vector<LinkState> links_;
  std::vector<Duration> normal_round_trips_;
  Duration max_normal_round_trip_{0};
};

}  // namespace tideline
