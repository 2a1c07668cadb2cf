// Kills, pauses and planned restarts of server processes.
#include <absl/time/clock.h>
#include <fmt/core.h>

#include <deque>
#include <future>

#include "admin/cluster_certificates.h"
#include "system/system_fixture.h"

namespace tideline {
namespace {

using ProcessFaultTest = SystemTest;

// The time has the format of the server logs, so that the lines can be sorted together.
void print_client_event(std::string_view site_name, std::string_view event) {
  fmt::print("time={} client={} event=\"{}\"\n",
             absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::Now(), absl::UTCTimeZone()), site_name, event);
}

// Repeats one transaction with `window` of them in flight, and counts the outcomes.
class TransferStream {
 public:
  // With `prints_events`, each aborted send and each withdrawn provisional answer is printed.
  TransferStream(const ClusterConfig& config, SiteId site, client::Transaction transaction, int window,
                 bool prints_events = false)
      : site_name_(config.sites[site].name),
        prints_events_(prints_events),
        transaction_(std::move(transaction)),
        active_count_(window),
        client_({.endpoints = config.get_client_endpoints(site),
                 .tls = find_client_tls_options(config.tls_directory, config.access),
                 .on_abort = [this](client::AbortReason reason) {
                   if (prints_events_)
                     print_client_event(site_name_, fmt::format("send aborted: {}", to_string(reason)));
                 }}) {
    for (int index = 0; index < window; ++index) submit_transaction();
  }

  ~TransferStream() { is_stopping_ = true; }

  // Returns once the transactions in flight have their outcomes.
  void stop_and_drain() {
    is_stopping_ = true;
    while (active_count_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  std::atomic<int64_t> committed_count = 0;
  std::atomic<int64_t> uncommitted_count = 0;
  std::atomic<int64_t> aborted_send_count = 0;
  std::atomic<int64_t> rollback_count = 0;

 private:
  void submit_transaction() {
    const auto on_final = [this](const client::Result& result) {
      ++(result.is_committed() ? committed_count : uncommitted_count);
      aborted_send_count += result.counts.abort_count;
      rollback_count += result.counts.rollback_count;
      if (result.is_committed() && !is_stopping_) return submit_transaction();
      --active_count_;
    };
    const auto on_rollback = [this] {
      if (prints_events_) print_client_event(site_name_, "provisional answer withdrawn");
    };
    client_.submit(transaction_, {.on_rollback = on_rollback, .on_final = on_final}, {.timeout = kTimeout});
  }

  const std::string site_name_;
  const bool prints_events_;
  const client::Transaction transaction_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<int> active_count_;
  client::Client client_;
};

using TransferStreams = std::deque<TransferStream>;

// Returns a condition that holds once every stream has committed `count` more transactions.
std::function<bool()> make_progress_condition(const TransferStreams& streams, int64_t count) {
  std::vector<int64_t> targets;
  for (const TransferStream& stream : streams) targets.push_back(stream.committed_count + count);
  return [&streams, targets] {
    return std::ranges::equal(streams, targets, [](const TransferStream& stream, int64_t target) {
      return stream.committed_count >= target;
    });
  };
}

TEST_F(ProcessFaultTest, ConfirmedDataSurvivesKillOfEveryProcess) {
  start_cluster();
  const LocalCluster::NodeSet all = cluster_->find_nodes("all");
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  for (int round = 1; round <= 2; ++round) {
    wait_for_confirmations();
    ASSERT_THAT(execute_at(kVirginia, make_transfer("virginia/alice", "singapore/bob", 10)), is_committed());
    cluster_->kill_nodes(all, InFlightData::kDrop);
    // The second kill strikes while the shards recover.
    for (const NodeId node : all) cluster_->start_node(node);
    wait_until("a node serves", [&] { return get_node_status(kTokyo).state() == v1::NodeStatus::SERVING; });
    cluster_->kill_nodes(all, InFlightData::kDrop);
    heal_cluster();
    EXPECT_EQ(read_balance(kTokyo, "virginia/alice"), 100 - 10 * round);
    EXPECT_EQ(read_balance(kTokyo, "singapore/bob"), 10 * round);
  }
}

TEST_F(ProcessFaultTest, ResumedLeaderConfirmsNothingFromItsOldState) {
  start_cluster();
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 10)), is_committed());
  cluster_->pause_node(kVirginia);
  ASSERT_THAT(execute_at(kOregon, make_transfer("virginia/alice", "oregon/bob", 10)), is_committed());

