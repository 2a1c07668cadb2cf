#include "protocol/retention/retention_keeper.h"

#include "protocol/retention/retention_schedule.h"
#include "protocol/snapshot/resolved_clock.h"

namespace tideline {
namespace {

constexpr Duration kUpdateInterval = std::chrono::seconds(1);
constexpr Duration kMaxHopDelay = std::chrono::milliseconds(150);
// A write without a request time may be this much later than RetentionRecord::untimed_write_clock.
constexpr Duration kUntimedWriteLogInterval = std::chrono::seconds(5);
// A new leader's trusted clock starts up to this much behind.
constexpr uint64_t kTrustedClockLogIntervalUs = 10'000'000;

// True if history that is put as `item` is within its retention, but a horizon has passed it or a clock
// sample overstates its age. Horizons never fall. `wall_clock` is 0 if it is unknown.
bool would_expire_early(std::string_view item, uint64_t wall_clock, const RetentionRecord& record) {
  const uint64_t stamp_clock = load_stamp_clock(item);
  const uint64_t time_of_day = wall_clock != 0 ? wall_clock : record.trusted_clock;
  const uint64_t age_us = time_of_day - std::min(time_of_day, stamp_clock);
  bool has_retention = false;
  for (const HistoryPolicy& history : record.settings.policy.history) {
    if (!has_history_prefix(item, history.prefix)) continue;
    if (age_us > history.duration_us) return false;
    has_retention = true;
  }
  return record.horizons.has_item_expired(item) ||
         (has_retention && stamp_clock < find_sampled_horizon(record.clock_samples, age_us));
}

}  // namespace

void RetentionKeeper::resume_from_state(const LogState& state) {
  record_ = state.get_retention();
  // A record of cluster version 5 has no erasure limits.
  adopt_settings({}, record_);
  logged_trusted_clock_ = record_.trusted_clock;
  inherited_write_clock_ = record_.untimed_write_clock;
  // No leader has measured the time since the shard's last clock, so that interval counts as a jump.
  last_shard_clock_ = builder_.get_clock();
  last_stamp_clock_ = clock_.highest_stamp_clock;
  check_.policy = &record_.settings.policy;
  check_.horizons = record_.horizons;
  check_.min_stamp_clock = builder_.get_clock();
  check_.would_expire_early = [this](std::string_view item) {
    return would_expire_early(item, clock_.wall_clock, record_);
  };
  check_.expire_overdue_results = [this](uint64_t stamp_clock) {
    if (stamp_clock >= find_overdue_result_clock(clock_.wall_clock, record_)) return false;
    // The answer's token must not precede the expiry that it shows.
    builder_.advance_clock(clock_.wall_clock);
    request_record();
    return true;
  };
}

void RetentionKeeper::handle_update(const RetentionUpdate& update) {
  // The delay of a message would make the write seem more recent at each hop.
  if (const Duration window = std::min(Duration(update.untimed_window_us), kUntimedWriteWindow);
      window.count() > 0)
    record_untimed_write(clock_.now + window - kUntimedWriteWindow - kMaxHopDelay);
  peer_trusted_clock_ = std::max(peer_trusted_clock_, update.trusted_clock);
  RetentionSettings settings = update.settings;
  // An operator's policy is a compare-and-set on one shard, so of two concurrent changes only one takes
  // effect. With the version 0, a policy replaces none, but still gives an erasure its deadline.
  if (update.is_from_operator() && (builder_.get_shard() != kPolicyShard ||
                                    settings.policy.version != record_.settings.policy.version + 1))
    settings.policy.version = 0;
  if (!adopt_settings(settings, record_, update.erasure_limits)) return;
  next_update_time_ = Time::min();
  request_record();
}

void RetentionKeeper::on_heartbeat() {
  const Time now = clock_.now;
  check_.min_stamp_clock = builder_.get_clock();
  update_trusted_clock();
  if (check_.has_untimed_write) take_untimed_write();
  announce_policy();
  if (now >= next_update_time_) send_update();
  if (record_.settings == RetentionSettings()) return;
  // These records bypass admission, so they would otherwise outrun a slow replication without limit.
  const bool is_previous_applied = applied_state_.get_retention().horizons.clock >= record_.horizons.clock;
  // A time of day that stands still, or is unknown, causes no records. One that was set back does.
  const bool has_clock_moved =
      clock_.wall_clock > last_advance_clock_ || clock_.wall_clock + kMaxClockLeadUs < last_advance_clock_;
  if (is_previous_applied && has_clock_moved && now >= next_advance_time_ && get_advance_interval(record_))
    request_record();
  advance_purge();
}

void RetentionKeeper::complete_epoch() {
  if (check_.has_untimed_write) take_untimed_write();
  // The next leader cannot detect a jump that this epoch logs, so the sample must be in the same epoch.
  if (get_clock_step() > kMaxClockLeadUs) update_trusted_clock();
  if (is_record_due_) advance_record();
  if (!std::exchange(is_record_changed_, false) &&
      record_.trusted_clock < logged_trusted_clock_ + kTrustedClockLogIntervalUs)
    return;
  logged_trusted_clock_ = record_.trusted_clock;
  RetentionRecord record = record_;
  if (topology_.cluster_version < kVersion6) {
    record.erasure_limits.clear();
    record.clock_samples.clear();
    record.late_stamp_samples.clear();
  }
  builder_.append_record(record);
}

void RetentionKeeper::update_trusted_clock() {
  const Duration elapsed_time = clock_.now - std::exchange(last_clock_update_time_, clock_.now);
  const bool needs_sample = may_have_late_stamps(elapsed_time);
  advance_trusted_clock(clock_.wall_clock, elapsed_time, record_, peer_trusted_clock_);
  sample_timer_.age_samples(elapsed_time, clock_.wall_clock, record_);
  if (needs_sample && add_late_stamp_sample(last_shard_clock_, record_.late_stamp_samples)) {
    is_record_changed_ = true;
    // A shard whose clock stands still seals no idle epoch.
    builder_.take_position();
  }
  last_wall_clock_ = clock_.wall_clock;
  last_shard_clock_ = builder_.get_clock();
  last_stamp_clock_ = clock_.highest_stamp_clock;
}

bool RetentionKeeper::may_have_late_stamps(Duration elapsed_time) const {
  // A jump ahead may be the correction of clocks that were behind. The stamp of a node that has noticed it
  // first makes the shard's clock jump before this node's.
  const uint64_t max_step_us = elapsed_time.count() + kMaxClockLeadUs;
  if (last_wall_clock_ != 0 && clock_.wall_clock > last_wall_clock_ + max_step_us) return true;
  if (get_clock_step() > max_step_us) return true;
  // Stamps stand still while the time is unknown.
  if (clock_.wall_clock == 0) return clock_.highest_stamp_clock != last_stamp_clock_;
  // They also do while it is behind.
  return clock_.wall_clock + kMaxClockLeadUs < record_.trusted_clock;
}

uint64_t RetentionKeeper::get_clock_step() const {
  // A new or restored shard has no earlier time of day.
  if (record_.trusted_clock == 0) return 0;
  const uint64_t last_clock = std::max(last_shard_clock_, last_wall_clock_);
  return std::max({clock_.wall_clock, builder_.get_clock(), last_clock}) - last_clock;
}

void RetentionKeeper::advance_purge() {
  if (!waiting_purge_) {
    const std::optional<uint64_t> write_clock = find_due_purge(record_);
    if (!write_clock || builder_.get_clock() < *write_clock) return;
    // Until the results expired, a resend could copy them into a write with a later stamp than the erasure.
    waiting_purge_ = {builder_.get_clock(), record_.horizons.results.clock};
  }
  // An idle shard must log its clock to resolve it.
  if (applied_state_.get_clock() < waiting_purge_->write_clock) builder_.take_position();
  const uint64_t resolved_clock = ResolvedClock(applied_state_).compute_shard_clock();
  if (resolved_clock < waiting_purge_->write_clock) return;
  start_purge({resolved_clock, waiting_purge_->result_clock}, record_);
  waiting_purge_.reset();
  request_record();
}

std::optional<Duration> RetentionKeeper::get_untimed_write_age() const {
  if (check_.has_untimed_write) return Duration(0);
  std::optional<Duration> age;
  if (untimed_write_time_) age = clock_.now - *untimed_write_time_;
  const Duration inherited_age = Duration(clock_.wall_clock) - Duration(inherited_write_clock_);
  // A time from the far future would prevent a retention until then.
  if (inherited_write_clock_ == 0 || inherited_age < -kUntimedWriteWindow) return age;
  return std::clamp(inherited_age - kUntimedWriteLogInterval, Duration(0), age.value_or(Duration::max()));
}

void RetentionKeeper::take_untimed_write() {
  check_.has_untimed_write = false;
  record_untimed_write(clock_.now);
  const Duration logged_age = Duration(clock_.wall_clock) - Duration(record_.untimed_write_clock);
  if (record_.horizons.request_ids.clock != 0 || clock_.wall_clock == 0 ||
      std::chrono::abs(logged_age) < kUntimedWriteLogInterval)
    return;
  record_.untimed_write_clock = clock_.wall_clock;
  is_record_changed_ = true;
}

void RetentionKeeper::record_untimed_write(Time time) {
  if (!untimed_write_time_ || time - *untimed_write_time_ > kUntimedWriteWindow / 2)
    next_update_time_ = Time::min();
  untimed_write_time_ = std::max(untimed_write_time_.value_or(time), time);
}

RetentionUpdate RetentionKeeper::make_update() const {
  RetentionUpdate update{.settings = record_.settings,
                         .trusted_clock = std::max<uint64_t>(record_.trusted_clock, 1),
                         .erasure_limits = record_.erasure_limits};
  // The next leader could accept another policy for a version that is not yet durable.
  update.settings.policy = applied_state_.get_retention().settings.policy;
  return update;
}

void RetentionKeeper::announce_policy() {
  const uint64_t version = applied_state_.get_retention().settings.policy.version;
  if (builder_.get_shard() != kPolicyShard || std::exchange(announced_version_, version) == version) return;
  const RetentionUpdate update = make_update();
  for (ShardId shard = 0; shard < topology_.shards.size(); ++shard) {
    if (shard != kPolicyShard) router_.send_to_leader(shard, update);
  }
}

void RetentionKeeper::send_update() {
  RetentionUpdate update = make_update();
  if (const std::optional<Duration> age = get_untimed_write_age();
      age && *age < kUntimedWriteWindow && record_.horizons.request_ids.clock == 0)
    update.untimed_window_us = static_cast<uint32_t>((kUntimedWriteWindow - *age).count());
  if (update.untimed_window_us == 0 && update.settings == RetentionSettings()) return;
  next_update_time_ = clock_.now + kUpdateInterval;
  router_.send_to_leader((builder_.get_shard() + 1) % topology_.shards.size(), update);
}

void RetentionKeeper::request_record() {
  is_record_due_ = true;
  builder_.take_position();
}

void RetentionKeeper::advance_record() {
  is_record_due_ = false;
  is_record_changed_ = true;
  update_trusted_clock();
  advance_horizons(clock_.wall_clock, clock_.now - std::exchange(last_advance_time_, clock_.now),
                   builder_.get_clock(), record_);
  last_advance_clock_ = clock_.wall_clock;
  next_advance_time_ = clock_.now + get_advance_interval(record_).value_or(Duration(0));
  for (const std::string& prefix : std::exchange(check_.requested_scope.plain_prefixes, {}))
    record_.horizons.history_scope.add_plain_prefix(prefix);
  // A snapshot at an earlier clock may already have been read.
  record_.horizons.clock = builder_.create_stamp(0).clock;
  // The templates of a checkpoint can contain the values of recent records.
  if (record_.horizons.purge != check_.horizons.purge) builder_.discard_templates();
  check_.horizons = record_.horizons;
}

}  // namespace tideline
