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
    IdScope id_scope = IdScope::kGlobal;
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
        const auto& [operations, id_partition, id_scope] = forms[index];
        return cluster_->submit_transaction(
            gateway,
            {.request_id = id, .operations = operations, .id_partition = id_partition, .id_scope = id_scope});
      }));
    }
    return answers;
  }

  // The payer names its own partition. The shop's shard is the origin, so it locks for a round trip.
  SendHandle submit_payment_of_new_payer() {
    const Key payer = make_key(kSingapore, payer_names_.emplace_back(fmt::format("payer-{}", ++id_count_)));
    return cluster_->submit_transaction(
        kVirginia, make_scoped_request("january", {make_add(payer, -1), make_add(shop_, 1)}, payer));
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
  for (const Form& form : {Form{payment}, Form{payment, singapore_wallet_.partition, IdScope::kPartition}}) {
    // In the order, the other request stores a commit, a rejection or a secondary row.
    for (const Form& other_request : {Form{{make_put(note, 0)}}, Form{{make_debit(note, 1)}},
                                      Form{{make_add(shop_, -1), make_put(note, 0)}, shop_.partition}}) {
      for (const auto& answers : race_forms({form, other_request, form})) {
        const auto [first, second] = std::minmax(answers[0], answers[2]);
        ASSERT_FALSE(first.starts_with("committed") && second == "id_conflict");
      }
    }
  }
}

TEST_F(RequestIdLock, PayersOfOneIdShareTheLock) {
  const auto sends = run_sends(50, 10ms, [&](int /*index*/) { return submit_payment_of_new_payer(); });
  for (const SendHandle& send : sends) EXPECT_EQ(await_answer(send), "committed");
  EXPECT_EQ(get_counters().lock_waits, 0);
}

TEST_F(RequestIdLock, OverlappingPayersStarveNoRequestThatStoresTheirId) {
  SendHandle own_request;
  const auto sends = run_sends(150, 20ms, [&](int index) {
    if (index == 10)
      own_request = cluster_->submit_transaction(
          kVirginia, make_scoped_request("january", {make_add(shop_, -1)}, shop_));
    return submit_payment_of_new_payer();
  });
  EXPECT_EQ(get_final_answer(own_request), "committed");
  for (const SendHandle& send : sends) EXPECT_EQ(await_answer(send), "committed");
}

}  // namespace
}  // namespace tideline::sim
