#include "bench/accounts/account_set.h"

#include <algorithm>
#include <future>
#include <mutex>
#include <numeric>
#include <utility>

#include "bench/connection.h"

namespace tideline::bench {
namespace {

constexpr size_t kMaxAccountsPerBatch = 500;
constexpr size_t kMaxBatchBytes = size_t{1} << 20;
// Enough to keep a site's shards busy during a WAN round trip.
constexpr size_t kPendingBatchesPerSite = 128;
constexpr auto kBatchTimeout = std::chrono::seconds(60);

// Most ranges fit in a short first page, so many accounts share a transaction. The rest get long pages.
struct PageSize {
  uint32_t row_count;
  size_t accounts_per_batch;
};
constexpr PageSize kFirstPage = {100, 100};
constexpr PageSize kLaterPage = {10'000, 4};

// Submits the batches of one BatchJob, and keeps the first failure.
class BatchSubmitter {
 public:
  BatchSubmitter(const AccountSet::BatchJob& job, const AccountSpace& space) : job_(job), space_(space) {}

  void submit_batch(std::vector<AccountId> accounts, client::Client& client, PendingCounter& pending) {
    if (has_failed_ || accounts.empty()) return;
    client::Transaction transaction;
    for (const AccountId account : accounts)
      job_.add_operations(account, space_.get_partition(account), transaction);
    pending.add_request();
    auto on_final = [this, &pending, accounts = std::move(accounts)](const client::Result& result) {
      handle_result(accounts, result);
      pending.remove_request();
    };
    client.submit(transaction, {.on_final = std::move(on_final)});
  }

  void throw_if_failed() const {
    if (has_failed_) throw std::runtime_error(job_.description + " failed: " + failure_);
  }

 private:
  void handle_result(std::span<const AccountId> accounts, const client::Result& result) {
    const std::lock_guard lock(mutex_);
    if (result.is_committed()) {
      if (job_.handle_result) job_.handle_result(accounts, result);
    } else if (!has_failed_.exchange(true)) {
      const bool is_described = result.outcome == client::Outcome::kRejected && job_.describe_rejection;
      failure_ = is_described ? job_.describe_rejection(accounts, result) : result.to_string();
    }
  }

  const AccountSet::BatchJob& job_;
  const AccountSpace& space_;
  std::mutex mutex_;
  std::atomic<bool> has_failed_ = false;
  std::string failure_;
};

}  // namespace

AccountSet::AccountSet(const ClusterConfig& config, Workload workload, uint32_t account_count,
                       AccountSlice slice)
    : config_(config), workload_(std::move(workload)), space_(config, account_count), slice_(slice) {}

size_t AccountSet::get_balance_batch_size() const {
  return std::clamp<size_t>(kMaxBatchBytes / (workload_.max_value_bytes + 1), 1, kMaxAccountsPerBatch);
}

client::ClientOptions AccountSet::make_site_options(SiteId site) const {
  client::ClientOptions options = make_client_options(config_, site, slice_.index / get_site_step());
  options.timeout = kBatchTimeout;
  // A queue of large batches is no reason to move to a distant node.
  options.failover_timeout = kBatchTimeout / 4;
  return options;
}

uint32_t AccountSet::get_site_step() const {
  return std::gcd(slice_.count, uint32_t{space_.get_site_count()});
}

void AccountSet::run_batches(const BatchJob& job) const {
  BatchSubmitter submitter(job, space_);
  run_at_sites(kPendingBatchesPerSite, [&](SiteId site, client::Client& client, PendingCounter& pending) {
    std::vector<std::vector<AccountId>> batches(space_.get_topology().shards.size());
    for (AccountId account = site; account < space_.get_id_count(); account += space_.get_site_count()) {
      if (!slice_.contains_account(account) || (job.is_selected && !job.is_selected(account))) continue;
      std::vector<AccountId>& batch = batches[space_.find_shard(account)];
      batch.push_back(account);
      if (batch.size() == job.accounts_per_batch)
        submitter.submit_batch(std::exchange(batch, {}), client, pending);
    }
    for (std::vector<AccountId>& batch : batches) submitter.submit_batch(std::move(batch), client, pending);
  });
  submitter.throw_if_failed();
}

void AccountSet::scan_rows(const std::string& description, std::string_view prefix,
                           absl::flat_hash_map<AccountId, std::string> start_items,
                           const std::function<void(AccountId, const client::Row&)>& visit) const {
  const std::string end_item = client::get_prefix_end(prefix);
  for (PageSize page = kFirstPage; !start_items.empty(); page = kLaterPage) {
    absl::flat_hash_map<AccountId, std::string> next_items;
    const auto add_scan = [&](AccountId account, std::string_view partition,
                              client::Transaction& transaction) {
      transaction.scan(partition,
                       {.start = start_items.at(account), .end = end_item, .limit = page.row_count});
    };
    const auto visit_rows = [&](std::span<const AccountId> batch, const client::Result& result) {
      for (size_t index = 0; index < batch.size(); ++index) {
        const std::vector<client::Row>& rows = result.get_rows(index);
        for (const client::Row& row : rows) visit(batch[index], row);
        if (rows.size() == page.row_count) next_items[batch[index]] = rows.back().item + '\0';
      }
    };
    run_batches({description, page.accounts_per_batch,
                 [&](AccountId account) { return start_items.contains(account); }, add_scan, visit_rows});
    start_items = std::move(next_items);
  }
}

void AccountSet::run_at_sites(size_t max_pending_requests, const SiteTask& task) const {
  const uint32_t site_step = get_site_step();
  std::vector<std::future<void>> tasks;
  for (SiteId site = slice_.index % site_step; site < space_.get_site_count(); site = site + site_step) {
    tasks.push_back(std::async(std::launch::async, [&, site] {
      client::ClientOptions options = make_site_options(site);
      options.max_pending_requests = max_pending_requests;
      PendingCounter pending;
      client::Client client(options);
      task(site, client, pending);
      pending.wait_until_zero();
    }));
  }
  for (std::future<void>& site_task : tasks) site_task.get();
}

}  // namespace tideline::bench
