#include "sim/driver/idle_read_check.h"

#include "sim/cluster/formatting.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

// Resends `transaction` until it has `outcome`, and returns its token.
uint64_t execute_transaction(SimulatedCluster& cluster, const Transaction& transaction, Outcome outcome) {
  constexpr int kMaxSendCount = 20;
  std::vector<NodeId> gateways;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_member()) gateways.push_back(node.get_id());
  }
  std::string last_answer;
  for (int count = 0; count < kMaxSendCount; ++count) {
    const NodeId gateway = cluster.get_environment().random.draw_element(gateways);
    const SendHandle send = cluster.submit_transaction(gateway, transaction);
    require_condition(cluster.run_until([&] { return send->final.has_value(); }, 60s, 20ms),
                      "send {} has no final answer", send->id);
    const Answer answer = send->final.value_or(ReceivedAnswer()).answer;
    if (answer.verdict.outcome == outcome) return answer.clock;
    last_answer = get_name(answer.verdict.cause);
    cluster.run_for(100ms);
  }
  throw Violation(fmt::format("an idle cluster answers {} to {}", last_answer,
                              format_transaction(transaction, cluster.get_topology())));
}

}  // namespace

void check_idle_reads(SimulatedCluster& cluster) {
  Random& random = cluster.get_environment().random;
  if (random.draw_bool(0.5)) {
    for (SimulatedNode& node : cluster.get_nodes()) node.get_clock().set_wall_clock_offset(-2h);
    cluster.run_for(1s);
  }
  std::vector<std::string> partitions;
  for (const Topology::Route& route : cluster.get_topology().routes)
    partitions.push_back(route.prefix + "idle");
  const Operation write{OperationKind::kDelete, random.draw_element(partitions)};
  const uint64_t token =
      execute_transaction(cluster, {.request_id = "idle", .operations = {write}}, Outcome::kCommitted);
  for (const std::string& partition : partitions) {
    execute_transaction(
        cluster,
        {.operations = {{OperationKind::kGet, partition}}, .read_options = {ReadMode::kLocal, token}},
        Outcome::kSnapshot);
  }
}

}  // namespace tideline::sim
