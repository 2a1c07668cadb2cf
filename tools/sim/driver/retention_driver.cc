#include "sim/driver/retention_driver.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxSendInterval = 30ms;
constexpr Duration kMaxSettingsInterval = 1500ms;
constexpr Duration kProgressTimeout = 120s;

}  // namespace

RetentionDriver::RetentionDriver(SimulatedCluster& cluster,
                                 const checker::RetentionWorkload::Options& options)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      tasks_(environment_.scheduler.create_group()),
      workload_(cluster.get_topology(), options),
      settings_{workload_.make_policy()} {
  cluster.set_default_request_time(checker::kUnexpiringRequestTime);
  settings_.policy.version = 1;
  settings_.policy.start_clock = get_wall_clock();
  send_request();
  request_settings();
}

RetentionDriver::~RetentionDriver() { stop_requests(); }

uint64_t RetentionDriver::get_wall_clock() const {
  return cluster_.get_node(0).get_clock().get_true_wall_clock().count();
}

void RetentionDriver::send_request() {
  submit_send(workload_.make_send(get_wall_clock()));
  environment_.scheduler.schedule_task(tasks_, environment_.random.draw_duration(kMaxSendInterval),
                                       [this] { send_request(); });
}

void RetentionDriver::request_settings() {
  Random& random = environment_.random;
  if (random.draw_bool(0.2)) settings_.purge_clock = get_wall_clock();
  if (settings_.policy.result_duration_us != 0 && random.draw_bool(0.2))
    settings_.erasure_clock = get_wall_clock();
  cluster_.request_retention(static_cast<ShardId>(random.draw_index(cluster_.get_topology().shards.size())),
                             settings_);
  environment_.scheduler.schedule_task(tasks_, random.draw_duration(kMaxSettingsInterval),
                                       [this] { request_settings(); });
}

SendHandle RetentionDriver::submit_send(const checker::RetentionWorkload::Send& outgoing) {
  const auto gateway = static_cast<NodeId>(environment_.random.draw_index(cluster_.get_nodes().size()));
  return cluster_.submit_transaction(gateway, outgoing.transaction,
                                     [this, index = outgoing.index](const Send& send) {
                                       if (send.final) workload_.record_answer(index, send.final->answer);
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
  // After a jump of all clocks, the horizons would keep the logs growing for hours.
  for (ShardId shard = 0; shard < cluster_.get_topology().shards.size(); ++shard)
    cluster_.request_retention(shard, {{.version = settings_.policy.version + 1}});
  return workload_.get_expired_count();
}

}  // namespace tideline::sim
