#include "protocol/messaging/cluster_view.h"

#include <algorithm>

#include "base/check.h"

namespace tideline {
namespace {

// The links are updated ten times a second, so a normal round trip rises by 2 ms a second at most.
constexpr Duration kMaxNormalIncreasePerUpdate = std::chrono::microseconds(200);

}  // namespace

ClusterView::ClusterView(size_t node_count, size_t shard_count, Duration silence_timeout)
    : silence_timeout_(silence_timeout),
      leaders_(shard_count),
      hot_partitions_(shard_count),
      links_(node_count),
      normal_round_trips_(node_count) {}

bool ClusterView::record_leader(NodeId sender, const LeaderStatus& status, Time now) {
  Leader& leader = leaders_[status.shard];
  const bool is_new_term = status.term > leader.status.term;
  if (is_new_term || (status.term == leader.status.term && leader.node == sender)) {
    const bool follows_handover = leader.status.is_handing_over && leader.status.term + 1 == status.term;
    if (is_new_term && !follows_handover) leader.last_failed_term = status.term - 1;
    leader.node = sender;
    lagging_shard_count_ += int{status.is_lagging} - int{leader.status.is_lagging};
    leader.status = status;
    leader.last_heard = now;
    if (is_new_term) leader.successor_expiry = Time::min();
    highest_clock_ = std::max(highest_clock_, status.clock);
  }
  return is_new_term;
}

void ClusterView::recompute_highest_clock() {
  highest_clock_ = 0;
  for (const Leader& leader : leaders_) highest_clock_ = std::max(highest_clock_, leader.status.clock);
}

void ClusterView::forget_leader(ShardId shard, Term term) {
  Leader& leader = leaders_[shard];
  if (leader.status.term > term) return;
  leader.node = kNoNode;
  leader.status.term = term;
}

void ClusterView::record_hot_partitions(const HotPartitionList& list) {
  for (const HotPartition& partition : hot_partitions_[list.shard]) {
    const auto entry = hot_partitions_by_hash_.find(partition.partition_hash);
    if (entry != hot_partitions_by_hash_.end() && entry->second.publisher == list.shard)
      hot_partitions_by_hash_.erase(entry);
  }
  hot_partitions_[list.shard] = list.partitions;
  // After a split, the parent publishes a decaying count beside that of the child, so the higher one counts.
  const auto get_rank = [](const HotPartition& partition) {
    return std::pair(partition.exact_accesses_per_second, partition.has_cross_shard_reads);
  };
  for (const HotPartition& partition : list.partitions) {
    const auto [entry, is_new] = hot_partitions_by_hash_.try_emplace(partition.partition_hash);
    if (is_new || get_rank(partition) > get_rank(entry->second.partition))
      entry->second = {partition, list.shard};
  }
}

void ClusterView::set_node_count(size_t node_count) {
  TIDELINE_CHECK(node_count >= links_.size());
  links_.resize(node_count);
  normal_round_trips_.resize(node_count);
}

void ClusterView::set_links(std::span<const LinkState> links) {
  for (size_t node = 0; node < std::min(links.size(), links_.size()); ++node) {
    links_[node] = links[node];
    if (links_[node].relay >= links_.size()) links_[node].relay = kNoNode;
    const Duration measured = links_[node].round_trip;
    Duration& normal = normal_round_trips_[node];
    normal = normal == Duration(0) ? measured : std::min(measured, normal + kMaxNormalIncreasePerUpdate);
  }
  max_normal_round_trip_ = *std::max_element(normal_round_trips_.begin(), normal_round_trips_.end());
}

}  // namespace tideline
