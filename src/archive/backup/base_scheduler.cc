#include "archive/backup/base_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include "archive/archive_error.h"
#include "archive/backup/base_upload.h"
#include "archive/backup/gap_repair.h"
#include "archive/clock_text.h"
#include "archive/maintenance/instant_age.h"
#include "base/clock.h"
#include "server/logging.h"

namespace tideline::archive {
namespace {

constexpr Duration kMaxReviewInterval = std::chrono::minutes(5);
constexpr Duration kPurgePollInterval = std::chrono::seconds(2);
// For this long, the base after a purge is left to the archiver beside its source.
constexpr Duration kPurgeTakeoverDelay = std::chrono::hours(1);

}  // namespace

BaseDecision decide_base(const BaseSituation& situation, Duration base_interval) {
  if (situation.extends_log && (!situation.base_age || situation.base_age >= 2 * base_interval))
    return BaseDecision::kUseAnySource;
  return situation.precedes_purge || (situation.owns_source && situation.base_age >= base_interval)
             ? BaseDecision::kUseSameSource
             : BaseDecision::kWait;
}

void BaseScheduler::record_upload(const LogName& name, bool extends_log, bool follows_gap) {
  const EpochIndex previous_index = extended_index_.exchange(extends_log ? name.last_index : 0);
  if (follows_gap) is_repair_requested_ = true;
  if (follows_gap || (extends_log && previous_index + 1 != name.first_index)) is_review_requested_ = true;
}

void BaseScheduler::record_purge_request(const PurgeScope& scope) {
  const std::lock_guard lock(mutex_);
  requested_scope_ = scope;
}

std::optional<PurgeScope> BaseScheduler::poll_purged_scope() {
  const Time now = read_monotonic_clock();
  if (!known_base_ || now < next_poll_time_) return std::nullopt;
  next_poll_time_ = now + kPurgePollInterval;
  if (const std::lock_guard lock(mutex_); requested_scope_ <= known_base_->purged_scope) return std::nullopt;
  const bool is_overdue = now - *(purge_start_time_ = purge_start_time_.value_or(now)) >= kPurgeTakeoverDelay;
  const NodeId source = client_.list_replicas(shard_, known_base_->is_source).front();
  if (!is_own_node(source) && !(is_overdue && extended_index_ > 0)) return std::nullopt;
  const absl::StatusOr<std::string> bytes =
      client_.open_checkpoint(source, shard_, 0, known_base_->purged_scope);
  Manifest manifest;
  if (!bytes.ok() || bytes->empty() || !decode_manifest(*bytes, manifest)) return std::nullopt;
  return manifest.purged_scope > known_base_->purged_scope ? std::optional(manifest.purged_scope)
                                                           : std::nullopt;
}

void BaseScheduler::renew_base(const std::stop_token& stop_token) {
  const std::optional<PurgeScope> purged_scope = poll_purged_scope();
  if (is_review_requested_.exchange(false) || purged_scope) next_review_time_ = Time();
  if (read_monotonic_clock() < next_review_time_) return;
  // After a failure, the next review must know about the purge too.
  absl::Cleanup repeat_poll = [this] { next_poll_time_ = Time(); };
  review_bases(purged_scope, stop_token);
  std::move(repeat_poll).Cancel();
  next_review_time_ = read_monotonic_clock() + std::min(options_.base_interval / 8, kMaxReviewInterval);
}

void BaseScheduler::review_bases(const std::optional<PurgeScope>& purged_scope,
                                 const std::stop_token& stop_token) {
  const bool extends_log = extended_index_ > 0;
  BaseRequest request{.shard = shard_, .previous_base = archive_.read_last_base(shard_)};
  const std::optional<BaseObject>& previous = request.previous_base;
  request.nodes =
      client_.list_replicas(shard_, previous ? match_source_node(previous) : options_.is_own_node);
  const EpochIndex next_index = previous ? previous->name.index + 1 : 0;
  std::vector<LogName> ranges = merge_logs(archive_.list_logs(shard_, next_index));
  const auto continues_base = [&] { return ranges.empty() || ranges.back().first_index <= next_index; };
  if (is_repair_requested_.exchange(false) || (previous && !continues_base())) {
    absl::Cleanup repeat_repair = [this] { is_repair_requested_ = true; };
    repair_gaps(ReplicaSource(client_, shard_, options_.is_own_node), archive_, stop_token);
    std::move(repeat_repair).Cancel();
    ranges = merge_logs(archive_.list_logs(shard_, next_index));
  }

  BaseSituation situation{.extends_log = extends_log};
  if (previous) {
    const BaseName& name = previous->name;
    if (!known_base_ || known_base_->name.index != name.index) {
      if (known_base_ && known_base_->purged_scope < previous->manifest.purged_scope)
        purge_start_time_.reset();
      known_base_ = {name, match_source_node(previous), previous->manifest.purged_scope,
                     read_monotonic_clock()};
    }
    situation.owns_source = is_own_node(request.nodes.front());
    situation.precedes_purge = purged_scope > previous->manifest.purged_scope;
    // The monotonic clock ages a base that wrong clocks have dated in the future.
    const Duration now = read_wall_clock();
    const Duration age = std::max(now - estimate_time(name.clock, name.modification_time, now).value_or(now),
                                  read_monotonic_clock() - known_base_->discovery_time);
    if (continues_base()) situation.base_age = age;
  }

  const BaseDecision decision = decide_base(situation, options_.base_interval);
  if (decision == BaseDecision::kWait || ranges.empty()) return;
  if (decision == BaseDecision::kUseSameSource) request.nodes.resize(1);
  request.min_index = ranges.back().last_index;
  request.on_progress = [&](uint64_t) {
    if (stop_token.stop_requested()) throw_error("the archiver is stopping");
  };
  const BaseName base = upload_base(client_, archive_, request);
  log_event("base archived", {{"shard", int{shard_}}, {"clock", format_clock(base.clock)}});
  // That review learns the source and the purged scope of the new base.
  is_review_requested_ = true;
}

}  // namespace tideline::archive
