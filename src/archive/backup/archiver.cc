#include "archive/backup/archiver.h"

#include <set>

#include "archive/archive_error.h"
#include "archive/backup/task_retries.h"
#include "archive/format/base_checks.h"
#include "archive/maintenance/failure_reports.h"
#include "archive/maintenance/prune.h"
#include "base/clock.h"
#include "config/units.h"
#include "server/logging.h"
#include "storage/io/checksum.h"

namespace tideline::archive {
namespace {

constexpr Duration kLogRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxBaseRetryDelay = std::chrono::seconds(30);
constexpr Duration kMaxPruneRetryDelay = kFailureReportLifetime / 3;
constexpr Duration kMinPruneInterval = std::chrono::seconds(1);
// Pending erasures cause at most this many prunes in one keep_period.
constexpr int kMaxPruneCount = 1000;
constexpr Duration kReportInterval = std::chrono::seconds(2);
// A drain may wait this long twice, within the TimeoutStopSec of the archiver's unit.
constexpr Duration kDrainTimeout = std::chrono::seconds(20);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(20);

}  // namespace

Archiver::Archiver(ArchiverOptions options, ReplicaClient& client, Archive& archive, Spool& spool,
                   std::stop_source store_stop_source)
    : options_(std::move(options)),
      client_(client),
      archive_(archive),
      spool_(spool),
      store_stop_source_(std::move(store_stop_source)) {
  add_shards();
  // The archive and the feed then have every transaction after the event.
  run_in_parallel(shards_.size(), kRequestThreadCount, [&](size_t index) {
    try {
      shards_[index].spool_log();
    } catch (const std::runtime_error&) {
      // The loop repeats and reports it.
    }
  });
  log_event("archiving", {{"url", archive.get_location().url}, {"shard_count", shards_.size()}});

  using std::stop_token;
  spool_loop_.emplace(shards_.size(), kRequestThreadCount,
                      add_retries("copy the log", kLogRetryDelay, [this](size_t index, const stop_token&) {
                        return get_shard(index).spool_log();
                      }));
  upload_loop_.emplace(shards_.size(), kRequestThreadCount,
                       add_retries("upload the log", kLogRetryDelay, [this](size_t index, const stop_token&) {
                         return get_shard(index).upload_log();
                       }));
  // Another archiver takes over a base that is one interval overdue.
  const TaskLoop::Task renew_base = add_failure_reports(
      archive_, options_.base_interval,
      [this](size_t index) { return fmt::format("base-{:04}", int{get_shard(index).get_shard()}); },
      [this](size_t index, const stop_token& token) { return get_shard(index).renew_base(token); });
  base_loop_.emplace(
      shards_.size(), kTableThreadCount,
      add_retries("upload a base", std::min(options_.base_interval, kMaxBaseRetryDelay), renew_base));
  const Duration prune_retry_delay = std::min(options_.base_interval, kMaxPruneRetryDelay);
  const TaskLoop::Task prune = add_failure_reports(
      archive_, prune_retry_delay, [](size_t) { return "prune"; },
      [this](size_t, const stop_token& token) { return prune_objects(token); });
  prune_loop_.emplace(0, 1, add_retries("prune", prune_retry_delay, prune));
  report_loop_.emplace(
      0, kRequestThreadCount,
      add_retries("report the archived epochs", kReportInterval, [this](size_t node, const stop_token&) {
        return report_spooled_epochs(static_cast<NodeId>(node));
      }));
  extend_loops();
  topology_loop_.emplace(1, 1,
                         add_retries("follow the topology", ReplicaClient::kTopologyPollInterval,
                                     [this](size_t, const stop_token&) { return follow_topology(); }));
}

Archiver::~Archiver() {
  for (std::optional<TaskLoop>* loop :
       {&topology_loop_, &report_loop_, &prune_loop_, &base_loop_, &upload_loop_, &spool_loop_})
    (*loop)->request_stop();
  store_stop_source_.request_stop();
  client_.cancel_calls();
}

void Archiver::add_shards() {
  std::set<ShardId> started_shards;
  for (const ShardArchiver* shard : list_shards()) started_shards.insert(shard->get_shard());
  for (ShardId shard = 0; shard < kMaxShardCount; ++shard) {
    const std::vector<NodeId> nodes = client_.list_replicas(shard, options_.is_own_node);
    const bool is_own = !nodes.empty() && options_.is_own_node(*client_.get_config(), nodes.front());
    // An earlier process may have left one, and its open records have rows.
    if (!is_own && is_forbidden_shard(options_, client_, shard) && spool_.read_position(shard))
      spool_.remove_position(shard);
    if (started_shards.contains(shard)) continue;
    if (!is_own && !spool_.find_oldest_log(shard)) continue;
    const std::lock_guard lock(mutex_);
    shards_.emplace_back(options_, client_, archive_, spool_, shard);
  }
}

void Archiver::extend_loops() {
  const std::vector<ShardArchiver*> shards = list_shards();
  for (std::optional<TaskLoop>* loop : {&spool_loop_, &upload_loop_, &base_loop_})
    (*loop)->extend_tasks(shards.size());
  // A prune lists the whole archive, so only the archivers of one shard do it.
  if (find_shard(0) != nullptr) prune_loop_->extend_tasks(1);
  report_loop_->extend_tasks(client_.get_config()->nodes.size());
}

ShardArchiver& Archiver::get_shard(size_t index) {
  const std::lock_guard lock(mutex_);
  return shards_[index];
}

const ShardArchiver* Archiver::find_shard(ShardId shard) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(shards_, shard, &ShardArchiver::get_shard);
  return entry == shards_.end() ? nullptr : &*entry;
}

