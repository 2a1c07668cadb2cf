#include "storage_sim/driver/replica_driver.h"

namespace tideline::storage_sim {
namespace {

// A replica that is further behind prefers a snapshot.
constexpr EpochIndex kMaxCatchUpEpochCount = 30;
constexpr size_t kMaxPendingReadCount = 50;

}  // namespace

ReplicaDriver::ReplicaDriver(ClusterState& cluster, NodeId node, const StoredReplica& stored, Log& log,
                             LogModel::Batch& open_batch, ReplicaHooks hooks)
    : state_{cluster,
             node,
             stored.shard,
             *stored.store,
             hooks.wake_worker,
             stored.checkpoint.index,
             stored.checkpoint.index},
      hooks_(std::move(hooks)),
      log_driver_(state_, log, open_batch, stored.log),
      checker_(state_),
      version_checker_(state_, checker_),
      snapshot_peer_(state_),
      is_checking_recovery_(state_.random.draw_chance(20)) {
  if (!is_checking_recovery_) return;
  set_serving(true);
  checker_.start_full_check();
}

void ReplicaDriver::run_step() {
  Random& random = state_.random;
  const WorkloadSettings& workload = state_.cluster.workload;
  if (is_checking_recovery_) return;
  version_checker_.run_step();
  if (snapshot_peer_.is_receiving()) {
    if (random.draw_chance(1)) snapshot_peer_.abandon_transfer();
    return;
  }
  update_pause();
  const EpochIndex lag = state_.history.get_last_index() - state_.applied_index;
  const bool needs_snapshot =
      state_.history.get_last_index() - log_driver_.get_matched_index() > kMaxCatchUpEpochCount;
  if (pause_ == Pause::kNone && lag > 0 &&
      random.draw_bool(needs_snapshot ? 0.5 : workload.snapshot_probability)) {
    set_serving(false);
    return snapshot_peer_.start_transfer();
  }
  if (pause_ != Pause::kAppending) append_random_records();
  if (random.draw_chance(is_serving_ ? 2 : 5)) set_serving(!is_serving_);
  if (is_serving_ && checker_.get_pending_count() < kMaxPendingReadCount &&
      random.draw_chance(workload.read_percent)) {
    for (int count = random.draw_integer(0, 6); count > 0; --count) checker_.start_random_read();
    if (random.draw_chance(50)) checker_.start_random_scan();
  }
  if (random.draw_chance(10)) checker_.cancel_random_read();
  if (random.draw_chance(3)) log_driver_.start_random_read();
  // The port permits a checkpoint that is not due, also during the previous one.
  if (pause_ == Pause::kNone && state_.applied_index > 0 && !state_.store.is_backlogged() &&
      random.draw_bool(workload.checkpoint_probability)) {
    state_.start_checkpoint();
  }
}

// A replica pauses like one that is cut off, or that cannot learn that its epochs are durable.
void ReplicaDriver::update_pause() {
  Random& random = state_.random;
  if (pause_ == Pause::kNone) {
    if (!random.draw_bool(state_.cluster.workload.pause_probability)) return;
    pause_ = random.draw_element({Pause::kApplying, Pause::kAppending});
    remaining_pause_steps_ = random.draw_integer(1, random.draw_element({20, 200}));
  } else if (--remaining_pause_steps_ == 0) {
    pause_ = Pause::kNone;
  }
  if (pause_ != Pause::kApplying) return pinned_log_position_.reset();
  if (log_driver_.get_synced_index() == state_.applied_index) return;
  const double position = hooks_.get_statistic("log_written_bytes_total");
  if (!pinned_log_position_) pinned_log_position_ = position;
  if (position - *pinned_log_position_ > hooks_.get_statistic("log_retained_bytes")) {
    ++state_.context.coverage.relocations;
    pinned_log_position_ = position;
  }
}

void ReplicaDriver::append_random_records() {
  Random& random = state_.random;
  if (random.draw_chance(5)) log_driver_.append_vote_state();
  if (random.draw_chance(5)) {
    for (int count = random.draw_integer(1, 4); count > 0; --count) log_driver_.append_uncommitted_epoch();
    return;
  }
  // A replica that applies nothing soon appends only votes, so its few old epochs pin a growing log.
  if (log_driver_.get_matched_index() > state_.applied_index + (pause_ == Pause::kApplying ? 3 : 100)) {
    return log_driver_.append_vote_state();
  }
  if (log_driver_.get_matched_index() == state_.history.get_last_index()) state_.history.commit_epoch();
  for (int count = random.draw_integer(1, 8);
       count > 0 && log_driver_.get_matched_index() < state_.history.get_last_index(); --count) {
    log_driver_.append_committed_epoch();
  }
}

bool ReplicaDriver::run_iteration() {
  snapshot_peer_.process_messages();
  if (state_.cluster.is_settling) pause_ = Pause::kNone;
  if (checker_.get_pending_count() == 0) is_checking_recovery_ = false;
  if (!snapshot_peer_.is_receiving() && !is_checking_recovery_) {
    if (pause_ != Pause::kApplying) apply_epochs();
    if (state_.applied_index > 0 && state_.store.is_checkpoint_due()) state_.start_checkpoint();
    if (state_.cluster.is_settling) settle_replica();
  }
  std::vector<StoreEvent> events;
  state_.store.poll_events(events);
  for (StoreEvent& event : events) handle_event(std::move(event));
  const bool has_versioned_result = version_checker_.check_results();
  return has_versioned_result || !events.empty();
}

void ReplicaDriver::set_serving(bool is_serving) {
  if (is_serving == is_serving_) return;
  state_.record_event("set_serving({})", is_serving);
  is_serving_ = is_serving;
  state_.store.set_serving(is_serving);
}

void ReplicaDriver::apply_epochs() {
  while (state_.applied_index < log_driver_.get_synced_index()) {
    if (state_.store.is_backlogged()) {
      ++state_.context.coverage.backlogs;
      return;
    }
    const CommittedEpoch& committed = state_.history.get_epoch(state_.applied_index + 1);
    for (const auto& [key, value, version] : committed.writes) state_.store.write_row(key, value, version);
    ++state_.applied_index;
    state_.record_event("applies epoch {} with {} rows", state_.applied_index, committed.writes.size());
    if (committed.expired_row_count) {
      state_.store.set_horizons(state_.history.get_expiry().get_horizons(state_.applied_index));
      state_.context.coverage.expiries += *committed.expired_row_count > 0;
    }
    if (committed.has_digest) checker_.start_digest();
  }
}

void ReplicaDriver::settle_replica() {
  while (log_driver_.get_matched_index() < state_.history.get_last_index())
    log_driver_.append_committed_epoch();
  if (state_.applied_index < state_.history.get_last_index() || has_started_final_check_) return;
  set_serving(true);
  checker_.start_full_check();
  has_started_final_check_ = true;
}

void ReplicaDriver::handle_event(StoreEvent event) {
  if (const auto* read = std::get_if<ReadCompleted>(&event)) return checker_.check_result(*read);
  if (const auto* digest = std::get_if<DigestComputed>(&event)) return checker_.check_result(*digest);
  if (auto* chunk = std::get_if<SnapshotChunkRead>(&event))
    return snapshot_peer_.handle_event(std::move(*chunk));
  const auto* installed = std::get_if<SnapshotInstalled>(&event);
  snapshot_peer_.handle_stored_chunk(installed != nullptr);
  if (installed == nullptr) return;
  const EpochIndex index = installed->checkpoint.index;
  state_.record_event("has installed a snapshot at epoch {}", index);
  state_.require_condition(
      index > state_.applied_index && index <= state_.history.get_last_index() &&
          installed->checkpoint.metadata == state_.history.get_checkpoint_metadata(index),
      "the snapshot at epoch {} is too old or has wrong metadata", index);
  state_.applied_index = state_.checkpoint_index = index;
  log_driver_.handle_installed_snapshot();
  version_checker_.handle_new_checkpoint();
  hooks_.on_snapshot_installed(state_.shard, index);
}

}  // namespace tideline::storage_sim
