// The fast election after the leader's node has fallen silent. docs/internals/replication.md#failover has its
// steps. Election decides whether the vote counts, so safety does not depend on this class.
#pragma once

#include <optional>

#include "protocol/replication/follower.h"

namespace tideline {

class SuccessorElection {
 public:
  SuccessorElection(ReplicaState& replica, const Follower& follower)
      : replica_(replica), context_(replica.context), follower_(follower) {}

  void handle_report(NodeId sender, const SilenceReport& report);
  void on_log_read(const LogRead& read);
  // Reports the leader's silence or its end, and votes once the leader has failed.
  void advance_election();
  // Repeats the report.
  void on_heartbeat();

 private:
  struct PeerReport {
    NodeId node = kNoNode;
    SilenceReport report;
    Time expiry_time;
  };
  // What this replica has done since the leader fell silent.
  struct Silence {
    NodeId peer = kNoNode;
    NodeId preferred_node = kNoNode;
    bool can_send_tail = true;
    // The first index of the read of the log that is in progress, or 0.
    EpochIndex read_index = 0;
    // As it was last sent.
    SilenceReport report;
  };

  // Returns kNoNode unless this replica and `leader` are two of the three copies.
  NodeId find_other_follower(NodeId leader) const;
  void send_report(Silence& silence);
  // Returns the report of the other follower if that must lead next, and this replica must vote for it now.
  const PeerReport* find_successor(const Silence& silence) const;
  // Votes for `successor` if `stored_epochs` and those in memory make up all that it lacks.
  bool vote_with_tail(const PeerReport& successor, std::span<const Epoch> stored_epochs);

  ReplicaState& replica_;
  const ReplicationContext& context_;
  const Follower& follower_;
  std::optional<Silence> silence_;
  std::optional<PeerReport> peer_report_;
};

}  // namespace tideline
