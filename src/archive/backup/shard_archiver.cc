#include "archive/backup/shard_archiver.h"

#include <spdlog/spdlog.h>

#include "archive/archive_error.h"
#include "archive/clock_text.h"
#include "archive/format/base_checks.h"
#include "base/clock.h"

namespace tideline::archive {
namespace {

constexpr int kStandbyIntervalCount = 3;
// In log intervals. It exceeds the longest standby delay.
constexpr int kMaxLagIntervalCount = kReplicaCount * kStandbyIntervalCount + 1;
// Longer than a call to an archive takes to fail, so that the next archiver has started by then.
constexpr Duration kHandoverTime = std::chrono::minutes(3);
constexpr Duration kIdleDelay = std::chrono::milliseconds(200);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(100);
// After a crash while the archive is unreachable, this much of the log is read again.
constexpr Duration kPositionInterval = std::chrono::seconds(30);

}  // namespace

bool is_forbidden_shard(const ArchiverOptions& options, const ReplicaClient& client, ShardId shard) {
  const std::shared_ptr<const ClusterConfig> config = client.get_config();
  // The topology of the cluster file may be outdated.
  if (!config->stored_topology || shard >= config->stored_topology->shards.size()) return false;
  const Topology& topology = *config->stored_topology;
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    if (options.is_own_node(*config, node) && topology.shards[shard].may_use_site(topology.nodes[node].site))
      return false;
  }
  return true;
}

ShardArchiver::ShardArchiver(const ArchiverOptions& options, ReplicaClient& client, Archive& archive,
                             Spool& spool, ShardId shard)
    : options_(options),
      client_(client),
      archive_(archive),
      spool_(spool),
      shard_(shard),
      copier_(
          ReplicaSource(client, shard, options.is_own_node),
          [this](EpochIndex index) { return find_saved_end(index); }, spool.get_objects(),
          options.log_interval,
          [this](const LogObject& log) {
            spool_.record_incarnation(client_.get_incarnation());
            spool_.push_log(log);
            spooled_index_ = log.name.last_index;
            copied_clock_ = log.name.resolved_clock;
          }),
      base_scheduler_(options, client, archive, shard),
      lag_reporter_(archive, shard, kMaxLagIntervalCount * options.log_interval),
      catch_up_time_(read_monotonic_clock()) {}

std::optional<int> ShardArchiver::find_own_rank() const {
  const std::vector<NodeId> nodes = client_.list_replicas(shard_);
  const std::shared_ptr<const ClusterConfig> config = client_.get_config();
  const auto node = std::ranges::find_if(nodes, [&](NodeId id) { return options_.is_own_node(*config, id); });
  return node == nodes.end() ? std::nullopt : std::optional(static_cast<int>(node - nodes.begin()));
}

bool ShardArchiver::is_copying() const {
  return shard_ < client_.get_shard_count() &&
         (find_own_rank() ||
          (read_monotonic_clock() < handover_time_.load() && !is_forbidden_shard(options_, client_, shard_)));
}

std::optional<LogCursor> ShardArchiver::find_saved_end(EpochIndex index) const {
  if (std::optional<LogCursor> cursor = read_last_log_end(spool_.get_objects(), shard_, index)) return cursor;
  try {
    // Opening it is left to the uploads, so that a server that does not answer delays no spooling.
    if (archive_.is_open()) return read_last_log_end(archive_, shard_, index);
  } catch (const std::runtime_error&) {
    // The uploads report it. If this leaves a gap, a repair follows them.
  }
  std::optional<LogCursor> position = spool_.read_position(shard_);
  return position && position->get_last_epoch().index > index ? position : std::nullopt;
}

Duration ShardArchiver::spool_log() {
  if (has_spooled_drain_) return kIdleDelay;
  if (is_copying()) return drain_clock_ == kNoDrainClock ? copy_epochs() : drain_epochs();
  if (copier_.get_cursor()) {
    copier_.stop_copying();
    spool_.remove_position(shard_);
    spooled_index_ = 0;
  }
  return kIdleDelay;
}

Duration ShardArchiver::copy_epochs() {
  if (handover_time_.load() != Time::max() && find_own_rank()) handover_time_ = Time::max();
  if (const std::optional<EpochIndex> index = copier_.take_gap_index())
    spdlog::warn("shard {} has a gap in the archive, because its replicas no longer have epoch {}", shard_,
                 *index);
  const Duration delay = copier_.copy_epochs();
  if (delay > Duration(0)) catch_up_time_ = read_monotonic_clock();
  const LogCursor& cursor = copier_.get_cursor().value();
  spooled_index_ = copier_.get_written_index();
  base_scheduler_.record_purge_request(cursor.get_horizons().purge);
  if (read_monotonic_clock() >= next_position_time_) save_position();
  return delay;
}

void ShardArchiver::save_position() {
  const std::optional<LogCursor>& cursor = copier_.get_cursor();
  if (!cursor || cursor->get_last_epoch().index != copier_.get_written_index()) return;
  spool_.write_position(shard_, *cursor);
  next_position_time_ = read_monotonic_clock() + kPositionInterval;
}

