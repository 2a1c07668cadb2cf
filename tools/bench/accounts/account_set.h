// Bulk access to the accounts through the public API, in single-shard batches from each account's own site.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>

#include "bench/pending_counter.h"
#include "bench/workload/account_space.h"
#include "tideline/client.h"

namespace tideline::bench {

// The accounts whose id is `index` modulo `count`. If `count` is a multiple of the number of sites, they are
// all at one site.
struct AccountSlice {
  uint32_t index = 0;
  uint32_t count = 1;

  bool contains_account(AccountId account) const { return account % count == index; }
};

class AccountSet {
 public:
  struct BatchJob {
    // Names the job in error messages.
    std::string description;
    size_t accounts_per_batch = 0;
    // These two are called from several threads at once. An empty `is_selected` selects all accounts.
    std::function<bool(AccountId)> is_selected;
    std::function<void(AccountId, std::string_view partition, client::Transaction&)> add_operations;
    // Called for each committed batch, by one thread at a time. May be empty.
    std::function<void(std::span<const AccountId>, const client::Result&)> handle_result;
    // Returns the cause of a rejected batch for the error message. May be empty.
    std::function<std::string(std::span<const AccountId>, const client::Result&)> describe_rejection;
  };
  using SiteTask = std::function<void(SiteId, client::Client&, PendingCounter&)>;

  // `config` must outlive this object.
  AccountSet(const ClusterConfig& config, Workload workload, uint32_t account_count, AccountSlice slice = {});

  const ClusterConfig& get_config() const { return config_; }
  const Workload& get_workload() const { return workload_; }
  const AccountSpace& get_space() const { return space_; }
  const AccountSlice& get_slice() const { return slice_; }
  // How many accounts' balances one transaction reads or writes.
  size_t get_balance_batch_size() const;

  // Returns the options of this slice's client at `site`.
  client::ClientOptions make_site_options(SiteId site) const;
  // Throws std::runtime_error if a batch does not commit.
  void run_batches(const BatchJob& job) const;
  // Reads the rows with `prefix` of each account in `start_items`, from that item on, in ascending order. One
  // thread at a time calls `visit`.
  void scan_rows(const std::string& description, std::string_view prefix,
                 absl::flat_hash_map<AccountId, std::string> start_items,
                 const std::function<void(AccountId, const client::Row&)>& visit) const;
  // Runs `task` on one thread for each site, then waits for the requests that it counted.
  void run_at_sites(size_t max_pending_requests, const SiteTask& task) const;

 private:
  // The slice has accounts at the sites that are this far apart.
  uint32_t get_site_step() const;

  const ClusterConfig& config_;
  Workload workload_;
  AccountSpace space_;
  AccountSlice slice_;
};

}  // namespace tideline::bench
