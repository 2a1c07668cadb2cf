// A leader's stream of epochs to one follower, from memory or from the disk log. If the log lacks them, the
// follower is offered a snapshot.
//
// Epochs that are already durable travel in Lane::kBulk, so a follower's catch-up uses only spare capacity
// and does not delay the epochs of other shards.
#pragma once

#include <deque>

#include "protocol/messages/replication.h"
#include "protocol/replication/replica_state.h"

namespace tideline {

class FollowerLink {
 public:
  FollowerLink(ReplicaState& replica, NodeId node);

  // Starts the stream after `log_end`, which the follower's vote has named, if this log has that epoch. A
  // follower with a shorter log would otherwise reject the first epochs, which costs a round trip.
  void start_after(const LogEnd& log_end);
  void handle_follower_status(const FollowerStatus& status);
  void on_log_read(const LogRead& read);

  // Sends the epochs that flow control allows.
  void send_epochs();
  // `snapshot_sources` are the copies that are up to date.
  void on_heartbeat(const std::vector<NodeId>& snapshot_sources);

  NodeId get_node() const { return node_; }
  const ReplicaIdentity& get_identity() const { return status_.identity; }
  EpochIndex get_match_index() const { return match_index_; }
  const SnapshotProgress& get_snapshot_progress() const { return status_.snapshot; }
  // Returns the index after which the follower needs the log, or 0 if it has yet to start a snapshot.
  EpochIndex get_catch_up_base() const { return std::max(match_index_, snapshot_index_); }
  Time get_last_contact() const { return last_contact_; }
  // Returns when the follower last acknowledged an epoch, or else when the link was created.
  Time get_last_progress() const { return last_progress_; }
  bool has_recent_contact() const {
    return context_.clock.now - last_contact_ < context_.options.election_timeout;
  }
  bool has_answered() const { return status_.identity.process != 0; }
  bool is_learner() const { return replica_.get_membership().get_learner() == node_; }
  // True if the follower receives new epochs as they are sealed.
  bool has_caught_up() const;
  // True if it has had no impairment for a while.
  bool is_healthy() const { return status_.is_handover_eligible; }
  // True if the follower has caught up, and could take over.
  bool can_lead() const { return is_ready_for_leadership() && has_caught_up(); }
  Duration get_heartbeat_delay() const { return Duration(status_.heartbeat_delay_us); }
  // True if the follower can take over once it has caught up and is admitted.
  bool accepts_leadership() const { return status_.accepts_leadership && !is_learner(); }
  // True if the follower could take over, and has had no impairment for a while.
  bool is_handover_eligible() const { return can_lead() && status_.is_handover_eligible; }
  // True if the follower is well and has been sent all that it can take, whether or not that has arrived.
  bool awaits_epochs() const {
    return is_ready_for_leadership() && status_.is_handover_eligible && !status_.is_congested &&
           !needs_snapshot_ && mode_ == Mode::kLive && has_recent_contact();
  }
  // Returns how long can_lead has held at every heartbeat.
  Duration get_healthy_duration() const {
    return can_lead() ? context_.clock.now - last_unhealthy_ : Duration(0);
  }

 private:
  // kFlushing sends nothing until the epochs of kCatchingUp have left their queue, so that none is overtaken.
  enum class Mode : uint8_t { kLive, kCatchingUp, kFlushing };
  struct SentEpoch {
    EpochIndex index = 0;
    size_t byte_count = 0;
    Time send_time;
  };

  // Sends the epoch next_index_, or a probe if `epoch` is null.
  void send_append(const Epoch* epoch);
  void restart_stream(EpochIndex next_index);
  bool is_ready_for_leadership() const { return accepts_leadership() && !status_.awaits_admission; }
  bool is_window_open() const;
  Lane get_lane() const { return mode_ == Mode::kLive ? Lane::kReplication : Lane::kBulk; }
  // Returns false, and requests a wakeup, if the node lacks the memory to queue `byte_count` more bytes.
  bool check_queue_capacity(size_t byte_count);
  size_t get_window_bytes() const;
  void start_catch_up();
  // Called when a status has acknowledged `acknowledged_bytes`.
  void advance_catch_up(size_t acknowledged_bytes);

  ReplicaState& replica_;
  const ReplicationContext& context_;
  NodeId node_;
  Term term_;

  uint32_t stream_ = 1;
  EpochIndex next_index_;
  EpochIndex match_index_ = 0;
  std::deque<SentEpoch> in_flight_;
  size_t in_flight_bytes_ = 0;
  bool is_reading_log_ = false;
  bool needs_snapshot_ = false;
  // SnapshotProgress::min_index of the last transfer. A follower that restarts resumes with it.
  EpochIndex snapshot_index_ = 0;

  Mode mode_ = Mode::kLive;
  size_t catch_up_window_bytes_ = 0;
  // The longest queue delay with which kCatchingUp may end.
  Duration tolerated_queue_delay_{0};
  // False until the first acknowledgement of a catch-up, before which the queue delay is unknown.
  bool has_queue_delay_ = false;
  Time flush_end_time_;

  FollowerStatus status_;
  Time last_contact_;
  Time last_progress_;
  Time last_unhealthy_;
};

}  // namespace tideline