  // These wait in the socket of the paused process, and arrive before any message of the new leader.
  cluster_->isolate_nodes({kVirginia});
  auto read = std::async([&] { return read_balance(kVirginia, "virginia/alice"); });
  auto payment = std::async(
      [&] { return execute_at(kVirginia, make_transfer("virginia/alice", "virginia/carol", 10)); });
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  cluster_->resume_node(kVirginia);
  EXPECT_EQ(read.wait_for(kObservationTime), std::future_status::timeout);
  cluster_->heal_links();

  EXPECT_EQ(read.get(), 0);
  EXPECT_THAT(payment.get(), HasOutcome(client::Outcome::kRejected));
  EXPECT_EQ(read_balance(kTokyo, "virginia/carol"), 0);
}

TEST_F(ProcessFaultTest, HotAccountStarvesNobodyAndSurvivesItsLeader) {
  start_cluster();
  const ClusterConfig& config = cluster_->get_config();
  const std::string merchant = "tokyo/merchant";
  constexpr int64_t kInitialBalance = 1'000'000;
  ASSERT_THAT(execute_at(kTokyo, make_deposit(merchant, kInitialBalance)), is_committed());
  TransferStreams credits;
  TransferStreams others;
  others.emplace_back(config, kOregon, make_transfer(merchant, "oregon/refund", 1), 2);
  others.emplace_back(config, kFrankfurt, client::Transaction().get(merchant, "balance"), 2);
  const auto wait_for_progress = [&] {
    wait_until("every site's credits commit", make_progress_condition(credits, 500));
    wait_until("debits and reads commit", make_progress_condition(others, 5));
  };
  // The second round doubles the clients.
  for (int round = 0; round < 2; ++round) {
    for (SiteId site = 0; site < config.sites.size(); ++site) {
      credits.emplace_back(config, site,
                           make_deposit(config.sites[site].name + "/payer", -1).add(merchant, "balance", 1),
                           150);
    }
    wait_for_progress();
  }
  cluster_->kill_node(kTokyo, InFlightData::kDrop);
  wait_for_progress();

  int64_t credit_count = 0;
  for (TransferStreams* streams : {&credits, &others}) {
    for (TransferStream& stream : *streams) {
      stream.stop_and_drain();
      EXPECT_EQ(stream.uncommitted_count, 0);
      if (streams == &credits) credit_count += stream.committed_count;
    }
  }
  EXPECT_EQ(read_balance(kOregon, merchant), kInitialBalance + credit_count - others.front().committed_count);
  heal_cluster();
}

TEST_F(ProcessFaultTest, RollingRestartAbortsNothing) {
  start_cluster();
  const ClusterConfig& config = cluster_->get_config();
  const auto get_account = [&](size_t site) {
    return config.sites[site % config.sites.size()].name + "/account";
  };
  TransferStreams streams;
  for (SiteId site = 0; site < config.sites.size(); ++site) {
    streams.emplace_back(config, site,
                         make_deposit(get_account(site), 1).add(get_account(site + 2), "balance", 1), 10,
                         /*prints_events=*/true);
  }
  for (const NodeId node : cluster_->find_nodes("all")) {
    wait_until("every site commits", make_progress_condition(streams, 20));
    cluster_->stop_node(node);
    heal_cluster();
  }
  for (TransferStream& stream : streams) stream.stop_and_drain();
  for (size_t site = 0; site < streams.size(); ++site) {
    EXPECT_EQ(streams[site].uncommitted_count, 0) << "site " << site;
    EXPECT_EQ(streams[site].aborted_send_count, 0) << "site " << site;
    EXPECT_EQ(streams[site].rollback_count, 0) << "site " << site;
    EXPECT_EQ(read_balance(kVirginia, get_account(site + 2)),
              streams[site].committed_count + streams[(site + 2) % streams.size()].committed_count);
  }
}

}  // namespace
}  // namespace tideline
