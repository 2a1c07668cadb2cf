// The fixture of every scenario: five sites with one node and one shard each, so that kVirginia names a site,
// its node and the shard that this node leads. The shards' replicas are:
//
//   virginia: virginia, oregon, frankfurt      tokyo:     tokyo, singapore, oregon
//   oregon:   oregon, virginia, tokyo          singapore: singapore, tokyo, frankfurt
//   frankfurt: frankfurt, virginia, singapore
//
// Answers are compared as the text of format_answer. After each test, the cluster is healed and must settle
// with equal replicas. Setting the environment variable TIDELINE_TRACE prints the simulator's trace.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "scenarios/operations.h"
#include "sim/cluster/settling.h"
#include "sim/cluster/simulated_cluster.h"
#include "sim/driver/workload_driver.h"

namespace tideline::sim {

using namespace std::chrono_literals;
using ::testing::AnyOf;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

constexpr int kSiteCount = 5;

struct Request {
  std::string id;
  Operations operations;
};

// Return the text of an answer, "none" if there is none yet, or "disconnected".
std::string get_final_answer(const SendHandle& send);
std::string get_provisional_answer(const SendHandle& send);
// Requires a final answer from every send.
Duration get_max_latency(const std::vector<SendHandle>& sends);

class Scenario : public ::testing::Test {
 protected:
  // Starts the cluster, and gives each of the wallets below the balance 100.
  void SetUp() override;
  void TearDown() override;
  virtual void configure_cluster(ClusterSpec& /*spec*/) {}

  // Sends once. An empty `id` is replaced by a new one.
  SendHandle submit_transaction(NodeId gateway, const Operations& operations, std::string id = "");
  std::string await_answer(const SendHandle& send);
  std::vector<std::string> await_answers(const std::vector<SendHandle>& sends);
  std::string await_provisional_answer(const SendHandle& send);
  // Resends, like a client library, until the answer is neither aborted nor unknown. Omits "(duplicate)".
  std::string execute_request(NodeId gateway, const Operations& operations, std::string id = "");
  std::vector<std::string> execute_all(NodeId gateway, const std::vector<Request>& requests);
  // Reads `keys` in one transaction through a running node, and returns their values joined by spaces.
  std::string read_values(const std::vector<Key>& keys);
  // Calls `start_send` with 0 to count - 1, at `interval`.
  std::vector<SendHandle> run_sends(int count, Duration interval,
                                    const std::function<SendHandle(int)>& start_send);
  // Runs the history checker's workload until the test ends, and then checks its history.
  void start_checked_load(int requests_per_second = 100);

  void run_for(Duration duration) { cluster_->run_for(duration); }
  void schedule_task(Duration delay, Task task) {
    environment_.scheduler.schedule_task(delay, std::move(task));
  }
  // Throws, with the state of every replica, if `condition` does not hold within `timeout`.
  void wait_until(const std::function<bool()>& condition, Duration timeout = 30s);
  // Waits until a node other than `old_leader` leads `shard`, and returns it.
  NodeId wait_for_new_leader(ShardId shard, NodeId old_leader);
  void move_leader(ShardId shard, NodeId node);
  void heal_and_settle();
  void restart_all_nodes();
  // Leaves no follower with a working store that could take over.
  void set_all_stores_backlogged(bool is_backlogged) {
    for (SimulatedNode& node : cluster_->get_nodes()) node.set_stores_backlogged(is_backlogged);
  }
  // Sets the wall clocks of all nodes, and runs until their clock guards have followed.
  void set_wall_clock_offsets(Duration offset) {
    for (SimulatedNode& node : cluster_->get_nodes()) node.get_clock().set_wall_clock_offset(offset);
    run_for(1s);
  }

  LinkFaultId add_link_fault(const LinkFault& fault) { return cluster_->get_network().add_fault(fault); }
  void remove_link_fault(LinkFaultId id) { cluster_->get_network().remove_fault(id); }
  LinkFaultId block_link(NodeId sender, NodeId receiver);
  LinkFaultId delay_link(NodeId sender, NodeId receiver, Duration delay);
  LinkFaultId isolate_node(NodeId node);
  // The node keeps leading and executing, but no epoch of it reaches a follower.
  LinkFaultId block_replication(NodeId sender);

  SimulatedNode& get_node(NodeId node) { return cluster_->get_node(node); }
  ReplicaStatus get_status(NodeId node, ShardId shard) {
    return get_node(node).get_replica_status(shard).value();
  }
  ReplicaStatus get_leader_status(ShardId shard) { return get_status(cluster_->find_leader(shard), shard); }
  Counters get_counters() const { return cluster_->get_counters(); }

  const Key virginia_wallet_ = make_key(kVirginia, "wallet");
  const Key oregon_wallet_ = make_key(kOregon, "wallet");
  const Key frankfurt_wallet_ = make_key(kFrankfurt, "wallet");
  const Key tokyo_wallet_ = make_key(kTokyo, "wallet");
  const Key singapore_wallet_ = make_key(kSingapore, "wallet");
  Environment environment_{1};
  std::optional<SimulatedCluster> cluster_;

 private:
  std::string make_request_id() { return fmt::format("request-{}.", ++request_count_); }

  std::optional<WorkloadDriver> checked_load_;
  int request_count_ = 0;
};

// A cluster that checkpoints often and caches no epochs, so that a replica that falls behind needs a
// snapshot.
class SnapshotScenario : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override;
  // Writes `kibibyte_count` KiB to `shard`, and waits until the checkpoints have truncated them from the
  // logs.
  void write_and_truncate(Site shard, int kibibyte_count);
};

}  // namespace tideline::sim
