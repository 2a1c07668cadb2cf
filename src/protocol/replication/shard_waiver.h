// Decides whether a node's waiver applies to one shard, with or without a replica of it. It applies only
// while the shard cannot get the vote of a waived site.
#pragma once

#include <map>
#include <vector>

#include "protocol/records/membership.h"
#include "protocol/replication/context.h"

namespace tideline {

class ShardWaiver {
 public:
  // A candidate counts votes by its own membership, which this node may lack.
  void record_candidate(const Membership& membership) { candidate_membership_ = membership; }
  void record_data_loss(NodeId peer, DataLoss data_loss) { peer_losses_[peer] = data_loss; }
  // Returns the nodes at waived sites that `membership` or that of the last candidate names.
  std::vector<NodeId> list_waived_nodes(const ReplicationContext& context,
                                        const Membership& membership) const;
  // True if one of those is unreachable, or has lost its log and with it all that it could add.
  bool is_needed(const ReplicationContext& context, const Membership& membership) const;

  bool has_started() const { return has_started_; }
  // Returns the term that the node must enter before it votes again, given the highest one that it knows.
  [[nodiscard]] Term start_waiver(Term known_term);

 private:
  Membership candidate_membership_;
  // The last report of each peer.
  std::map<NodeId, DataLoss> peer_losses_;
  bool has_started_ = false;
};

// Returns the earlier incarnations for which the waiver of this process lets it count.
inline std::vector<Incarnation> list_waived_incarnations(const NodeStart& start) {
  return start.incarnations.list_waivable(start.waiver.are_other_machines_retired);
}

}  // namespace tideline
