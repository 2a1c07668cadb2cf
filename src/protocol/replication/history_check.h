// Compares a started replica's history with those of its peers. Its disk may be from an earlier cluster, or
// the others may have been restored and have continued without it. Terms and indexes do not show that.
#pragma once

#include <map>

#include "protocol/messages/replication.h"
#include "protocol/replication/replica_incarnation.h"

namespace tideline {

class HistoryCheck {
 public:
  HistoryCheck(const ReplicationContext& context, ShardId shard, const EpochLog& log, const Applier& applier,
               const ReplicaIncarnation& incarnation)
      : context_(context), shard_(shard), log_(log), applier_(applier), incarnation_(incarnation) {}

  void send_query(NodeId peer);
  void answer_query(NodeId sender, const HistoryQuery& query);
  // Returns false if the sender has another history.
  bool handle_reply(NodeId sender, const HistoryReply& reply);

  HistorySummary summarize_history() const { return log_.summarize_history(applier_.get_durable_index()); }
  bool conflicts_with(const HistorySummary& history) const {
    return log_.conflicts_with(history, applier_.get_durable_index());
  }
  // True if the last reply of a peer showed another history.
  bool has_conflict() const;
  // True if the log of `node` is known to continue the durable epochs of this replica.
  bool shares_history(NodeId node) const;
  // True if a peer other than `node` has lost epochs, and this replica's log is not known to have.
  bool is_faulty_disk_elsewhere(NodeId node) const;

 private:
  // What the replies of a peer have shown.
  struct PeerState {
    bool has_conflict = false;
    bool has_durable_epoch = false;
    bool is_rebuilding = false;
  };

  const ReplicationContext& context_;
  const ShardId shard_;
  const EpochLog& log_;
  const Applier& applier_;
  const ReplicaIncarnation& incarnation_;
  std::map<NodeId, PeerState> peers_;
};

}  // namespace tideline
