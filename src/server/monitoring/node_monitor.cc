#include "server/monitoring/node_monitor.h"

#include "net/tls_context.h"
#include "protocol/timeouts.h"
#include "server/logging.h"
#include "server/monitoring/health_rule.h"
#include "server/runtime/named_thread.h"

namespace tideline {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(500);

// True if the workers have answered, and `count` is 0 on each.
bool is_zero_on_all(const absl::StatusOr<std::vector<WorkerStatus>>& workers, uint64_t WorkerStatus::*count) {
  return workers.ok() && !workers->empty() && std::ranges::count(*workers, 0, count) == std::ssize(*workers);
}

// Returns 0 without a replica that has applied an epoch.
uint64_t find_lowest_applied_clock(const std::vector<WorkerStatus>& workers) {
  uint64_t lowest_clock = 0;
  for (const WorkerStatus& worker : workers) {
    for (const ReplicaStatus& replica : worker.replicas) {
      if (replica.applied_clock != 0 && (lowest_clock == 0 || replica.applied_clock < lowest_clock))
        lowest_clock = replica.applied_clock;
    }
  }
  return lowest_clock;
}

}  // namespace

NodeMonitor::NodeMonitor(NodeRuntime& runtime)
    : runtime_(runtime), frontends_(runtime.get_node_config().resources.frontend_threads) {}

absl::Status NodeMonitor::read_certificate_expiry() {
  if (const auto files = find_node_tls_files(runtime_.get_config(), runtime_.get_options().node)) {
    const auto context = net::load_tls_context(*files);
    if (!context.ok()) return context.status();
    certificate_expiry_ = net::verify_own_chain(context->get()).expiry;
  }
  return absl::OkStatus();
}

absl::Status NodeMonitor::start_monitoring() {
  if (absl::Status status = read_certificate_expiry(); !status.ok()) return status;
  disk_monitor_ = std::make_unique<DiskSpaceMonitor>(runtime_);
  thread_ = start_named_thread("monitor", [this] { sample_workers(); });
  return absl::OkStatus();
}

void NodeMonitor::stop_monitoring() {
  if (!thread_.joinable()) return;
  stop_request_.set_value();
  thread_.join();
}

void NodeMonitor::sample_workers() {
  HealthRule rule(Timeouts(runtime_.get_config().protocol).outage_grace);
  const std::future<void> stop_request = stop_request_.get_future();
  while (stop_request.wait_for(kSampleInterval) == std::future_status::timeout) {
    const Time request_time = read_monotonic_clock();
    const absl::StatusOr<std::vector<WorkerStatus>> workers = runtime_.collect_worker_statuses();
    const v1::NodeStatus::Outage outage = rule.evaluate_sample(workers, request_time, read_monotonic_clock());
    has_caught_up_ = is_zero_on_all(workers, &WorkerStatus::lagging_replica_count);
    is_safe_to_stop_ = is_zero_on_all(workers, &WorkerStatus::needed_replica_count);
    if (workers.ok() && !workers->empty())
      runtime_.get_peer_exchange().set_applied_clock(find_lowest_applied_clock(*workers));
    if (outage_.exchange(outage) != outage)
      log_event("health changed", {{"outage", v1::NodeStatus::Outage_Name(outage)}});
  }
}

}  // namespace tideline
