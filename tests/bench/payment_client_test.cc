#include "bench/generator/payment_client.h"

#include <future>
#include <map>

#include "bench/test_support.h"
#include "bench/workload/traffic_source.h"
#include "client/fake_node.h"

namespace tideline::bench {
namespace {

// Leaves the outcome of each payment unknown, and refuses the first send that would resolve it.
class OverloadedNodeScript {
 public:
  OverloadedNodeScript(const Workload& workload, std::promise<void>& first_resolution)
      : workload_(workload), first_resolution_(&first_resolution) {}

  client::Answers operator()(const v1::Transaction& send, size_t /*send_index*/) {
    v1::Answer committed = client::make_answer(v1::COMMITTED);
    if (send.operations(0).kind() == v1::Operation::GET) {
      committed.add_results()->set_bytes_value(encode_byte_value(workload_, 0, INT64_MAX / 2));
    }
    if (send.request_id().empty()) return {committed};
    const int earlier_send_count = send_counts_[send.request_id()]++;
    if (earlier_send_count == 0) return {client::make_answer(v1::UNKNOWN)};
    // The retry hint exceeds the timeout, so the request ends.
    if (earlier_send_count == 1) return {client::make_abort(v1::OVERLOADED, 0, 3'600'000)};
    if (earlier_send_count == 2) return {client::make_abort(v1::OVERLOADED)};
    if (first_resolution_ != nullptr) std::exchange(first_resolution_, nullptr)->set_value();
    const bool is_claim = send.operations_size() == 1;
    return {is_claim ? client::make_answer(v1::ID_CONFLICT) : committed};
  }

 private:
  const Workload& workload_;
  std::promise<void>* first_resolution_;
  std::map<std::string, int> send_counts_;
};

using UnknownOutcomes = testing::TestWithParam<std::string>;

TEST_P(UnknownOutcomes, AreResolvedDuringTheRunAndAfterTheResendBudgetIsUsedUp) {
  // The resend budget applies above 256 unfinished requests.
  constexpr size_t kPaymentCount = 1000;
  const ClusterConfig config = make_test_config();
  const RunPlan plan = make_test_plan(GetParam());
  const Workload workload = plan.make_workload();
  const AccountSpace accounts(config, plan.account_count);
  TrafficSource source(workload, accounts, {.site = kVirginia, .total_rate = 500, .seed = plan.seed});
  const FloorTable floors(config, kVirginia);
  Recorder recorder(plan, workload, accounts, kVirginia);
  std::promise<void> first_resolution;
  const client::FakeNode node{OverloadedNodeScript(workload, first_resolution)};
  PaymentClient payment_client(
      config, plan, workload, accounts, floors, recorder,
      {.endpoints = {node.get_address()}, .timeout = std::chrono::minutes(1), .resend_budget = 0});

  std::promise<void> submission_end;
  payment_client.get_client().schedule_task({}, [&] {
    for (size_t index = 0; index < kPaymentCount; ++index) {
      PaymentClient::Request& request = payment_client.create_request({});
      source.draw_payment({}, request.payment);
      payment_client.send_request(request);
    }
    submission_end.set_value();
  });
  submission_end.get_future().wait();
  // A retention could forget the request ids before the run ends.
  EXPECT_EQ(first_resolution.get_future().wait_for(std::chrono::minutes(2)), std::future_status::ready);

  const Ledger ledger = payment_client.finish_requests();
  EXPECT_THAT(ledger.errors.messages, testing::IsEmpty());
  EXPECT_EQ(ledger.requests.size(), kPaymentCount);
}

INSTANTIATE_TEST_SUITE_P(PaymentClient, UnknownOutcomes, testing::Values("interactive", "transfers"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace tideline::bench
