#include "archive/backup/shard_archiver.h"

#include <spdlog/spdlog.h>

#include "archive/archive_error.h"
#include "archive/backup/base_upload.h"
#include "archive/clock_text.h"
#include "archive/format/catalog.h"
#include "base/clock.h"
#include "server/logging.h"

namespace tideline::archive {
namespace {

constexpr int kStandbyIntervalCount = 3;
// Longer than a call to an archive takes to fail, so that the next archiver has started by then.
constexpr Duration kHandoverTime = std::chrono::minutes(3);
constexpr Duration kIdleDelay = std::chrono::milliseconds(200);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxReviewInterval = std::chrono::minutes(5);

}  // namespace

BaseDecision decide_base(const BaseSituation& situation, Duration base_interval) {
  if (situation.extends_log && (!situation.base_age || situation.base_age >= 2 * base_interval))
    return BaseDecision::kUseAnySource;
  return situation.owns_source && situation.base_age >= base_interval ? BaseDecision::kUseSameSource
                                                                      : BaseDecision::kWait;
}

ShardArchiver::ShardArchiver(const ArchiverOptions& options, ReplicaClient& client, Archive& archive,
                             Spool& spool, ShardId shard)
    : options_(options),
      client_(client),
      archive_(archive),
      spool_(spool),
      shard_(shard),
      rank_(find_own_rank()),
      copier_(ReplicaSource(client, shard, list_nearest_replicas()), {&spool.get_objects(), &archive},
              spool.get_objects(), options.log_interval,
              [&spool](const LogObject& log) { spool.push_log(log); }) {}

std::vector<NodeId> ShardArchiver::list_nearest_replicas() const {
  std::vector<NodeId> nodes = client_.list_replicas(shard_);
  std::stable_partition(nodes.begin(), nodes.end(), [this](NodeId node) { return is_own_node(node); });
  return nodes;
}

int ShardArchiver::find_own_rank() const {
  const std::vector<NodeId> nodes = client_.list_replicas(shard_);
  return static_cast<int>(std::ranges::find_if(nodes, [this](NodeId node) { return is_own_node(node); }) -
                          nodes.begin());
}

bool ShardArchiver::has_handed_over() const {
  return rank_ >= kReplicaCount && read_monotonic_clock() - kHandoverTime > first_upload_time_.load();
}

Duration ShardArchiver::spool_log() {
  if (has_handed_over()) {
    copier_.flush_epochs();
    return kHandoverTime;
  }
  if (const std::optional<EpochIndex> index = copier_.take_gap_index())
    spdlog::warn("shard {} has a gap in the archive, because its replicas no longer have epoch {}", shard_,
                 *index);
  return copier_.copy_epochs();
}

Duration ShardArchiver::upload_log() {
  const std::optional<Spool::Entry> entry = spool_.find_oldest_log(shard_);
  const Duration standby_delay = rank_ * kStandbyIntervalCount * options_.log_interval;
  if (!entry || read_monotonic_clock() < entry->creation_time + standby_delay) return kIdleDelay;
  move_to_archive(entry->name);
  first_upload_time_ = std::min(first_upload_time_.load(), read_monotonic_clock());
  return Duration(0);
}

void ShardArchiver::move_to_archive(const LogName& name) {
  const std::vector<LogName> ranges = merge_logs(archive_.list_logs(shard_, name.first_index));
  const bool is_archived =
      !ranges.empty() && ranges[0].first_index <= name.first_index && ranges[0].last_index >= name.last_index;
  for (const SplitName& split : spool_.get_objects().list_splits()) {
    if (split.parent == shard_ || split.child == shard_) archive_.write_split(split);
  }
  try {
    if (!is_archived)
      archive_.write_payload(name.format_name(), spool_.get_objects().read_payload(name.format_name()));
    const bool extends_log = ranges.empty() || ranges.back().last_index < name.last_index;
    const EpochIndex previous_index = extended_index_.exchange(extends_log ? name.last_index : 0);
    if (extends_log && previous_index + 1 != name.first_index) is_review_requested_ = true;
  } catch (const DamagedObjectError& error) {
    spdlog::warn("dropping an object of the spool: {}", error.what());
  }
  spool_.remove_oldest_log(shard_);
}

Duration ShardArchiver::renew_base(const std::stop_token& stop_token) {
  if (is_review_requested_.exchange(false)) next_review_time_ = Time();
  if (read_monotonic_clock() < next_review_time_) return kIdleDelay;

  const bool extends_log = extended_index_ > 0;
  BaseRequest request{.shard = shard_, .previous_base = archive_.read_last_base(shard_)};
  const std::optional<BaseObject>& previous = request.previous_base;
  request.nodes = previous ? order_base_sources(client_, shard_, previous) : list_nearest_replicas();
  request.min_index = previous ? previous->name.index + 1 : 0;
  const std::vector<LogName> ranges = merge_logs(archive_.list_logs(shard_, request.min_index));
  BaseSituation situation{.owns_source = previous && is_own_node(request.nodes.front()),
                          .extends_log = extends_log};
  if (previous && (ranges.empty() || ranges.back().first_index <= request.min_index))
    situation.base_age = read_wall_clock() - Duration(previous->name.clock);

  const BaseDecision decision = decide_base(situation, options_.base_interval);
  if (decision != BaseDecision::kWait && !ranges.empty()) {
    if (decision == BaseDecision::kUseSameSource) request.nodes.resize(1);
    request.min_index = ranges.back().last_index;
    request.on_progress = [&](uint64_t) {
      if (stop_token.stop_requested()) throw_error("the archiver is stopping");
    };
    const BaseName base = upload_base(client_, archive_, request);
    log_event("base archived", {{"shard", int{shard_}}, {"clock", format_clock(base.clock)}});
  }
  next_review_time_ = read_monotonic_clock() + std::min(options_.base_interval / 8, kMaxReviewInterval);
  return kIdleDelay;
}

bool ShardArchiver::drain_log(uint64_t clock, Time deadline) {
  for (Duration delay(0); copier_.compute_resolved_clock() < clock && read_monotonic_clock() < deadline;) {
    std::this_thread::sleep_for(std::min(delay, kDrainPollInterval));
    try {
      delay = copier_.copy_epochs();
    } catch (const UnavailableError&) {
      delay = kDrainPollInterval;
    }
  }
  copier_.flush_epochs();
  while (const std::optional<Spool::Entry> entry = spool_.find_oldest_log(shard_))
    move_to_archive(entry->name);
  return copier_.compute_resolved_clock() >= clock;
}

}  // namespace tideline::archive
