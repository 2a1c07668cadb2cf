// A leader's part of retention: it logs the settings and the advancing horizons, and starts the purges.
#pragma once

#include "protocol/messages/retention.h"
#include "protocol/messaging/leader_router.h"
#include "protocol/records/epoch_builder.h"
#include "protocol/retention/clock_samples.h"
#include "protocol/retention/expiry_check.h"
#include "protocol/worker_clock.h"

namespace tideline {

class RetentionKeeper {
 public:
  // `applied_state` is that of the replica, and `check` that of the leader's evaluator.
  RetentionKeeper(const WorkerClock& clock, LeaderRouter& router, const Topology& topology,
                  EpochBuilder& builder, const LogState& applied_state, ExpiryCheck& check)
      : clock_(clock),
        router_(router),
        topology_(topology),
        builder_(builder),
        applied_state_(applied_state),
        check_(check),
        last_clock_update_time_(clock.now),
        last_advance_time_(clock.now) {}

  // `state` reflects all earlier epochs, and the builder has resumed from it.
  void resume_from_state(const LogState& state);
  void handle_update(const RetentionUpdate& update);
  void on_heartbeat();
  // Requests an epoch if a write waits for its record.
  void request_scope_record() {
    if (is_scope_requested() && !is_record_due_) request_record();
  }
  // Must directly precede the sealing of an epoch. New horizons thus never govern a write of their own epoch,
  // and replicas can pass them to their stores between epochs.
  void complete_epoch();

  uint64_t get_trusted_clock() const { return record_.trusted_clock; }
  // Returns how long ago this leader, or one before it in the ring, last got a write without a request time.
  std::optional<Duration> get_untimed_write_age() const;

 private:
  bool is_scope_requested() const { return !check_.requested_scope.plain_prefixes.empty(); }
  // Clears ExpiryCheck::has_untimed_write, and logs the time if the last record has a much earlier one.
  void take_untimed_write();
  void record_untimed_write(Time time);
  void update_trusted_clock();
  // True if stamps since the last update_trusted_clock, `elapsed_time` ago, may be below the true time.
  bool may_have_late_stamps(Duration elapsed_time) const;
  // Returns how far the time of day or the shard's clock is beyond both at the last update_trusted_clock.
  uint64_t get_clock_step() const;
  void advance_purge();
  RetentionUpdate make_update() const;
  // On kPolicyShard, sends a new policy to all other shards.
  void announce_policy();
  // Sends the settings to the next shard, which repairs lost announcements.
  void send_update();
  void request_record();
  void advance_record();

  const WorkerClock& clock_;
  LeaderRouter& router_;
  const Topology& topology_;
  EpochBuilder& builder_;
  const LogState& applied_state_;
  ExpiryCheck& check_;
  // The next record to log.
  RetentionRecord record_;
  // The next epoch must advance the horizons.
  bool is_record_due_ = false;
  bool is_record_changed_ = false;
  // RetentionRecord::untimed_write_clock of the earlier leaders.
  uint64_t inherited_write_clock_ = 0;
  uint64_t logged_trusted_clock_ = 0;
  uint64_t announced_version_ = 0;
  // A purge that starts once its write clock is resolved.
  std::optional<PurgeScope> waiting_purge_;
  SampleTimer sample_timer_;
  Time last_clock_update_time_;
  // The time of day, the shard's clock and WorkerClock::highest_stamp_clock at last_clock_update_time_.
  uint64_t last_wall_clock_ = 0;
  uint64_t last_shard_clock_ = 0;
  uint64_t last_stamp_clock_ = 0;
  Time last_advance_time_;
  // The time of day at last_advance_time_.
  uint64_t last_advance_clock_ = 0;
  Time next_advance_time_ = Time::min();
  // The highest trusted clock of another shard.
  uint64_t peer_trusted_clock_ = 0;
  Time next_update_time_ = Time::min();
  std::optional<Time> untimed_write_time_;
};

}  // namespace tideline
