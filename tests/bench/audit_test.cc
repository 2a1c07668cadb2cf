// Runs generators in this process against a real cluster, damages the data, and expects the audit to notice.
#include "bench/accounts/load_records.h"
#include "bench/connection.h"
#include "bench/generator/generator.h"
#include "bench/test_support.h"

namespace tideline::bench {
namespace {

using testing::HasSubstr;

class Audit : public testing::Test {
 protected:
  explicit Audit(RunPlan plan = make_test_plan("payments")) : plan(std::move(plan)) {}

  void SetUp() override {
    load_accounts(accounts, OverwritePolicy::kRefuse);
    // After this delay, every snapshot within the staleness bound has the load.
    const Duration start_delay = accounts.get_workload().max_staleness.value_or(std::chrono::milliseconds(0));
    plan.start_unix_ms = (read_wall_clock() + start_delay).count() / 1000;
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
  RunPlan plan;
  AccountSet accounts{config, plan.make_workload(), plan.account_count};
  client::Client client{make_client_options(config, kVirginia, 0)};
  Ledger ledger;
};

TEST_F(Audit, FindsWrongMoneyAndWrongRequestIds) {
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

// Few accounts with a low limit, so that many debits reach it.
class LimitAudit : public Audit {
 protected:
  LimitAudit() : Audit(make_plan()) {}

  static RunPlan make_plan() {
    RunPlan plan = make_test_plan("transfers");
    plan.workload_source =
        "hold_share = 0.5\ncapture_delay = \"10ms\"\n[accounts]\ndebit_limit = 1000\nrunning_balances = "
        "true\n"
        "[[classes]]\nkind = \"transfer\"\nshare = 1\nfee_share = 0.5";
    plan.account_count = 200;
    return plan;
  }
  std::string get_partition(AccountId account) const {
    return std::string(accounts.get_space().get_partition(account));
  }
};

TEST_F(LimitAudit, FindsExceededLimitsAndWrongRejections) {
  ASSERT_FALSE(ledger.limit_rejections.empty());
  const AccountId account = ledger.limit_rejections.front().account;
  const int64_t amount = std::exchange(ledger.limit_rejections.front().amount, 0);
  EXPECT_THAT(list_errors(), testing::Each(HasSubstr("was rejected, but")));
  EXPECT_EQ(list_errors().size(), 1);
  ledger.limit_rejections.front().amount = amount;

  // The cluster and the ledger agree on a debit that the limit should have rejected.
  commit_transaction(client::Transaction().add(get_partition(account), "spent", amount));
  ledger.leg_chunks.push_back(encode(account * kBalanceItems.size() + kSpentIndex, amount));
  EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("exceeds its limit")));
}

TEST_F(LimitAudit, FindsUncapturedHoldsAndWrongRunningBalances) {
  const BalanceChange& change = *std::ranges::find(ledger.changes, true, &BalanceChange::has_running_balance);
  const std::string partition = get_partition(change.account);
  const client::Row row =
      client.execute(client::Transaction().scan(partition, {"r/", "r0"})).get_rows(0).at(0);
  commit_transaction(client::Transaction().add(partition, row.item, 1));
  EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("running balances of " + partition),
                                                  HasSubstr("running balances of " + partition)));
  const std::string hold_item = make_hold_item(plan.get_run_id(), {});
  commit_transaction(client::Transaction().add(partition, row.item, -1).put_integer(partition, hold_item, 5));
  EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("holds of " + partition)));
  ledger.open_holds.push_back({change.account, 5, hold_item});
  EXPECT_THAT(list_errors(), testing::IsEmpty());
}

class SnapshotAudit : public Audit {
 protected:
  SnapshotAudit() : Audit(make_plan()) {}

  static RunPlan make_plan() {
    RunPlan plan = make_test_plan("local-reads");
    plan.account_count = 100;
    plan.rate = 2000;
    plan.duration_ms = 2000;
    return plan;
  }
};

TEST_F(SnapshotAudit, FindsReadsThatDoNotMatchTheirClocks) {
  for (const bool is_statement : {false, true}) {
    // The read has seen a write, but now claims a clock before the run.
    const auto read = std::ranges::find_if(ledger.snapshot_reads, [&](const SnapshotRead& read) {
      if (read.is_statement != is_statement) return false;
      return is_statement ? !read.stamps.empty() : read.balance != accounts.get_workload().initial_balance;
    });
    ASSERT_NE(read, ledger.snapshot_reads.end());
    const uint64_t clock = std::exchange(read->clock, 1);
    EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr(is_statement ? "statement" : "the balance")));
    read->clock = clock;
  }
}

}  // namespace
}  // namespace tideline::bench
