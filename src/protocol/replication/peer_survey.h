// Bounds what a replica has acknowledged, for a replica whose disk may have lost some of it.
//
// An acknowledgement has an effect only together with a peer's. So every epoch that was confirmed with this
// replica's help is in a peer's log, and every term in which its vote elected a leader is known to a peer.
#pragma once

#include <array>
#include <optional>

#include "protocol/replication/context.h"

namespace tideline {

class PeerSurvey {
 public:
  using Peers = std::array<NodeId, kReplicaCount - 1>;

  // The replica has voted in no term after `term`, and has helped to confirm no epoch after `log_end`.
  struct Bound {
    Term term = 0;
    LogEnd log_end;
  };

  PeerSurvey(const ReplicationContext& context, ShardId shard, const Peers& peers);

  // Asks the peers that have not answered in the current round.
  void send_queries();
  // Returns a bound if the reply completes a round, from the second round on. Each bound holds by itself.
  std::optional<Bound> handle_reply(NodeId sender, const SurveyReply& reply);

  // Answers the survey of a peer. record_connections must be called at every heartbeat.
  void answer_query(NodeId sender, const SurveyQuery& query, const Bound& own_state);
  void record_connections();

 private:
  size_t get_peer_index(NodeId node) const { return node == peers_[0] ? 0 : 1; }
  // A waiver ends when the peer is heard.
  bool is_waived(NodeId node) const;

  const ReplicationContext& context_;
  const ShardId shard_;
  const Peers peers_;
  // This process has been connected to the peer, which therefore accepts no frame of an earlier one.
  std::array<bool, kReplicaCount - 1> was_connected_{};

  uint64_t round_ = 1;
  std::array<bool, kReplicaCount - 1> has_answered_{};
  Bound current_bound_;
  Bound previous_bound_;
};

}  // namespace tideline
