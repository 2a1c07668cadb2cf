#include "sim/driver/retention_driver.h"

#include "protocol/replica.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxSendInterval = 30ms;
constexpr Duration kMaxCommandInterval = 600ms;
// Between the read and the write of a command.
constexpr Duration kMaxCommandDelay = 600ms;
// No run lasts this long.
constexpr Duration kLongRetention = 1h;
constexpr Duration kProgressTimeout = 120s;

}  // namespace

RetentionDriver::RetentionDriver(SimulatedCluster& cluster,
                                 const checker::RetentionWorkload::Options& options)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      tasks_(environment_.scheduler.create_group()),
      workload_(cluster.get_topology(), options),
      requests_erasures_(options.expires_results) {
  cluster.set_default_request_time(checker::kUnexpiringRequestTime);
  send_request();
  schedule_command();
}

RetentionDriver::~RetentionDriver() { stop_requests(); }

uint64_t RetentionDriver::get_wall_clock() const {
  return cluster_.get_node(0).get_clock().get_true_wall_clock().count();
}

std::optional<uint64_t> RetentionDriver::get_answer_time() const {
  // A fault's offset of a wall clock lasts until the end of the run.
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_clock().get_wall_clock() != get_wall_clock()) return get_wall_clock();
  }
  return std::nullopt;
}

void RetentionDriver::send_request() {
  submit_send(workload_.make_send(get_wall_clock()));
  environment_.scheduler.schedule_task(tasks_, environment_.random.draw_duration(kMaxSendInterval),
                                       [this] { send_request(); });
}

void RetentionDriver::read_retention(
    ShardId shard, const std::function<void(const RetentionRecord&, uint64_t)>& handle_record) {
  const NodeId node = cluster_.find_leader(shard);
  if (node == kNoNode) return;
  cluster_.get_node(node).get_process()->post_input(shard, [=, this](Worker& worker) {
    const Replica* replica = worker.find_replica(shard);
    if (replica == nullptr || replica->get_leader() == nullptr) return;
    const RetentionRecord& record = records_[shard] = replica->get_applied_state().get_retention();
    const RetentionPolicy& policy = record.settings.policy;
    require_condition(policies_.try_emplace(policy.version, policy).first->second == policy,
                      "two retention policies of the version {} have taken effect", policy.version);
    handle_record(record, replica->get_applied_state().get_clock());
  });
}

void RetentionDriver::run_command(const RetentionSettings& settings, uint64_t clock) {
  Random& random = environment_.random;
  const uint64_t result_duration_us = workload_.make_policy().result_duration_us;
  const bool is_in_effect = settings.policy.history == workload_.make_policy().history;
  // A suspension often lasts until the end, because a resumed retention would hide a cancelled erasure.
  if (!is_in_effect && settings.policy.version != 0 && random.draw_bool(0.9)) return;
  RetentionSettings request;
  if (!is_in_effect || random.draw_bool(0.2)) {
    request.policy = workload_.make_policy();
    if (is_in_effect && requests_erasures_) {
      request.policy = {.result_duration_us = static_cast<uint64_t>(
                            random.draw_element({Duration(0), kLongRetention}).count())};
    }
    request.policy.version = settings.policy.version + 1;
    request.policy.start_clock = ++command_count_;
  } else if (requests_erasures_ && random.draw_bool(0.7)) {
    request = {.policy = {.result_duration_us = result_duration_us}, .erasure_clock = clock};
  } else if (random.draw_bool(0.2)) {
    request.purge_clock = clock;
  }
  const auto shard = static_cast<ShardId>(random.draw_index(cluster_.get_topology().shards.size()));
  environment_.scheduler.schedule_task(tasks_, random.draw_duration(kMaxCommandDelay),
                                       [=, this] { cluster_.request_retention(shard, request); });
}

void RetentionDriver::schedule_command() {
  Random& random = environment_.random;
  read_retention(
      static_cast<ShardId>(random.draw_index(cluster_.get_topology().shards.size())),
      [this](const RetentionRecord& record, uint64_t clock) { run_command(record.settings, clock); });
  environment_.scheduler.schedule_task(tasks_, random.draw_duration(kMaxCommandInterval),
                                       [this] { schedule_command(); });
}

void RetentionDriver::end_retention() {
  stop_requests();
  const auto has_shard_ended = [&](const auto& entry) {
    const RetentionRecord& record = entry.second;
    const RetentionSettings& settings = record.settings;
    return settings == records_.at(kPolicyShard).settings && settings.policy.start_clock == 0 &&
           settings.policy.version != 0 && record.horizons.purge.write_clock >= settings.purge_clock &&
           record.horizons.purge.get_erasure_clock() >= settings.erasure_clock;
  };
  const auto handle_record = [this](const RetentionRecord& record, uint64_t /*clock*/) {
    const RetentionPolicy& policy = record.settings.policy;
    if (policy.start_clock != 0 || policy.version == 0)
      cluster_.request_retention(kPolicyShard, {{.version = policy.version + 1}});
  };
  records_.clear();
  const auto have_all_ended = [&] {
    const size_t shard_count = cluster_.get_confirmed_topology().shards.size();
    if (records_.size() == shard_count && std::ranges::all_of(records_, has_shard_ended)) return true;
    for (ShardId shard = 0; shard < shard_count; ++shard) read_retention(shard, handle_record);
    return false;
  };
  require_condition(cluster_.run_until(have_all_ended, kProgressTimeout, 200ms),
                    "a shard lacks the last retention policy, or has not started the purge of an erasure");
}

SendHandle RetentionDriver::submit_send(const checker::RetentionWorkload::Send& outgoing) {
  const auto gateway = static_cast<NodeId>(environment_.random.draw_index(cluster_.get_nodes().size()));
  return cluster_.submit_transaction(
      gateway, outgoing.transaction, [this, index = outgoing.index](const Send& send) {
        if (send.final) workload_.record_answer(index, send.final->answer, get_answer_time());
      });
}

uint64_t RetentionDriver::finish_and_check() {
  stop_requests();
  const Time deadline = environment_.get_time() + kProgressTimeout;
  while (const auto read = workload_.make_final_read()) {
    const SendHandle send = submit_send(*read);
    const auto has_ended = [&] { return send->final || send->is_disconnected; };
    require_condition(
        environment_.get_time() < deadline && cluster_.run_until(has_ended, kProgressTimeout, 50ms),
        "the payments under retention cannot be read after healing");
    cluster_.run_for(50ms);
  }
  require_condition(workload_.get_violation().empty(), "{}", workload_.get_violation());
  // Advancing horizons would keep the logs from settling.
  end_retention();
  return workload_.get_expired_count();
}

}  // namespace tideline::sim
