// Bounds what a replica has acknowledged, for a replica whose disk may have lost some of it.
//
// An acknowledgement has an effect only together with a peer's. So every epoch that was confirmed with this
// replica's help is in a peer's log, and every term in which its vote elected a leader is known to a peer.
//
// At every start, the survey also compares histories: a disk may be from an earlier cluster or a discarded
// past.
#pragma once

#include <array>
#include <optional>

#include "protocol/messages/replication.h"
#include "protocol/replication/applier.h"

namespace tideline {

class PeerSurvey {
 public:
  using Peers = std::array<NodeId, kReplicaCount - 1>;

  // The replica has voted in no term after `term`, and has helped to confirm no epoch after `log_end`.
  struct Bound {
    Term term = 0;
    LogEnd log_end;
    // The last epoch that a peer knows to be durable.
    EpochIdentity durable_epoch;
  };

  PeerSurvey(const ReplicationContext& context, ShardId shard, const Peers& peers, const EpochLog& log,
             const Applier& applier);

  void send_queries();
  // If `needs_bound`, it returns one whenever the reply completes a round after the first. Each holds by
  // itself.
  std::optional<Bound> handle_reply(NodeId sender, const SurveyReply& reply, bool needs_bound);
  // True if the last reply of a peer showed another history. Such a peer's replies give no bound.
  bool has_conflict() const { return peer_states_[0].has_conflict || peer_states_[1].has_conflict; }
  // True if the log of `node` is known to continue the durable epochs of this replica.
  bool shares_history(NodeId node) const;
  // True if the log of this replica is known to continue the durable epochs of `node`.
  bool continues_history(NodeId node) const;
  // True if the peer other than `node` has lost epochs, and this replica's log is not known to have.
  bool is_faulty_disk_elsewhere(NodeId node) const {
    return get_other_state(node).is_rebuilding && !log_.get_vote_state().is_rolled_back();
  }

  // Answers the survey of a peer. record_connections must be called at every heartbeat.
  void answer_query(NodeId sender, const SurveyQuery& query, bool is_rebuilding);
  void record_connections();

 private:
  // What the replies of a peer have shown.
  struct PeerState {
    Term term = 0;
    // The other peer must reach this term before the replies of this one count.
    Term required_term = 0;
    std::optional<EpochIdentity> durable_epoch;
    bool has_conflict = false;
    bool has_durable_epoch = false;
    bool is_rolled_back = false;
    bool is_rebuilding = false;
  };

  size_t get_peer_index(NodeId node) const { return node == peers_[0] ? 0 : 1; }
  const PeerState& get_other_state(NodeId node) const { return peer_states_[1 - get_peer_index(node)]; }
  bool is_site_waived(NodeId node) const;
  // A waiver ends when the peer is heard.
  bool is_waived(NodeId node) const { return !was_connected_[get_peer_index(node)] && is_site_waived(node); }
  HistorySummary summarize_history() const;
  bool is_reply_complete(NodeId sender, const SurveyReply& reply) const;

  const ReplicationContext& context_;
  const ShardId shard_;
  const Peers peers_;
  const EpochLog& log_;
  const Applier& applier_;
  // See SurveyReply.
  const Term fencing_term_;
  // The end of the log at the start, if the log was rolled back.
  std::optional<LogEnd> rolled_back_end_;
  // This process has been connected to the peer, which therefore accepts no frame of an earlier one.
  std::array<bool, kReplicaCount - 1> was_connected_{};
  std::array<PeerState, kReplicaCount - 1> peer_states_{};

  uint64_t round_ = 1;
  std::array<bool, kReplicaCount - 1> has_answered_{};
  Bound current_bound_;
  Bound previous_bound_;
};

}  // namespace tideline
