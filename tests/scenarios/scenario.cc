#include "scenarios/scenario.h"

#include <algorithm>
#include <cstdlib>

#include "sim/cluster/formatting.h"

namespace tideline::sim {
namespace {

constexpr int kMaxSendCount = 300;

bool is_conclusive(const Send& send) {
  if (!send.final) return false;
  const Outcome outcome = send.final->answer.verdict.outcome;
  return outcome != Outcome::kAborted && outcome != Outcome::kUnknown;
}

}  // namespace

std::string get_final_answer(const SendHandle& send) {
  if (send->is_disconnected) return "disconnected";
  return send->final ? format_answer(send->final->answer) : "none";
}

std::string get_provisional_answer(const SendHandle& send) {
  return send->provisional ? format_answer({.is_final = true, .verdict = send->provisional->answer.verdict})
                           : "none";
}

Duration get_max_latency(const std::vector<SendHandle>& sends) {
  Duration max_latency{0};
  for (const SendHandle& send : sends) max_latency = std::max(max_latency, send->final.value().latency);
  return max_latency;
}

void Scenario::SetUp() {
  environment_.is_tracing = std::getenv("TIDELINE_TRACE") != nullptr;
  ClusterSpec spec = make_cluster_spec(kSiteCount, 1, kSiteCount);
  spec.has_relays = false;
  configure_cluster(spec);
  cluster_.emplace(environment_, std::move(spec));
  wait_until_settled(*cluster_);
  run_for(2s);
  for (int site = 0; site < kSiteCount; ++site) {
    ASSERT_EQ(execute_request(site, {make_put(make_key(site, "wallet"), 100)}), "committed");
  }
  heal_and_settle();
}

void Scenario::TearDown() {
  if (HasFailure()) return;
  cluster_->heal_faults();
  if (checked_load_) {
    EXPECT_GT(checked_load_->finish_and_check().committed_count, 0U);
  }
  wait_until_settled(*cluster_);
  check_replica_digests(*cluster_);
}

SendHandle Scenario::submit_transaction(NodeId gateway, const Operations& operations, std::string id) {
  if (id.empty()) id = make_request_id();
  return cluster_->submit_transaction(gateway, {id, 0, operations});
}

std::string Scenario::await_answer(const SendHandle& send) {
  wait_until([&] { return send->is_finished(); });
  return get_final_answer(send);
}

std::vector<std::string> Scenario::await_answers(const std::vector<SendHandle>& sends) {
  std::vector<std::string> answers;
  for (const SendHandle& send : sends) answers.push_back(await_answer(send));
  return answers;
}

std::string Scenario::await_provisional_answer(const SendHandle& send) {
  wait_until([&] { return send->provisional || send->is_finished(); });
  return get_provisional_answer(send);
}

std::string Scenario::execute_request(NodeId gateway, const Operations& operations, std::string id) {
  return execute_all(gateway, {{id.empty() ? make_request_id() : std::move(id), operations}}).front();
}

std::vector<std::string> Scenario::execute_all(NodeId gateway, const std::vector<Request>& requests) {
  std::vector<SendHandle> sends(requests.size());
  const auto are_all_conclusive = [&] {
    return std::all_of(sends.begin(), sends.end(),
                       [](const SendHandle& send) { return is_conclusive(*send); });
  };
  for (int send_count = 0; send_count < kMaxSendCount; ++send_count) {
    for (size_t index = 0; index < requests.size(); ++index) {
      SendHandle& send = sends[index];
      if (send != nullptr && is_conclusive(*send)) continue;
      const uint64_t age = send != nullptr && send->final ? send->final->answer.age : 0;
      send = cluster_->submit_transaction(gateway, {requests[index].id, age, requests[index].operations});
    }
    await_answers(sends);
    if (are_all_conclusive()) break;
    run_for(50ms);
  }
  std::vector<std::string> answers;
  for (const SendHandle& send : sends) {
    answers.push_back(send->final ? format_answer({.is_final = true, .verdict = send->final->answer.verdict})
                                  : "disconnected");
  }
  return answers;
}

std::string Scenario::read_values(const std::vector<Key>& keys) {
  Operations operations;
  for (const Key& key : keys) operations.push_back(make_get(key));
  NodeId gateway = kSingapore;
  while (gateway > 0 && !get_node(gateway).is_accepting_sends()) gateway = gateway - 1;
  const std::string answer = execute_request(gateway, operations);
  constexpr std::string_view kPrefix = "committed ";
  return answer.starts_with(kPrefix) ? answer.substr(kPrefix.size()) : answer;
}

std::vector<SendHandle> Scenario::run_sends(int count, Duration interval,
                                            const std::function<SendHandle(int)>& start_send) {
  std::vector<SendHandle> sends;
  for (int index = 0; index < count; ++index) {
    sends.push_back(start_send(index));
    run_for(interval);
  }
  return sends;
}

void Scenario::start_checked_load(int requests_per_second) {
  checked_load_.emplace(*cluster_, checker::WorkloadOptions{.seed = 1}, requests_per_second);
}

void Scenario::wait_until(const std::function<bool()>& condition, Duration timeout) {
  if (cluster_->run_until(condition, timeout)) return;
  throw Violation(fmt::format("wait_until timed out after {} s\n{}", convert_to_seconds(timeout),
                              cluster_->describe_replicas()));
}

NodeId Scenario::wait_for_new_leader(ShardId shard, NodeId old_leader) {
  NodeId leader = kNoNode;
  wait_until([&] {
    leader = cluster_->find_leader(shard);
    return leader != kNoNode && leader != old_leader;
  });
  return leader;
}

void Scenario::move_leader(ShardId shard, NodeId node) {
  wait_until([&] {
    cluster_->request_leader_move(shard, node);
    return cluster_->find_leader(shard) == node;
  });
}

void Scenario::heal_and_settle() {
  cluster_->heal_faults();
  wait_until_settled(*cluster_);
  // Distant nodes need this long to learn of the last leader change.
  run_for(500ms);
}

void Scenario::restart_all_nodes() {
  for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
  cluster_->heal_faults();
}

LinkFaultId Scenario::block_link(NodeId sender, NodeId receiver) {
  return add_link_fault({.senders = {sender}, .receivers = {receiver}, .loss_rate = 1});
}

LinkFaultId Scenario::delay_link(NodeId sender, NodeId receiver, Duration delay) {
  return add_link_fault({.senders = {sender}, .receivers = {receiver}, .delay = delay});
}

LinkFaultId Scenario::isolate_node(NodeId node) {
  return add_link_fault({.senders = {node}, .is_bidirectional = true, .loss_rate = 1});
}

LinkFaultId Scenario::block_replication(NodeId sender) {
  return add_link_fault({.senders = {sender}, .lane = Lane::kReplication, .loss_rate = 1});
}

void SnapshotScenario::configure_cluster(ClusterSpec& spec) {
  spec.options.max_cached_epoch_bytes = 0;
  spec.disk.checkpoint_interval = 100ms;
}

void SnapshotScenario::write_and_truncate(Site shard, int kibibyte_count) {
  const Key archive = make_key(shard, "archive");
  Operations operations;
  for (int index = 0; index < kibibyte_count; ++index) {
    operations.push_back(make_put(archive.with_item(fmt::to_string(index)), std::string(1024, 'x')));
  }
  ASSERT_EQ(execute_request(shard, operations), "committed");
  const EpochIndex applied_index = get_leader_status(shard).applied_index;
  while (get_node(shard).get_disk().shards.at(shard).epochs.find_epoch(applied_index) != nullptr) {
    await_answers(
        run_sends(20, 5ms, [&](int index) { return submit_transaction(shard, {make_put(archive, index)}); }));
  }
}

}  // namespace tideline::sim
