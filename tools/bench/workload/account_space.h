// The accounts of a benchmark: their numbers, sites, partitions and stored values.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "bench/workload/workload.h"
#include "config/cluster_config.h"
#include "tideline/value.h"

namespace tideline::bench {

// Accounts are dealt to the sites in turn: first the fee accounts, then room for the merchants, then the
// ordinary accounts. So an id means the same account in every workload.
using AccountId = uint32_t;

// An account has two integer balances, or one balance inside a byte value. With a debit limit, it also has
// the total of its debits and the limit on that.
constexpr std::array<std::string_view, 4> kBalanceItems = {"balance", "savings", "spent", "limit"};
constexpr uint8_t kSpentIndex = 2;
constexpr uint8_t kLimitIndex = 3;
constexpr std::string_view kHistoryPrefix = "h/";
constexpr std::string_view kHistoryEnd = "h0";
constexpr std::string_view kRunningBalancePrefix = "r/";

// "PREFIX~NUMBER", where PREFIX is the first one of the account's site.
class PartitionName {
 public:
  static constexpr size_t kMaxPrefixBytes = 64;

  PartitionName(std::string_view prefix, uint32_t number);
  operator std::string_view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, kMaxPrefixBytes + 16> bytes_;
  size_t size_;
};

class AccountSpace {
 public:
  // Throws std::runtime_error if a site has no prefix, or fewer than two ordinary accounts.
  AccountSpace(const ClusterConfig& config, uint32_t ordinary_count);

  SiteId get_site_count() const { return site_count_; }
  // One more than the largest id.
  AccountId get_id_count() const { return first_ordinary_ + ordinary_count_; }
  uint32_t get_ordinary_count(SiteId site) const {
    return (ordinary_count_ + site_count_ - 1 - site) / site_count_;
  }

  AccountId get_fee_account(SiteId site) const { return site; }
  AccountId get_merchant(uint32_t index) const { return site_count_ + index; }
  AccountId get_ordinary(SiteId site, uint32_t index) const {
    return first_ordinary_ + index * site_count_ + site;
  }
  bool is_ordinary(AccountId account) const { return account >= first_ordinary_; }
  // Returns the `index` for which get_ordinary returns `account`.
  uint32_t get_ordinary_index(AccountId account) const { return (account - first_ordinary_) / site_count_; }

  // Throws ConfigError if there is no such site.
  SiteId get_site_id(std::string_view name) const;
  SiteId get_site(AccountId account) const { return account % site_count_; }
  PartitionName get_partition(AccountId account) const {
    return {prefixes_[get_site(account)], account / site_count_};
  }
  ShardId find_shard(AccountId account) const { return topology_.find_shard(get_partition(account)); }
  const Topology& get_topology() const { return topology_; }

 private:
  Topology topology_;
  std::vector<std::string> site_names_;
  std::vector<std::string> prefixes_;
  SiteId site_count_;
  AccountId first_ordinary_;
  uint32_t ordinary_count_;
};

// Returns what a load stores in each of the kBalanceItems that the accounts of `workload` have.
std::vector<int64_t> get_initial_balances(const Workload& workload);

// Returns `size` incompressible bytes, at most the largest value. `variant` selects among many such strings.
std::string_view get_filler(size_t size, uint64_t variant);

// Returns the byte value that holds `balance`. Its size is log-uniform over the accounts.
std::string encode_byte_value(const Workload& workload, AccountId account, int64_t balance);
// Returns none if `value` does not have the form that `workload` stores.
std::optional<int64_t> decode_balance(const Workload& workload, const client::Value& value);

}  // namespace tideline::bench
