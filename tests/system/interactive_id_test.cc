// All runs of an interactive transaction under one request id have one outcome.
#include <future>

#include "system/system_fixture.h"

namespace tideline {
namespace {

using client::InteractiveTransaction;

const client::RequestOptions kOrder{
    .request_id = "order-1", .timeout = kTimeout, .id_partition = "virginia/orders"};

class InteractiveIdTest : public SystemTest {
 protected:
  // Each change of the route makes the body write the other partition.
  static void pay_order(InteractiveTransaction& transaction) {
    const bool is_even = transaction.get("oregon/route", "balance").integer % 2 == 0;
    transaction.add(is_even ? "tokyo/bob" : "frankfurt/carol", "balance", 1);
  }
  void change_route() { ASSERT_THAT(execute_at(kOregon, make_deposit("oregon/route", 1)), is_committed()); }
  int64_t count_payments() {
    return read_balance(kTokyo, "tokyo/bob") + read_balance(kTokyo, "frankfurt/carol");
  }
};

TEST_F(InteractiveIdTest, RerunsAfterConflictAndCrashesPayOnce) {
  start_cluster();
  // This caller ends after its first attempt, which conflicts.
  client::RequestOptions single_attempt = kOrder;
  single_attempt.allow_resend = false;
  const auto pay_with_conflict = [&](InteractiveTransaction& transaction) {
    pay_order(transaction);
    change_route();
  };
  EXPECT_THAT(get_client(kVirginia).transact(pay_with_conflict, single_attempt),
              HasOutcome(client::Outcome::kUnknown));
  cluster_->kill_node(kVirginia, InFlightData::kDrop);

  auto concurrent_rerun = std::async(
      std::launch::async, [&client = get_client(kSingapore)] { return client.transact(pay_order, kOrder); });
  std::vector<client::Result> results = {get_client(kTokyo).transact(pay_order, kOrder),
                                         concurrent_rerun.get()};
  change_route();
  cluster_->kill_nodes(cluster_->find_nodes("all"), InFlightData::kDrop);
  heal_cluster();
  const client::TransactionBody other_bodies[] = {
      [](InteractiveTransaction& transaction) {
        pay_order(transaction);
        pay_order(transaction);
      },
      [](InteractiveTransaction&) {},
      [](InteractiveTransaction&) { throw client::Decline("the order is paid"); },
      [](InteractiveTransaction& transaction) { transaction.add("tokyo/empty", "balance", -1, {.min = 0}); }};
  for (const client::TransactionBody& body : other_bodies) {
    const client::Result conflict = get_client(kFrankfurt).transact(body, kOrder);
    ASSERT_THAT(conflict, HasOutcome(client::Outcome::kIdConflict));
    results.push_back(*conflict.stored_result);
  }
  results.push_back(get_client(kFrankfurt).transact(pay_order, kOrder));
  EXPECT_TRUE(results.back().is_from_other_run);
  results.push_back(get_client(kTokyo).look_up(kOrder.id_partition, kOrder.request_id, kOrder));

  for (const client::Result& result : results) {
    EXPECT_THAT(result, is_committed());
    EXPECT_EQ(result.stamp, results.front().stamp);
  }
  EXPECT_EQ(count_payments(), 1);
}

TEST_F(InteractiveIdTest, RepeatIsCommittedAndOtherAmountConflicts) {
  start_cluster();
  const auto pay_once = [&](int64_t amount) {
    std::promise<client::Result> result;
    get_client(kVirginia).transact_async(
        [amount](InteractiveTransaction& transaction) -> client::BodyTask {
          transaction.prefetch("oregon/route", "balance");
          const std::vector<client::Row> payments = co_await transaction.scan_async("virginia/payments");
          if (!payments.empty()) throw client::Decline("the order is paid");
          const client::Value balance = co_await transaction.get_async("tokyo/bob", "balance");
          transaction.put_integer("tokyo/bob", "balance", balance.integer + amount);
          transaction.put_integer("virginia/payments", "order-1", amount);
        },
        {.on_final = [&](const client::Result& final_result) { result.set_value(final_result); }}, kOrder);
    return result.get_future().get();
  };
  ASSERT_THAT(pay_once(10), is_committed());
  const client::Result repeat = pay_once(10);
  EXPECT_THAT(repeat, is_committed());
  EXPECT_TRUE(repeat.is_duplicate && repeat.is_from_other_run);
  EXPECT_THAT(pay_once(500), HasOutcome(client::Outcome::kIdConflict));
  EXPECT_EQ(count_payments(), 10);
}

TEST_F(InteractiveIdTest, RejectionAndDeclineArePermanent) {
  start_cluster();
  client::Client& client = get_client(kVirginia);
  const auto overdraw_account = [](InteractiveTransaction& transaction) {
    pay_order(transaction);
    transaction.add("tokyo/empty", "balance", -1, {.min = 0});
  };
  for (int run = 0; run < 2; ++run)
    EXPECT_EQ(client.transact(overdraw_account, kOrder).to_string(),
              "rejected: operation 1: result below min");
  EXPECT_EQ(client.transact(pay_order, kOrder).reject_reason, client::RejectReason::kBelowMin);

  client::RequestOptions second_order = kOrder;
  second_order.request_id = "order-2";
  const auto throw_error = [](InteractiveTransaction&) { throw client::Decline("the order is cancelled"); };
  EXPECT_THROW(static_cast<void>(client.transact(throw_error, second_order)), client::Decline);
  EXPECT_THAT(client.transact(pay_order, second_order), HasOutcome(client::Outcome::kRejected));
  EXPECT_EQ(count_payments(), 0);
}

TEST_F(InteractiveIdTest, OutcomesOutsideTheIdPartitionAreConflicts) {
  start_cluster();
  client::Client& client = get_client(kVirginia);
  const auto read_and_throw = [](InteractiveTransaction& transaction) {
    transaction.get("tokyo/bob", "balance");
    throw client::Decline("the wallet is empty");
  };
  client::RequestOptions options{.request_id = kOrder.request_id, .timeout = kTimeout};
  ASSERT_THAT(client.execute(make_deposit("tokyo/bob", 1), options), is_committed());
  const client::Result retry = client.transact(read_and_throw, kOrder);
  ASSERT_THAT(retry, HasOutcome(client::Outcome::kIdConflict));
  EXPECT_THAT(*retry.stored_result, is_committed());
  EXPECT_EQ(retry.id_partition, "tokyo/bob");
  EXPECT_EQ(retry.stored_result->id_partition, "tokyo/bob");

  // Another payer's request with the id 7 is rejected.
  options = {.request_id = "7",
             .timeout = kTimeout,
             .id_partition = "tokyo/bob",
             .id_scope = client::IdScope::kPartition};
  ASSERT_THAT(client.execute(client::Transaction().add("tokyo/bob", "balance", -9, {.min = 0}), options),
              HasOutcome(client::Outcome::kRejected));
  options.id_partition = "virginia/alice";
  options.id_scope = client::IdScope::kGlobal;
  for (int run = 0; run < 2; ++run)
    EXPECT_THAT(client.transact(pay_order, options), HasOutcome(client::Outcome::kIdConflict));
  options.id_partition = "oregon/dave";
  options.id_scope = client::IdScope::kPartition;
  EXPECT_THROW(static_cast<void>(client.transact(read_and_throw, options)), client::Decline);
  EXPECT_EQ(count_payments(), 1);
}

TEST_F(InteractiveIdTest, ExceptionOtherThanDeclineLeavesTheIdFree) {
  start_cluster();
  client::Client& client = get_client(kVirginia);
  const client::Result result =
      client.transact([](InteractiveTransaction&) { throw std::domain_error("HTTP status 503"); }, kOrder);
  EXPECT_EQ(result.to_string(), "unknown: the body threw: HTTP status 503");
  ASSERT_TRUE(result.exception);
  EXPECT_THROW(std::rethrow_exception(result.exception), std::domain_error);

  // The repeat throws on the effects of the commit, and is still recognized.
  const auto pay_once = [](InteractiveTransaction& transaction) {
    if (transaction.get("virginia/payments", "order-1").is_present())
      throw std::logic_error("the order is paid");
    transaction.put_integer("virginia/payments", "order-1", 1);
    pay_order(transaction);
  };
  for (int run = 0; run < 2; ++run) EXPECT_THAT(client.transact(pay_once, kOrder), is_committed());
  EXPECT_EQ(count_payments(), 1);
}

}  // namespace
}  // namespace tideline
