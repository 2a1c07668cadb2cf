// Decides when a leader passes its shard to a follower, and when it can do so without aborting an attempt.
// The leader broadcasts its status whenever is_active() changes.
#pragma once

#include <list>

#include "protocol/messages/commit.h"
#include "protocol/messages/replication.h"
#include "protocol/replication/follower_link.h"

namespace tideline {

class Handover {
 public:
  // A pinned leader does not return home.
  Handover(ReplicaState& replica, std::list<FollowerLink>& links, bool is_pinned)
      : replica_(replica), context_(replica.context), links_(links), is_pinned_(is_pinned) {}

  bool is_active() const { return target_ != nullptr; }
  // True if an operator has chosen this leader, and it is not about to leave.
  bool is_pinned() const { return is_pinned_ && !is_active(); }
  void handle_move_request(const MoveRequest& request);
  void handle_acknowledgement(const HandoverAcknowledgement& acknowledgement);
  // Starts a handover if the leader is stopping, impaired or outgoing, or if the shard can return home.
  void on_heartbeat();
  // `link` is about to be destroyed.
  void forget_link(const FollowerLink& link) {
    if (target_ == &link) target_ = nullptr;
  }
  // Returns true if the leader must now send its last epochs and call transfer_leadership. Cancels the
  // handover if its target fails or stays behind. `is_leader_idle` is true if no attempt needs this term any
  // more.
  bool advance_handover(bool is_leader_idle);
  // The replica steps down, and votes for the target.
  void transfer_leadership();

 private:
  void start_handover(FollowerLink& target, bool pins_target);
  // Sets return_time_ once the home is ready, and clears it whenever it is not.
  void plan_return();
  // Returns how long this shard waits for the other shards of its home.
  Duration compute_return_delay() const;
  FollowerLink* choose_target() const;
  // The same for a leader that is the learner.
  FollowerLink* choose_target_of_learner(Time learner_since) const;
  bool has_all_acknowledgements();

  ReplicaState& replica_;
  const ReplicationContext& context_;
  std::list<FollowerLink>& links_;
  bool is_pinned_;
  std::optional<Time> return_time_;
  // Set while the leader is the learner.
  std::optional<Time> learner_since_;

  // The rest describes the active handover.
  FollowerLink* target_ = nullptr;
  bool pins_target_ = false;
  Time announced_at_;
  // Indexed by ShardId.
  std::vector<bool> acknowledgements_;
  // The shards before this one have acknowledged the handover, or had no leader.
  size_t first_awaited_shard_ = 0;
};

}  // namespace tideline
