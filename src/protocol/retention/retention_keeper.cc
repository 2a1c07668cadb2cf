#include "protocol/retention/retention_keeper.h"

#include "protocol/retention/retention_schedule.h"
#include "protocol/snapshot/resolved_clock.h"

namespace tideline {
namespace {

constexpr Duration kUpdateInterval = std::chrono::seconds(1);
constexpr Duration kMaxHopDelay = std::chrono::milliseconds(150);
// A write without a request time may be this much later than RetentionRecord::untimed_write_clock.
constexpr Duration kUntimedWriteLogInterval = std::chrono::seconds(5);

}  // namespace

void RetentionKeeper::resume_from_state(const LogState& state) {
  record_ = state.get_retention();
  inherited_write_clock_ = record_.untimed_write_clock;
  check_.horizons = record_.horizons;
  check_.min_stamp_clock = builder_.get_clock();
}

void RetentionKeeper::handle_update(const RetentionUpdate& update) {
  // The delay of a message would make the write seem more recent at each hop.
  if (const Duration window = std::min(Duration(update.untimed_window_us), kUntimedWriteWindow);
      window.count() > 0)
    record_untimed_write(clock_.now + window - kUntimedWriteWindow - kMaxHopDelay);
  peer_trusted_clock_ = std::max(peer_trusted_clock_, update.trusted_clock);
  if (!adopt_settings(update.settings, clock_.wall_clock, record_)) return;
  next_update_time_ = Time::min();
  request_record();
}

void RetentionKeeper::on_heartbeat() {
  const Time now = clock_.now;
  check_.min_stamp_clock = builder_.get_clock();
  if (check_.has_untimed_write) take_untimed_write();
  if (now >= next_update_time_) send_update();
  if (record_.settings == RetentionSettings()) return;
  // These records bypass admission, so they would otherwise outrun a slow replication without limit.
  const bool is_previous_applied = applied_state_.get_retention().horizons.clock >= record_.horizons.clock;
  if (is_previous_applied && now >= next_advance_time_ && get_advance_interval(record_.settings.policy) &&
      clock_.wall_clock > record_.trusted_clock)
    request_record();
  const std::optional<uint64_t> write_clock = find_due_purge(record_);
  if (!write_clock || builder_.get_clock() < *write_clock) return;
  // An idle shard must log its clock to resolve it.
  if (applied_state_.get_clock() < *write_clock) builder_.take_position();
  const uint64_t resolved_clock = ResolvedClock(applied_state_).compute_shard_clock();
  if (resolved_clock < *write_clock) return;
  start_purge(resolved_clock, record_);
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

void RetentionKeeper::send_update() {
  RetentionUpdate update{.settings = record_.settings, .trusted_clock = record_.trusted_clock};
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
  // The shard's own clock would stay in the future after the wall clocks have been there.
  advance_horizons(clock_.wall_clock, clock_.now - std::exchange(last_advance_time_, clock_.now), record_,
                   peer_trusted_clock_);
  next_advance_time_ = clock_.now + get_advance_interval(record_.settings.policy).value_or(Duration(0));
  for (const std::string& prefix : std::exchange(check_.requested_scope.plain_prefixes, {}))
    record_.horizons.history_scope.add_plain_prefix(prefix);
  // A snapshot at an earlier clock may already have been read.
  record_.horizons.clock = builder_.create_stamp(0).clock;
  // The templates of a checkpoint can contain the values of recent records.
  if (record_.horizons.purge != check_.horizons.purge) builder_.discard_templates();
  check_.horizons = record_.horizons;
}

}  // namespace tideline
