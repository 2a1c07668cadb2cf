// A five-site cluster of real processes under the checker's load. Every test ends by healing the cluster,
// checking that load's history and comparing the replicas.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "chaos/chaos_run.h"
#include "system/disk_fault.h"

namespace tideline {

// The limit for whatever must happen. It is generous, because the tests assert no speed.
constexpr std::chrono::seconds kTimeout{90};
// The time in which something must not happen.
constexpr std::chrono::seconds kObservationTime{3};

// The first shard of each site is led by its only node, and virginia's followers are oregon and frankfurt.
constexpr int kVirginia = 0;
constexpr int kOregon = 1;
constexpr int kFrankfurt = 2;
constexpr int kTokyo = 3;
constexpr int kSingapore = 4;

MATCHER_P(HasOutcome, outcome, "") {
  *result_listener << arg.to_string();
  return arg.outcome == outcome;
}
inline auto is_committed() { return HasOutcome(client::Outcome::kCommitted); }

client::Transaction make_deposit(std::string_view account, int64_t amount);
// The payer's balance may not become negative.
client::Transaction make_transfer(std::string_view payer, std::string_view payee, int64_t amount);

class SystemTest : public testing::Test {
 protected:
  // Starts the cluster and the load. The default has one shard per site.
  // `request_time` is that of the load's requests.
  void start_cluster(LocalClusterOptions options = {}, uint64_t request_time = 0);
  void TearDown() override;

  // Returns a client that uses only `node`.
  client::Client& get_client(NodeId node);
  // Resends through `node` until the outcome is known.
  client::Result execute_at(NodeId node, const client::Transaction& transaction,
                            std::string_view request_id = {});
  int64_t read_balance(NodeId node, std::string_view account);
  // Writes incompressible rows to `partition`.
  void write_bulk_data(NodeId node, std::string_view partition, size_t byte_count);

  // These throw after kTimeout.
  void wait_until(std::string_view description, const std::function<bool()>& condition);
  template <typename GetValue, typename Matcher>
  void wait_for_match(std::string_view description, const GetValue& get_value, const Matcher& matcher) {
    decltype(get_value()) value;
    try {
      wait_until(description, [&] { return testing::Value(value = get_value(), matcher); });
    } catch (const std::runtime_error&) {
      EXPECT_THAT(value, matcher);
      throw;
    }
  }
  void wait_for_confirmations(uint64_t count = 100);
  void wait_for_exit(NodeId node);
  void wait_for_new_leader(ShardId shard, NodeId old_leader);
  void heal_cluster();

  ShardId find_shard(std::string_view partition) const;
  // Returns an empty status if `node` does not answer.
  v1::NodeStatus get_node_status(NodeId node) const;
  bool is_receiving_snapshot(NodeId node) const;
  std::string read_log(NodeId node) const;
  // The fault ends with the process.
  void inject_disk_fault(NodeId node, DiskFault fault);

  std::unique_ptr<LocalCluster> cluster_;
  std::optional<AdminClient> admin_;
  std::optional<chaos::CheckedLoad> load_;
  std::vector<std::unique_ptr<client::Client>> clients_;

 private:
  void verify_cluster();

  std::filesystem::path fault_directory_;
};

}  // namespace tideline
