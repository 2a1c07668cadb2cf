#include "storage_sim/driver/worker_driver.h"

#include <algorithm>

namespace tideline::storage_sim {

void WorkerDriver::run_worker(Log& log, const std::vector<StoredReplica>& replicas, ReplicaHooks hooks) {
  hooks.wake_worker = [this] { wake_worker(); };
  for (const StoredReplica& stored : replicas)
    replicas_.emplace_back(cluster_, node_, stored, log, open_batch_, hooks);
  while (!is_stopping_) {
    is_woken_ = false;
    const bool has_work = run_iteration(log);
    is_settled_ = std::ranges::all_of(replicas_, [](ReplicaDriver& replica) {
      return replica.is_settled() && replica.get_log_driver().get_pending_read_count() == 0;
    });
    Time deadline = cluster_.is_settling ? Time::max() : step_time_;
    for (const ReplicaDriver& replica : replicas_) deadline = std::min(deadline, replica.get_deadline());
    cluster_.context.scheduler.wait_for_wake(this, has_work || is_woken_ ? Time() : deadline);
  }
}

void WorkerDriver::wake_worker() {
  is_woken_ = true;
  cluster_.context.scheduler.wake_threads(this);
}

void WorkerDriver::request_stop() {
  is_stopping_ = true;
  wake_worker();
}

bool WorkerDriver::run_iteration(Log& log) {
  RunContext& context = cluster_.context;
  const LogSequence synced_sequence = log.get_synced_sequence();
  model_.mark_synced(synced_sequence);
  for (const LogRead& read : log.take_completed_reads()) {
    const auto replica = std::ranges::find(replicas_, read.shard, &ReplicaDriver::get_shard);
    context.require_condition(replica != replicas_.end(), "node {}: a log read reached the wrong worker",
                              node_);
    replica->get_log_driver().check_read(read, model_.get_unreliable_index(read.shard));
  }
  const bool is_step_due = context.get_time() >= step_time_;
  if (is_step_due)
    step_time_ = context.get_time() + context.random.draw_duration(cluster_.workload.max_step_interval);
  bool has_work = false;
  for (ReplicaDriver& replica : replicas_) {
    replica.get_log_driver().handle_synced_sequence(synced_sequence);
    if (is_step_due && !cluster_.is_settling) replica.run_step();
    has_work |= replica.run_iteration();
  }
  if (!open_batch_.empty()) submit_batch(log);
  return has_work;
}

void WorkerDriver::submit_batch(Log& log) {
  // The model must have the batch before a crash can keep it.
  const ThreadScheduler::PreemptionGuard guard;
  const LogSequence sequence = log.submit_batch();
  cluster_.context.record_event("node {}: submits batch {}", node_, sequence);
  model_.add_batch(sequence, std::exchange(open_batch_, {}));
  for (ReplicaDriver& replica : replicas_) replica.get_log_driver().handle_submitted_batch(sequence);
}

}  // namespace tideline::storage_sim
