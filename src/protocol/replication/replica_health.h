// The one rule for a replica that runs but cannot do its work: while it has an impairment, it hands its shard
// to a follower that is fit, and it is fit again only after it has had none for a while.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/status.h"

namespace tideline {

class ReplicaHealth {
 public:
  // Called at every heartbeat.
  void record_impairment(Impairment impairment, bool is_leader, Time now) {
    if (impairment != Impairment::kNone && impairment_ == Impairment::kNone) {
      // A replica may be well only because it does not lead. So it stays away for twice as long each time
      // that it fails again soon after it got the shard back.
      const bool is_repeated_impairment = is_leader && now < fit_time_ + kMaxLeadershipBackoff;
      // An impairment that returns before the replica is fit is still the same one.
      if (now >= fit_time_)
        leadership_backoff_ = is_repeated_impairment
                                  ? std::min(2 * leadership_backoff_, kMaxLeadershipBackoff)
                                  : kMinLeadershipBackoff;
      impaired_since_ = now;
      was_leader_ = is_leader || has_failed_as_leader(now);
    }
    impairment_ = impairment;
    if (impairment != Impairment::kNone) fit_time_ = std::max(fit_time_, now + leadership_backoff_);
  }

  // The replica has stepped down because its epochs did not arrive. They may only have been slow, and each
  // new term sends them again behind the earlier copies, so the next terms wait twice as long.
  void record_replication_timeout(Time now) {
    replication_timeout_factor_ = std::min(2 * get_replication_timeout_factor(now), kMaxTimeoutFactor);
    timeout_factor_expiry_ = now + replication_timeout_factor_ * kTimeoutFactorLifetime;
  }

  // Another copy has led and passed its whole log on, so a step-down would help again.
  void reset_replication_timeout() { timeout_factor_expiry_ = Time::min(); }

  int get_replication_timeout_factor(Time now) const {
    return now < timeout_factor_expiry_ ? replication_timeout_factor_ : 1;
  }
  Impairment get_impairment() const { return impairment_; }
  Duration get_impaired_duration(Time now) const {
    return impairment_ == Impairment::kNone ? Duration(0) : now - impaired_since_;
  }
  bool is_handover_eligible(Time now) const { return impairment_ == Impairment::kNone && now >= fit_time_; }
  // True until it is fit again, if its last impairment began while it led.
  bool has_failed_as_leader(Time now) const { return was_leader_ && !is_handover_eligible(now); }

 private:
  static constexpr Duration kMinLeadershipBackoff = std::chrono::seconds(4);
  static constexpr Duration kMaxLeadershipBackoff = std::chrono::seconds(64);
  static constexpr int kMaxTimeoutFactor = 256;
  // For each unit of the factor. It outlasts the terms of the other two copies in between.
  static constexpr Duration kTimeoutFactorLifetime = std::chrono::minutes(2);

  Impairment impairment_ = Impairment::kNone;
  Time impaired_since_;
  bool was_leader_ = false;
  Duration leadership_backoff_{0};
  Time fit_time_ = Time::min();
  int replication_timeout_factor_ = 1;
  Time timeout_factor_expiry_ = Time::min();
};

}  // namespace tideline
