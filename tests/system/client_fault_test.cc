// Faults of the connections between clients and nodes.
#include "system/system_fixture.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using ClientFaultTest = SystemTest;

TEST_F(ClientFaultTest, DelayedAndCutConnectionsApplyEachRequestOnce) {
  start_cluster({.use_tls = true, .proxies_clients = true});
  cluster_->set_client_fault(cluster_->find_nodes("all"), {.extra_delay = 200ms});
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1)), is_committed());
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 400ms);

  cluster_->set_client_fault(cluster_->find_nodes("all"), {.is_cut = true});
  EXPECT_FALSE(
      get_client(kVirginia)
          .execute(make_deposit("virginia/alice", 10), {.request_id = "cut", .timeout = kObservationTime})
          .is_committed());

  cluster_->heal_links();
  cluster_->set_client_fault({kVirginia}, {.is_cut = true});
  EXPECT_THAT(execute_at(kOregon, make_deposit("virginia/alice", 10), "cut"), is_committed());
  heal_cluster();
  write_bulk_data(kVirginia, "virginia/bulk", size_t{8} << 20);
  EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), 11);
}

}  // namespace
}  // namespace tideline
