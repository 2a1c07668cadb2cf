#include "server/topology/controller_thread.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>
#include <utility>

#include "server/frontend/authorization.h"
#include "server/logging.h"

namespace tideline {
namespace {

// These two also bound how long the destructor waits.
constexpr Duration kSampleTimeout = std::chrono::seconds(1);
constexpr Duration kChangeTimeout = ControllerHost::kUpdateTimeout;

// A process that uses this part of its cores delays its own threads, which moves to other nodes would not
// end.
constexpr double kSaturatedUtilization = 0.6;

struct ReportMessage {
  NodeId sender = kNoNode;
  NodeId receiver = kNoNode;
  LoadReport report;

  TIDELINE_FIELDS(sender, receiver, report)
};

// The controller compares the delay only within a site.
bool needs_wake_delay(const Topology& topology, NodeId node) {
  return topology.cluster_version >= kVersion6 &&
         std::ranges::count(topology.nodes, topology.nodes[node].site, &Topology::Node::site) > 1;
}

}  // namespace

ControllerThread::ControllerThread(const NodeMonitor& monitor, TopologyChanger& changer,
                                   const Authorizer& authorizer)
    : runtime_(monitor.get_runtime()),
      changer_(changer),
      authorizer_(authorizer),
      node_(runtime_.get_options().node),
      reporter_(monitor),
      host_(runtime_.get_config().controller, node_),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

std::optional<ControllerStatus> ControllerThread::get_status(const Topology& topology) const {
  const std::lock_guard lock(mutex_);
  return host_.get_status(topology, read_monotonic_clock());
}

void ControllerThread::run_loop(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "controller");
  while (!stop_token.stop_requested()) {
    if (runtime_.get_state() == NodeState::kServing)
      run_iteration(*runtime_.get_topology_cache().get_applied_topology());
    const Duration interval = ControllerHost::get_iteration_interval(*runtime_.get_current_topology());
    wait_until(read_monotonic_clock() + interval, stop_token);
  }
}

void ControllerThread::wait_until(Time end_time, const std::stop_token& stop_token) {
  const bool is_measuring = needs_wake_delay(*runtime_.get_current_topology(), node_);
  const Time start_time = read_monotonic_clock();
  const std::clock_t start_cpu_time = std::clock();
  std::unique_lock lock(mutex_);
  for (Time now = start_time; now < end_time && !stop_token.stop_requested();) {
    const Duration timeout = is_measuring ? WakeDelayMeter::kSampleInterval : end_time - now;
    stop_condition_.wait_for(lock, stop_token, timeout, [] { return false; });
    const Time deadline = now + timeout;
    now = read_monotonic_clock();
    if (is_measuring) wake_delay_.record_sample(now - deadline);
  }
  const std::chrono::duration<double> cpu_time(static_cast<double>(std::clock() - start_cpu_time) /
                                               CLOCKS_PER_SEC);
  is_saturated_ = cpu_time > kSaturatedUtilization * core_count_ * (read_monotonic_clock() - start_time);
}

void ControllerThread::run_iteration(const Topology& topology) {
  const absl::StatusOr<std::vector<WorkerStatus>> workers = runtime_.collect_worker_statuses(kSampleTimeout);
  if (!workers.ok() || workers->empty()) return;
  const std::vector<LinkState> links = runtime_.get_peer_exchange().get_links();
  const NodeId controller_node = (*workers)[runtime_.get_worker_index(0)].shards[0].leader;
  LoadReport report = reporter_.make_report(topology, *workers, links, read_monotonic_clock());
  if (!is_saturated_)
    report.wake_delay_us = static_cast<uint32_t>(wake_delay_.get_average() / std::chrono::microseconds(1));
  if (controller_node != node_ && controller_node < links.size()) {
    const LinkState& link = links[controller_node];
    runtime_.get_peer_exchange().send_load_report(
        link.is_connected || link.relay == kNoNode ? controller_node : link.relay,
        encode(ReportMessage{node_, controller_node, report}));
  }
  if (const std::optional<ControllerStep> step =
          run_controller(topology, controller_node, links, std::move(report))) {
    store_step(*step);
  } else {
    read_topology_if_due((*workers)[runtime_.get_worker_index(0)]);
  }
  if (controller_node != kNoNode) store_grant_requirement(topology);
}

void ControllerThread::store_grant_requirement(const Topology& topology) {
  if (!authorizer_.requires_grants() || topology.requires_grants || topology.cluster_version < kVersion6)
    return;
  const auto require_grants = [](Topology& latest) {
    latest.requires_grants = true;
    return absl::OkStatus();
  };
  log_failure(changer_.change_topology(require_grants, read_monotonic_clock() + kChangeTimeout));
}

void ControllerThread::read_topology_if_due(const WorkerStatus& worker) {
  const auto replica = std::ranges::find(worker.replicas, ShardId(0), &ReplicaStatus::shard);
  if (replica == worker.replicas.end()) return;
  const ControllerHost::WritePosition position(replica->term, replica->applied_row_count);
  const Time now = read_monotonic_clock();
  std::unique_lock lock(mutex_);
  if (!host_.begin_topology_read(position, now)) return;
  lock.unlock();
  const absl::Status status = changer_.read_stored_topology(now + kChangeTimeout);
  log_failure(status);
  lock.lock();
  if (status.ok()) host_.record_topology_read(position);
}

std::optional<ControllerStep> ControllerThread::run_controller(const Topology& topology,
                                                               NodeId controller_node,
                                                               const std::vector<LinkState>& links,
                                                               LoadReport own_report) {
  const std::lock_guard lock(mutex_);
  const Time now = read_monotonic_clock();
  host_.record_links(topology, controller_node, links, now);
  receive_reports(now);
  host_.record_report(node_, std::move(own_report), now);
  return host_.plan_step(topology, now);
}

void ControllerThread::receive_reports(Time now) {
  PeerExchange& exchange = runtime_.get_peer_exchange();
  for (const std::string& bytes : exchange.take_load_reports()) {
    ReportMessage message;
    if (!decode(bytes, message) || message.sender >= kMaxNodeCount) continue;
    if (message.receiver != node_) {
      exchange.send_load_report(message.receiver, bytes);
    } else {
      host_.record_report(message.sender, std::move(message.report), now);
    }
  }
}

void ControllerThread::store_step(const ControllerStep& step) {
  const absl::Status status =
      changer_.change_topology(make_step_change(step), read_monotonic_clock() + kChangeTimeout);
  log_failure(status);
  if (!status.ok()) return;
  for (const std::string& change : step.changes) log_event("placement changed", {{"change", change}});
}

void ControllerThread::log_failure(const absl::Status& status) {
  const bool is_repeated = std::exchange(last_status_, status) == status;
  if (status.ok() || absl::IsAborted(status) || is_repeated || runtime_.get_state() != NodeState::kServing)
    return;
  log_event("the controller cannot update the topology", {{"cause", std::string(status.message())}});
}

}  // namespace tideline
