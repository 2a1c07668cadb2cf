#include "protocol/replication/shard_waiver.h"

#include <algorithm>

namespace tideline {
namespace {

// If the waived site has data that this disk has lost, it may have later terms too. The gap keeps the epochs
// of the two histories apart.
constexpr Term kWaiverTermGap = 256;

}  // namespace

std::vector<NodeId> ShardWaiver::list_waived_nodes(const ReplicationContext& context,
                                                   const Membership& membership) const {
  const std::vector<SiteId>& sites = context.start.waiver.sites;
  if (sites.empty()) return {};
  std::vector<NodeId> nodes;
  for (const Membership* source : {&membership, &candidate_membership_}) {
    for (const NodeId node : source->list_voter_nodes()) {
      // A voter may have joined in a later topology than this node has.
      if (node < context.topology.nodes.size() && node != context.node &&
          std::ranges::count(sites, context.topology.nodes[node].site) > 0 &&
          std::ranges::count(nodes, node) == 0)
        nodes.push_back(node);
    }
  }
  return nodes;
}

bool ShardWaiver::is_needed(const ReplicationContext& context, const Membership& membership) const {
  return std::ranges::any_of(list_waived_nodes(context, membership), [&](NodeId node) {
    const auto peer = peer_losses_.find(node);
    return peer != peer_losses_.end() ? peer->second == DataLoss::kLogLost
                                      : !context.cluster_view.is_reachable(node);
  });
}

Term ShardWaiver::start_waiver(Term known_term) {
  has_started_ = true;
  return known_term + kWaiverTermGap;
}

}  // namespace tideline
