// Runs generators in this process against a real cluster, damages the data, and expects the audit to notice.
#include "bench/accounts/load_records.h"
#include "bench/connection.h"
#include "bench/generator/generator.h"
#include "bench/test_support.h"

namespace tideline::bench {
namespace {

class Audit : public testing::Test {
 protected:
  void SetUp() override {
    load_accounts(accounts, OverwritePolicy::kRefuse);
    plan.start_unix_ms = read_wall_clock().count() / 1000;
    ledger = run_generator(config, plan, kVirginia, 0, [](const Progress&) {}).ledger;
    ASSERT_FALSE(ledger.entries.empty());
    ASSERT_THAT(list_errors(), testing::IsEmpty());
  }

  std::vector<std::string> list_errors() const {
    Auditor auditor(accounts);
    auditor.add_ledger(ledger);
    return auditor.audit_run(plan).errors.messages;
  }

  void commit_transaction(const client::Transaction& transaction) {
    ASSERT_TRUE(client.execute(transaction).is_committed());
  }

  std::unique_ptr<LocalCluster> cluster = LocalCluster::start_temporary(
      {.program = TIDELINE_PROGRAM, .shard_count = 10, .round_trip_scale = 0.1});
  const ClusterConfig& config = cluster->get_config();
  RunPlan plan = make_test_plan("payments");
  AccountSet accounts{config, plan.make_workload(), plan.account_count};
  client::Client client{make_client_options(config, kVirginia, 0)};
  Ledger ledger;
};

TEST_F(Audit, FindsWrongMoneyAndWrongRequestIds) {
  using testing::HasSubstr;
  const ExpectedRequest& request = ledger.requests.front();
  const std::string partition(accounts.get_space().get_partition(request.account));
  // The account's total stays the same.
  commit_transaction(client::Transaction().add(partition, "balance", 1).add(partition, "savings", -1));
  EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("balance of " + partition),
                                                  HasSubstr("savings of " + partition)));
  commit_transaction(client::Transaction().add(partition, "balance", -1).add(partition, "savings", 1));

  ledger.requests.front().is_committed ^= true;
  ledger.requests.back().request_id = "never sent";
  EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("request id"), HasSubstr("request id")));
}

TEST_F(Audit, FindsDuplicatedAndMissingHistoryEntries) {
  using testing::HasSubstr;
  const ExpectedEntry& entry = ledger.entries.front();
  const std::string partition(accounts.get_space().get_partition(entry.account));
  const client::Result history =
      client.execute(client::Transaction().scan(partition, {kHistoryPrefix, kHistoryEnd}));
  // Foreign entries push the duplicate beyond the first page.
  client::Transaction transaction;
  for (int count = 0; count < 150; ++count) transaction.put_stamped(partition, kHistoryPrefix, "another run");
  commit_transaction(transaction.put_stamped(partition, kHistoryPrefix, entry.value));
  EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("unexpected")));
  commit_transaction(client::Transaction().remove(partition, history.get_rows(0).at(0).item));
  EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("missing"), HasSubstr("unexpected")));
}

}  // namespace
}  // namespace tideline::bench
