// A worker's votes in the shards of which its node has no copy. A leader gives such a node the slot of a copy
// that is absent, so that the shard survives a reboot of another. An *arbiter* stores only a VoteState, and
// does not know whether it has a slot: the receiver of its reply decides that.
#pragma once

#include <map>
#include <variant>

#include "protocol/messages/replication.h"
#include "protocol/replication/context.h"
#include "protocol/replication/shard_waiver.h"

namespace tideline {

class Arbiters {
 public:
  explicit Arbiters(const ReplicationContext& context) : context_(context) {}

  void handle_request(ShardId shard, NodeId sender, const VoteRequest& request);
  void handle_request(ShardId shard, NodeId sender, const BoundRequest& request);
  // A node with a waiver asks the waived voters whether they have lost their logs.
  void handle_request(ShardId shard, NodeId sender, const HistoryQuery& query);
  void handle_reply(ShardId shard, NodeId sender, const HistoryReply& reply);

  // Raises the bound and the term of `shard` to `bound`.
  void raise_bound(ShardId shard, LogEnd bound);
  // The same for a position whose membership gives this node no slot, so that its earlier votes no longer
  // count.
  void record_release(ShardId shard, LogEnd position);
  // True if the state that `shard` has now is synced.
  bool is_synced(ShardId shard) const { return !pending_replies_.contains(shard); }
  // Takes over from the deleted replica of `shard`, whose last `state` need not be synced.
  void adopt_vote_state(ShardId shard, const VoteState& state);
  // Returns the state with which a new replica of `shard` continues, or none until that is synced.
  std::optional<VoteState> take_vote_state(ShardId shard);
  // Returns the state of the waiver, with which that replica continues too.
  ShardWaiver take_waiver(ShardId shard);

  bool has_unsubmitted_writes() const { return has_unsubmitted_writes_; }
  void on_batch_submitted(LogSequence sequence);
  // Sends the replies that have waited for `sequence`.
  void on_log_synced(LogSequence sequence);

 private:
  using Reply = std::variant<VoteReply, BoundReply>;
  struct PendingReply {
    // kNoNode if the state was not written for a request.
    NodeId receiver = kNoNode;
    Reply reply;
    // The batch with the state that it reports, once that is submitted.
    std::optional<LogSequence> sequence;
  };

  // Returns the state of `shard` after it has seen `term`.
  VoteState make_state(ShardId shard, Term term);
  // A start marks a loss only in the shards of its topology, which may lack the child of a split.
  void inherit_data_loss(ShardId shard, VoteState& state) const;
  // Starts the waiver if the candidate needs it, which raises the term of `state`.
  void update_waiver(ShardId shard, const VoteRequest& request, VoteState& state);
  ReplicaIdentity make_identity(ShardId shard, const VoteState& state) const;
  bool has_pending_reply(ShardId shard) const;
  void write_state(ShardId shard, const VoteState& state);
  // Stores `state` if it is new, and sends `reply` once it is synced.
  void answer_request(ShardId shard, NodeId receiver, const VoteState& state, Reply reply);
  void send_reply(ShardId shard, NodeId receiver, const Reply& reply);

  const ReplicationContext& context_;
  // Of the shards whose state may have changed since the start.
  std::map<ShardId, VoteState> vote_states_;
  // While a shard has a reply pending, it ignores requests. Their senders repeat them.
  std::map<ShardId, PendingReply> pending_replies_;
  // From the first candidate that lists a waived incarnation until the admission or release of this one.
  std::map<ShardId, ShardWaiver> waivers_;
  bool has_unsubmitted_writes_ = false;
};

}  // namespace tideline