std::vector<ShardArchiver*> Archiver::list_shards() {
  const std::lock_guard lock(mutex_);
  std::vector<ShardArchiver*> shards;
  for (ShardArchiver& shard : shards_) shards.push_back(&shard);
  return shards;
}

Duration Archiver::follow_topology() {
  client_.refresh_topology();
  const size_t shard_count = client_.get_shard_count();
  add_shards();
  extend_loops();
  reviewed_shard_count_ = shard_count;
  return ReplicaClient::kTopologyPollInterval;
}

Duration Archiver::report_spooled_epochs(NodeId node) {
  const std::shared_ptr<const Topology> topology = client_.get_topology();
  std::map<ShardId, EpochIndex> last_indexes;
  for (const ShardArchiver* shard : list_shards()) {
    const ShardId id = shard->get_shard();
    const EpochIndex index = shard->get_spooled_index();
    if (index > 0 && id < topology->shards.size() && topology->shards[id].may_hold_copy(node))
      last_indexes[id] = index;
  }
  const uint64_t archive_id = extend_crc64(0, make_absolute_url(archive_.get_location().url));
  // The next report repeats one that has failed, and nodes of earlier releases lack the method.
  if (!last_indexes.empty()) client_.report_archived_epochs(node, archive_id, last_indexes).IgnoreError();
  return kReportInterval;
}

Duration Archiver::prune_objects(const std::stop_token& stop_token) {
  if (!find_shard(0)->is_copying()) return kMinPruneInterval;
  const PruneResult result =
      prune_archive(archive_, {.keep_period = options_.keep_period, .stop_token = stop_token});
  if (result.removed_object_count > 0) log_event("pruned", {{"object_count", result.removed_object_count}});
  // Objects become obsolete one base at a time, and those of a purge that is not archived yet after
  // keep_period.
  const Duration delay = std::min({options_.base_interval, options_.keep_period,
                                   std::max(result.erasure_delay, options_.keep_period / kMaxPruneCount)});
  return std::max(delay, kMinPruneInterval);
}

Archiver::DrainState Archiver::review_drain(uint64_t clock) {
  // It is read first, because add_shards precedes its change.
  const size_t shard_count = reviewed_shard_count_;
  const std::shared_ptr<const Topology> topology = client_.get_topology();
  DrainState state;
  for (ShardArchiver* shard : list_shards()) {
    const ShardId id = shard->get_shard();
    shard->start_drain(clock);
    const bool has_spooled_drain = shard->has_spooled_drain();
    state.progress += shard->get_progress();
    if (spool_.find_oldest_log(id))
      state.obstacle = fmt::format("the archive has not taken the log of shard {}", id);
    if (!shard->is_copying()) continue;
    // The topology has a child before its parent logs the split.
    const ShardSplit* split = topology->splits.find_split(id);
    const ShardArchiver* parent = split != nullptr ? find_shard(split->parent) : nullptr;
    if (clock > 0 && parent != nullptr && parent->has_spooled_drain() &&
        std::ranges::count(parent->get_drained_children(), id) == 0)
      continue;
    state.needed_shards.push_back(shard);
    if (!has_spooled_drain) {
      state.obstacle = fmt::format("the replicas of shard {} have not served its last transactions", id);
      continue;
    }
    for (const ShardId child : shard->get_drained_children()) {
      if (child >= shard_count)
        state.obstacle = fmt::format("no node has answered with a topology that has shard {}", child);
    }
  }
  return state;
}

void Archiver::drain_logs() {
  base_loop_->request_stop();
  prune_loop_->request_stop();
  uint64_t clock = 0;
  std::optional<std::string> clock_error;
  try {
    clock = client_.read_fresh_clock(kDrainTimeout);
  } catch (const std::runtime_error& error) {
    // The epochs that have been read are archived nevertheless.
    clock_error = error.what();
  }
  DrainState state = review_drain(clock);
  for (Time progress_time = read_monotonic_clock(); !state.obstacle.empty();) {
    if (read_monotonic_clock() - progress_time >= kDrainTimeout)
      throw_error("no progress for {}: {}", format_duration(kDrainTimeout), state.obstacle);
    std::this_thread::sleep_for(kDrainPollInterval);
    const uint64_t previous_progress = std::exchange(state, review_drain(clock)).progress;
    if (state.progress != previous_progress) progress_time = read_monotonic_clock();
  }
  if (clock_error) throw std::runtime_error(*clock_error);
  check_restorable(state.needed_shards, clock);
}

void Archiver::check_restorable(const std::vector<const ShardArchiver*>& shards, uint64_t clock) {
  const std::vector<ObjectInfo> tables = archive_.list_tables();
  std::set<ShardId> unverified_shards;
  std::mutex mutex;
  run_in_parallel(shards.size(), kRequestThreadCount, [&](size_t index) {
    if (shards[index]->check_newest_base(clock, tables)) return;
    const std::lock_guard lock(mutex);
    unverified_shards.insert(shards[index]->get_shard());
  });
  if (unverified_shards.empty()) return;
  // The catalog of the whole archive takes much longer to list.
  Catalog catalog = Catalog::from_archive(archive_, read_log_summary(archive_));
  const std::vector<std::string> problems = check_instant_objects(archive_, catalog, clock);
  for (const ShardId shard : unverified_shards) {
    if (shard < catalog.shards.size() && catalog.find_base(shard, clock, clock)) continue;
    throw_error("shard {} has no base that a restore can use{}", shard,
                problems.empty() ? "" : "; " + problems.front());
  }
}

}  // namespace tideline::archive
