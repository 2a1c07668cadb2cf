#include "sim/devices/replication_monitor.h"

#include <algorithm>
#include <bit>

#include "protocol/replication/applier.h"
#include "protocol/split/child_checkpoint.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {
namespace {

bool is_majority(unsigned replica_mask) { return std::popcount(replica_mask) > kReplicaCount / 2; }

bool are_at_three_sites(const Topology& topology, const Membership& membership) {
  std::set<SiteId> voter_sites;
  std::set<SiteId> copy_sites;
  for (VoterSlot slot = 0; slot < kVoterCount; ++slot) {
    voter_sites.insert(topology.nodes[membership.voters[slot].node].site);
    copy_sites.insert(topology.nodes[membership.copies[slot]].site);
  }
  return voter_sites.size() == kVoterCount && copy_sites.size() == kVoterCount;
}

}  // namespace

void ReplicationMonitor::record_synced_epoch(NodeId node, ShardId shard, const Epoch& epoch) {
  SyncedEpoch& synced = shards_[shard].synced_epochs[{epoch.index, epoch.term}];
  if (synced.payload == nullptr) {
    synced.payload = epoch.payload;
    synced.records = shards_[shard].decoders[epoch.term].decode_epoch(*epoch.payload).value_or("");
    if (EpochHeader header; Decoder(*epoch.payload).read(header) && !header.membership.is_absent()) {
      const Voter& leader = header.membership.leader;
      require_condition(shards_[shard].leaders.try_emplace(epoch.term, leader).first->second == leader,
                        "shard {} has two leaders in term {}", shard, epoch.term);
      for (const NodeId arbiter : header.membership.list_arbiters()) shards_[shard].arbiters.insert(arbiter);
      shards_[shard].memberships[{epoch.term, epoch.index}] = header.membership;
      require_condition(are_at_three_sites(topology_, header.membership),
                        "shard {} has two voters or copies at one site at index {}", shard, epoch.index);
    }
  }
  require_condition(*synced.payload == *epoch.payload,
                    "node {} synced a second payload for shard {} term {} index {}", node, shard, epoch.term,
                    epoch.index);
  synced.replica_mask |= 1U << topology_.nodes[node].site;
}

void ReplicationMonitor::record_synced_vote(const Voter& voter, ShardId shard, const VoteState& vote_state) {
  if (vote_state.voted_for == kNoNode) return;
  const Voter candidate{vote_state.voted_for, vote_state.voted_incarnation};
  const Voter& first_candidate =
      shards_[shard]
          .votes.try_emplace({vote_state.term, voter.node, voter.incarnation}, candidate)
          .first->second;
  require_condition(first_candidate == candidate, "node {} voted for nodes {} and {} in shard {} term {}",
                    voter.node, first_candidate.node, candidate.node, shard, vote_state.term);
}

void ReplicationMonitor::record_applied_epoch(NodeId node, ShardId shard, const Epoch& epoch) {
  if (node == foreign_node_) return;
  ShardRecord& record = shards_[shard];
  const Term applied_term = record.applied_terms.try_emplace(epoch.index, epoch.term).first->second;
  require_condition(applied_term == epoch.term,
                    "node {} applied term {} at shard {} index {}, where term {} was applied", node,
                    epoch.term, shard, epoch.index, applied_term);
  require_condition(is_majority(record.synced_epochs[{epoch.index, epoch.term}].replica_mask),
                    "node {} applied shard {} term {} index {}, which no majority has synced", node, shard,
                    epoch.term, epoch.index);
}

void ReplicationMonitor::record_rows(NodeId node, ShardId shard, EpochIndex index, uint64_t digest) {
  if (node == foreign_node_) return;
  require_condition(shards_[shard].row_digests.try_emplace(index, digest).first->second == digest,
                    "the rows of node {} differ from another replica's at shard {} index {}", node, shard,
                    index);
}

