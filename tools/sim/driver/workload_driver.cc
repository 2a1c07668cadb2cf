#include "sim/driver/workload_driver.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 5ms;
constexpr Duration kProgressTimeout = 120s;
constexpr int kMaxBurstSize = 3;
constexpr ClientId kClientCount = 3;
// Of this many read-only sends, one is cancelled, after up to kCancellationDelayCount poll intervals.
constexpr int kCancellationPeriod = 16;
constexpr int kCancellationDelayCount = 31;

}  // namespace

WorkloadDriver::WorkloadDriver(SimulatedCluster& cluster, const checker::WorkloadOptions& options,
                               int requests_per_second, size_t max_pending_count)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      tasks_(environment_.scheduler.create_group()),
      workload_(cluster.get_topology(), options),
      requests_per_second_(requests_per_second),
      max_pending_count_(max_pending_count) {
  poll_workload();
  start_burst();
}

WorkloadDriver::~WorkloadDriver() { environment_.scheduler.cancel_group(tasks_); }

checker::CheckStatistics WorkloadDriver::finish_and_check() {
  is_finishing_ = true;
  workload_.begin_final_phase(environment_.get_time());
  const auto is_finished = [&] { return workload_.is_finished() && cluster_.get_pending_send_count() == 0; };
  if (!cluster_.run_until(is_finished, kProgressTimeout, kPollInterval)) {
    throw Violation(fmt::format("{} requests and {} sends are pending {} s after healing\n{}\n{}",
                                workload_.get_pending_count(), cluster_.get_pending_send_count(),
                                convert_to_seconds(kProgressTimeout), workload_.describe_pending_requests(),
                                cluster_.describe_replicas()));
  }
  environment_.scheduler.cancel_group(tasks_);
  const checker::CheckResult result = checker::check_history(workload_.get_history());
  if (!result.is_valid()) throw Violation("the history is invalid\n" + checker::format_violations(result));
  return result.statistics;
}

void WorkloadDriver::poll_workload() {
  while (const auto outgoing = workload_.take_due_send(environment_.get_time())) submit_send(*outgoing);
  environment_.scheduler.schedule_task(tasks_, kPollInterval, [this] { poll_workload(); });
}

void WorkloadDriver::start_burst() {
  if (is_finishing_) return;
  const int burst_size = environment_.random.draw_integer(1, kMaxBurstSize);
  for (int count = 0; count < burst_size && workload_.get_pending_count() < max_pending_count_; ++count) {
    submit_send(workload_.start_request(environment_.get_time()));
  }
  const Duration delay = environment_.random.draw_duration(Duration(2s) * burst_size / requests_per_second_);
  environment_.scheduler.schedule_task(tasks_, delay, [this] { start_burst(); });
}

void WorkloadDriver::submit_send(const checker::OutgoingSend& outgoing) {
  Random& random = environment_.random;
  const Topology& topology = cluster_.get_topology();
  std::vector<NodeId> gateways;
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    if (topology.nodes[node].site == outgoing.site) gateways.push_back(node);
  }
  std::optional<ShardId> worker_shard;
  if (random.draw_bool(0.2)) worker_shard = random.draw_index(topology.shards.size());
  const SendHandle handle = cluster_.submit_transaction(
      random.draw_element(gateways), outgoing.transaction,
      [this, index = outgoing.index](const Send& send) { record_update(index, send); }, worker_shard,
      outgoing.index % kClientCount);
  if (handle->request_id.empty() && outgoing.index % kCancellationPeriod == 0) {
    const Duration delay = outgoing.index % kCancellationDelayCount * kPollInterval;
    environment_.scheduler.schedule_task(tasks_, delay, [this, handle] { cluster_.cancel_read(handle); });
  }
}

void WorkloadDriver::record_update(checker::SendIndex index, const Send& send) {
  if (send.is_disconnected) return workload_.record_lost_send(index, environment_.get_time());
  const Answer& answer = (send.final ? send.final : send.provisional)->answer;
  workload_.record_answer(index, answer, environment_.get_time());
  const bool is_decided =
      answer.verdict.outcome == Outcome::kCommitted || answer.verdict.outcome == Outcome::kRejected;
  if (answer.is_final && is_decided && on_confirmation) on_confirmation(send);
}

}  // namespace tideline::sim
