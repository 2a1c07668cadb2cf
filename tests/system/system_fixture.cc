#include "system/system_fixture.h"

#include <fmt/core.h>

#include <fstream>
#include <random>

#include "base/hash.h"

namespace tideline {

client::Transaction make_deposit(std::string_view account, int64_t amount) {
  return client::Transaction().add(account, "balance", amount);
}

client::Transaction make_transfer(std::string_view payer, std::string_view payee, int64_t amount) {
  return client::Transaction().add(payer, "balance", -amount, {.min = 0}).add(payee, "balance", amount);
}

void SystemTest::start_cluster(LocalClusterOptions options, uint64_t request_time) {
  fault_directory_ = std::filesystem::temp_directory_path() / ("tideline-faults-" + generate_cluster_id());
  std::filesystem::create_directory(fault_directory_);
  setenv(kDiskFaultDirectoryVariable, fault_directory_.c_str(), 1);
  setenv("LD_PRELOAD", TIDELINE_DISK_FAULT_PRELOAD, 1);
  // AddressSanitizer otherwise refuses to start behind a preloaded library.
  setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 0);

  options.program = TIDELINE_PROGRAM;
  if (!options.shard_count) options.shard_count = 5;
  options = chaos::apply_chaos_defaults(options);
  // A test may crash a node several times, and heal_cluster waits until it leads again.
  options.protocol.value().leader_probation = std::chrono::seconds(1);
  cluster_ = LocalCluster::start_temporary(options);
  const ClusterConfig& config = cluster_->get_config();
  admin_.emplace(config);
  for (const NodeConfig& node : config.nodes) {
    clients_.push_back(chaos::create_client(config, {node.client.advertised.to_string()}));
  }
  const uint64_t seed = hash_bytes(testing::UnitTest::GetInstance()->current_test_info()->name());
  load_.emplace(config, chaos::LoadOptions{.seed = seed, .rate = 200, .request_time = request_time});
  wait_for_confirmations();
}

void SystemTest::TearDown() {
  if (cluster_ && !HasFailure()) {
    EXPECT_NO_THROW(verify_cluster());
  }
  if (cluster_ && HasFailure()) fmt::print("server logs: {}\n", chaos::save_logs(*cluster_).string());
  std::filesystem::remove_all(fault_directory_);
}

void SystemTest::verify_cluster() {
  cluster_->heal_links();
  cluster_->wait_until_healthy(kTimeout);
  if (load_) {
    EXPECT_GT(load_->finish_and_check(kTimeout).committed_count, 0U);
  }
  chaos::check_replicas_are_equal(*admin_, kTimeout);
}

client::Client& SystemTest::get_client(NodeId node) { return *clients_.at(node); }

client::Result SystemTest::execute_at(NodeId node, const client::Transaction& transaction,
                                      std::string_view request_id) {
  return get_client(node).execute(transaction, {request_id, kTimeout});
}

int64_t SystemTest::read_balance(NodeId node, std::string_view account) {
  const client::Result result = execute_at(node, client::Transaction().get(account, "balance"));
  if (!result.is_committed())
    throw std::runtime_error(fmt::format("read of {}: {}", account, result.to_string()));
  return result.get_value(0).integer;
}

void SystemTest::write_bulk_data(NodeId node, std::string_view partition, size_t byte_count) {
  constexpr size_t kRowBytes = 16 << 10;
  constexpr size_t kRowsPerTransaction = 32;
  std::mt19937 random(byte_count);
  for (size_t written = 0; written < byte_count; written += kRowBytes * kRowsPerTransaction) {
    client::Transaction transaction;
    for (size_t row = 0; row < kRowsPerTransaction; ++row) {
      std::string value(kRowBytes, '\0');
      for (char& byte : value) byte = static_cast<char>(random());
      transaction.put_stamped(partition, "row/", value);
    }
    ASSERT_THAT(execute_at(node, transaction), is_committed());
  }
}

void SystemTest::wait_until(std::string_view description, const std::function<bool()>& condition) {
  for (const auto deadline = std::chrono::steady_clock::now() + kTimeout; !condition();) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format("timeout while waiting until {}", description));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void SystemTest::wait_for_confirmations(uint64_t count) {
  const uint64_t target = load_->get_confirmed_count() + count;
  wait_until("the load is confirmed", [&] { return load_->get_confirmed_count() >= target; });
}

void SystemTest::wait_for_exit(NodeId node) {
  wait_until("the node exits", [&] { return cluster_->get_node_state(node) == ProcessState::kStopped; });
}

void SystemTest::wait_for_new_leader(ShardId shard, NodeId old_leader) {
  wait_until("the shard has another leader", [&] {
    const std::string leader = admin_->collect_status(std::chrono::milliseconds(500)).shards.at(shard).leader;
    return !leader.empty() && leader != cluster_->get_config().nodes[old_leader].name;
  });
}

void SystemTest::heal_cluster() {
  cluster_->heal_links();
  for (const NodeId node : cluster_->find_nodes("all")) cluster_->start_node(node);
  cluster_->wait_until_healthy(kTimeout);
}

ShardId SystemTest::find_shard(std::string_view partition) const {
  return cluster_->get_topology().find_shard(partition);
}

v1::NodeStatus SystemTest::get_node_status(NodeId node) const {
  return admin_->collect_status().nodes.at(node).status.value_or(v1::NodeStatus());
}

bool SystemTest::is_receiving_snapshot(NodeId node) const {
  return std::ranges::any_of(get_node_status(node).replicas(), &v1::ReplicaStatus::is_receiving_snapshot);
}

std::string SystemTest::read_log(NodeId node) const {
  std::ifstream file(cluster_->get_log_file(node));
  return {std::istreambuf_iterator<char>(file), {}};
}

void SystemTest::inject_disk_fault(NodeId node, DiskFault fault) {
  std::ofstream(fault_directory_ / std::to_string(cluster_->find_node_pid(node).value()))
      << static_cast<char>(fault);
}

}  // namespace tideline