Duration ShardArchiver::drain_epochs() {
  const uint64_t clock = drain_clock_;
  if (copier_.compute_resolved_clock() < clock) {
    try {
      if (copy_epochs() == Duration(0)) return Duration(0);
    } catch (const UnavailableError&) {
      copier_.flush_epochs();
      throw;
    }
  }
  copier_.flush_epochs();
  if (copier_.compute_resolved_clock() < clock) return kDrainPollInterval;
  save_position();
  drained_children_ = copier_.list_children(clock);
  has_spooled_drain_ = true;
  return kIdleDelay;
}

Duration ShardArchiver::upload_log() {
  const std::optional<Spool::Entry> entry = spool_.find_oldest_log(shard_);
  if (!entry) return kIdleDelay;
  // An object stays in the spool for some log intervals per archiver that precedes this one.
  const std::optional<int> rank = find_own_rank();
  const Duration standby_delay = std::min<int>(rank.value_or(kReplicaCount), kReplicaCount) *
                                 kStandbyIntervalCount * options_.log_interval;
  if (drain_clock_ == kNoDrainClock && read_monotonic_clock() < entry->creation_time + standby_delay &&
      (rank || !is_forbidden_shard(options_, client_, shard_)))
    return kIdleDelay;
  move_to_archive(*entry);
  if (!rank && handover_time_.load() == Time::max()) handover_time_ = read_monotonic_clock() + kHandoverTime;
  return Duration(0);
}

void ShardArchiver::move_to_archive(const Spool::Entry& entry) {
  const LogName& name = entry.name;
  const std::vector<LogName> ranges = merge_logs(archive_.list_logs(shard_, name.first_index - 1));
  spool_.record_found_archive(archive_.get_shard_map().incarnation);
  const auto has_epochs = [&](EpochIndex first_index, EpochIndex last_index) {
    return std::ranges::any_of(ranges, [&](const LogName& range) {
      return range.first_index <= first_index && range.last_index >= last_index;
    });
  };
  for (const SplitName& split : spool_.get_objects().list_splits()) {
    if (split.parent == shard_ || split.child == shard_) archive_.write_split(split);
  }
  const bool extends_log = ranges.empty() || ranges.back().last_index < name.last_index;
  if (extends_log) {
    lag_reporter_.record_upload(
        name.resolved_clock, read_monotonic_clock() - std::min(entry.creation_time, catch_up_time_.load()));
  }
  if (!has_epochs(name.first_index, name.last_index)) {
    if (!extends_log && name.last_index <= archive_.read_pruned_indexes()[shard_]) {
      archive_.check_identity();
      return spool_.remove_oldest_log(shard_);
    }
    std::optional<std::string> payload = spool_.get_objects().find_payload(name.format_name());
    if (!payload) {
      // The next upload finds the gap.
      spdlog::warn("dropping the object {:?} of the spool, which is damaged", name.format_name());
      return spool_.remove_oldest_log(shard_);
    }
    archive_.write_payload(name.format_name(), *std::move(payload));
  } else {
    // The listed objects may be those of an archive that has replaced this one.
    archive_.check_identity();
  }
  base_scheduler_.record_upload(name, extends_log,
                                /*follows_gap=*/!has_epochs(name.first_index - 1, name.first_index - 1));
  uploaded_clock_ = name.resolved_clock;
  spool_.remove_oldest_log(shard_);
}

Duration ShardArchiver::renew_base(const std::stop_token& stop_token) {
  if (is_copying()) base_scheduler_.renew_base(stop_token);
  return kIdleDelay;
}

bool ShardArchiver::check_newest_base(uint64_t clock, const std::vector<ObjectInfo>& tables) const {
  std::vector<BaseName> bases = archive_.list_bases(shard_);
  // A child starts from the base of its parent.
  const bool is_child = shard_ >= archive_.get_shard_map().shard_count;
  if (bases.empty() && !is_child) throw_error("shard {} has no base, so nothing is restorable yet", shard_);
  const auto later_base = std::ranges::lower_bound(bases, clock, {}, &BaseName::clock);
  const EpochIndex first_index = later_base == bases.begin() ? 0 : std::prev(later_base)->index;
  const ShardCatalog catalog(std::move(bases), archive_.list_logs(shard_, first_index));
  const auto leads_to_clock = [&](const BaseName& base) {
    return catalog.find_resolved_clock(base) >= std::max(clock, base.clock + 1);
  };
  const auto base = std::find_if(catalog.bases.rbegin(), catalog.bases.rend(), leads_to_clock);
  if (base != catalog.bases.rend()) return is_readable_base(archive_, tables, *base);
  if (!is_child || catalog.find_first_resolved_clock() < clock)
    throw_error("no base of shard {} has an archived log without a gap up to {}", shard_,
                format_clock(clock));
  return false;
}

}  // namespace tideline::archive
