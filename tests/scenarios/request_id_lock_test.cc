// A prepared piece holds a read lock on each row of its request id that it checks and does not store.
#include <deque>

#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

class RequestIdLock : public RequestIdScenario {
 protected:
  struct Form {
    Operations operations;
    std::string_view id_partition;
  };

  // The repeated reads would make their shard the decider, which takes no locks.
  void configure_cluster(ClusterSpec& spec) override { spec.options.scheduling.hot_decider = false; }

  // Sends `forms` under one id, 25 ms apart, for every choice of gateways. Returns the answers of each
  // choice.
  std::vector<std::vector<std::string>> race_forms(const std::vector<Form>& forms) {
    int choice_count = 1;
    for (size_t index = 0; index < forms.size(); ++index) choice_count *= kSiteCount;
    std::vector<std::vector<std::string>> answers(choice_count);
    for (int choice = 0; choice < choice_count; ++choice) {
      const std::string id = fmt::format("payment-{}", ++id_count_);
      int gateways = choice;
      answers[choice] = await_answers(run_sends(static_cast<int>(forms.size()), 25ms, [&](int index) {
        const auto gateway = static_cast<NodeId>(std::exchange(gateways, gateways / kSiteCount) % kSiteCount);
        return cluster_->submit_transaction(gateway,
                                            {id, 0, forms[index].operations, forms[index].id_partition});
      }));
    }
    return answers;
  }

  // The payer names its own partition. The shop's shard is the origin, so it locks for a round trip.
  SendHandle submit_payment_of_new_payer() {
    const Key payer = make_key(kSingapore, payer_names_.emplace_back(fmt::format("payer-{}", ++id_count_)));
    return cluster_->submit_transaction(
        kVirginia, {"january", 0, {make_add(payer, -1), make_add(shop_, 1)}, payer.partition});
  }

  const Key shop_ = make_key(kVirginia, "shop");

 private:
  int id_count_ = 0;
  std::deque<std::string> payer_names_;
};

TEST_F(RequestIdLock, SendsThatCheckEachOthersRowsDoNotBothCommit) {
  const Operation debit = make_add(singapore_wallet_, -1);
  const Operation credit = make_add(shop_, 1);
  int64_t commit_count = 0;
  for (const auto& answers : race_forms({{{debit, credit}, make_key(kSingapore, "order").partition},
                                         {{credit, debit}, shop_.partition}})) {
    EXPECT_THAT(answers, ::testing::UnorderedElementsAre("committed", "id_conflict"));
    ++commit_count;
  }
  EXPECT_EQ(read_values({shop_}), std::to_string(commit_count));
}

TEST_F(RequestIdLock, ResendIsNoConflictIfItsFirstSendCommits) {
  const Key order = make_key(kVirginia, "order");
  const Operations payment{make_add(singapore_wallet_, -1), make_add(make_key(kSingapore, "shop"), 1),
                           make_get(order)};
  const Key note{order.partition, "note"};
  for (const std::string_view id_partition : {std::string_view(), singapore_wallet_.partition}) {
    // In the order, the other request stores a commit, a rejection or a shadow row.
    for (const Form& other_request : {Form{{make_put(note, 0)}}, Form{{make_debit(note, 1)}},
                                      Form{{make_add(shop_, -1), make_put(note, 0)}, shop_.partition}}) {
      for (const auto& answers :
           race_forms({{payment, id_partition}, other_request, {payment, id_partition}})) {
        const auto [first, second] = std::minmax(answers[0], answers[2]);
        ASSERT_FALSE(first.starts_with("committed") && second == "id_conflict");
      }
    }
  }
}

TEST_F(RequestIdLock, PayersOfOneIdShareTheLock) {
  // The first payer stores the shadow row.
  ASSERT_EQ(await_answer(submit_payment_of_new_payer()), "committed");
  const auto sends = run_sends(50, 10ms, [&](int /*index*/) { return submit_payment_of_new_payer(); });
  for (const SendHandle& send : sends) EXPECT_EQ(await_answer(send), "committed");
  EXPECT_EQ(get_counters().lock_waits, 0);
}

TEST_F(RequestIdLock, OverlappingPayersStarveNoRequestThatStoresTheirId) {
  ASSERT_EQ(await_answer(submit_payment_of_new_payer()), "committed");
  SendHandle own_request;
  const auto sends = run_sends(150, 20ms, [&](int index) {
    if (index == 10)
      own_request =
          cluster_->submit_transaction(kVirginia, {"january", 0, {make_add(shop_, -1)}, shop_.partition});
    return submit_payment_of_new_payer();
  });
  EXPECT_EQ(get_final_answer(own_request), "committed");
  for (const SendHandle& send : sends) EXPECT_EQ(await_answer(send), "committed");
}

// The duplicate of the other request adds its id to the order, which the payment has only checked.
TEST_F(RequestIdLock, CopyOfAnIdWaitsForTheLock) {
  const Key order = make_key(kVirginia, "order");
  const Operations other_request{make_add(shop_, 1)};
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, other_request}), "committed");
  delay_link(kVirginia, kSingapore, 150ms);
  const SendHandle payment =
      submit_transaction(kVirginia, {make_add(singapore_wallet_, -1), make_get(order)}, "payment");
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, other_request, order.partition}), "committed (duplicate)");
  EXPECT_EQ(get_counters().lock_waits, 1);
  EXPECT_THAT(await_answer(payment), HasSubstr("committed"));
}

// The send with the order as its id_partition conflicts with the shop's own request. Equal operations that
// name their payer ignore that request, and commit before the conflict has reached the order.
class CommitDuringIdConflict : public RequestIdLock {
 protected:
  void commit_during_conflict(const Operations& payment) {
    ASSERT_EQ(send_once(kVirginia, {"payment", 0, {make_add(shop_, -1)}, shop_.partition}), "committed");
    conflicting_send_ = cluster_->submit_transaction(kSingapore, {"payment", 0, payment, order_.partition});
    // The send needs 110 ms to Virginia, and its copy arrives a round trip later.
    run_for(130ms);
    ASSERT_THAT(send_once(kVirginia, {"payment", 0, payment, virginia_wallet_.partition}),
                StartsWith("committed"));
  }

  void expect_duplicate_after_abort(const Operations& payment) {
    EXPECT_THAT(await_answer(conflicting_send_), StartsWith("aborted"));
    EXPECT_THAT(send_once(kVirginia, {"payment", 0, payment, order_.partition}), HasSubstr("(duplicate)"));
    EXPECT_EQ(read_values({virginia_wallet_}), "99");
  }

  const Key order_ = make_key(kVirginia, "order");
  SendHandle conflicting_send_;
};

TEST_F(CommitDuringIdConflict, IsNotReportedFromItsOwnRow) {
  const Operations payment{make_get(order_), make_add(virginia_wallet_, -1), make_add(shop_, 1)};
  ASSERT_NO_FATAL_FAILURE(commit_during_conflict(payment));
  expect_duplicate_after_abort(payment);
}

// The copy has no digest of the operations.
TEST_F(CommitDuringIdConflict, IsNotReportedFromTheCopyOfADuplicate) {
  const Operations payment{make_add(virginia_wallet_, -1), make_add(shop_, 1)};
  ASSERT_NO_FATAL_FAILURE(commit_during_conflict(payment));
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment, order_.partition}), "committed (duplicate)");
  expect_duplicate_after_abort(payment);
}

}  // namespace
}  // namespace tideline::sim