void ReplicationMonitor::record_fork(ShardId child, const Checkpoint& checkpoint) {
  LogState state;
  shards_[child].memberships[kChildStart] = decode_checkpoint(checkpoint, state).value().membership;
}

ShardId ReplicationMonitor::find_serving_shard(std::string_view partition) const {
  ShardId shard = topology_.find_shard(partition);
  while (!is_created(shard)) shard = topology_.splits.find_split(shard)->parent;
  return shard;
}

bool ReplicationMonitor::is_request_durable(std::string_view partition, std::string_view request_id,
                                            ShardId min_shard) const {
  const std::string encoded_id = encode(request_id);
  const auto has_request = [&](const auto& entry) {
    return is_majority(entry.second.replica_mask) &&
           entry.second.records.find(encoded_id) != std::string::npos;
  };
  for (ShardId shard = topology_.find_shard(partition); shard >= min_shard;) {
    const auto& epochs = shards_[shard].synced_epochs;
    if (std::any_of(epochs.rbegin(), epochs.rend(), has_request)) return true;
    const ShardSplit* split = topology_.splits.find_split(shard);
    if (split == nullptr) break;
    shard = split->parent;
  }
  return false;
}

void ReplicationMonitor::check_confirmed_request(std::string_view partition, std::string_view request_id,
                                                 ShardId min_shard) const {
  require_condition(is_request_durable(partition, request_id, min_shard),
                    "request {} was confirmed before a majority of shard {} synced it", request_id,
                    find_serving_shard(partition));
}

// The first checkpoint of a child follows from a durable epoch of its parent.
bool ReplicationMonitor::is_on_majority(ShardId shard, const LogEnd& position) const {
  return (shard >= topology_.get_bucket_count() && position == kChildStart) ||
         is_majority(shards_[shard].synced_epochs.at({position.index, position.term}).replica_mask);
}

void ReplicationMonitor::check_release(NodeId node, ShardId shard, const LogEnd& log_end,
                                       const LogEnd& bound) const {
  const ShardRecord& record = shards_[shard];
  const auto is_release = [&](const auto& entry) {
    const auto& [position, membership] = entry;
    // A membership applies until the next one.
    const auto next = record.memberships.upper_bound(position);
    return (next == record.memberships.end() || log_end < next->first) &&
           std::max(log_end, position) <= bound && !membership.has_copy(node) &&
           is_on_majority(shard, position);
  };
  require_condition(
      std::ranges::any_of(record.memberships, is_release),
      "node {} deletes shard {} at term {} index {}, with the bound term {} index {}, without a release",
      node, shard, log_end.term, log_end.index, bound.term, bound.index);
}

std::vector<NodeId> ReplicationMonitor::list_stable_copies(ShardId shard) const {
  const auto& memberships = shards_[shard].memberships;
  const ReplicaNodes& initial_replicas = topology_.shards[shard].get_initial_replicas();
  std::vector<NodeId> nodes = memberships.empty()
                                  ? std::vector<NodeId>(initial_replicas.begin(), initial_replicas.end())
                                  : memberships.rbegin()->second.copies;
  for (auto entry = memberships.rbegin(); entry != memberships.rend(); ++entry) {
    const auto& [position, membership] = *entry;
    const auto copies = std::span(membership.copies).first(kVoterCount);
    std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(copies, node) == 0; });
    if (!membership.is_joint() && is_on_majority(shard, position)) break;
  }
  return nodes;
}

bool ReplicationMonitor::was_member(NodeId node, ShardId shard) const {
  return was_arbiter(node, shard) || std::ranges::any_of(shards_[shard].memberships, [&](const auto& entry) {
           return entry.second.has_copy(node);
         });
}

std::vector<size_t> ReplicationMonitor::count_durable_epochs() const {
  std::vector<size_t> counts;
  for (const ShardRecord& shard : shards_) {
    counts.push_back(std::ranges::count_if(
        shard.synced_epochs, [](const auto& entry) { return is_majority(entry.second.replica_mask); }));
  }
  return counts;
}

}  // namespace tideline::sim
