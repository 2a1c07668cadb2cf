// Draws the transactions that the clients of one site send.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/random/discrete_distribution.h>

#include <vector>

#include "bench/workload/payment.h"
#include "bench/workload/zipf_sampler.h"

namespace tideline::bench {

// The ordinary accounts of all sites share one Zipf distribution, and a transaction starts at the site of its
// first account. So the site with the most popular account sends more than the others.
class TrafficSource {
 public:
  struct Options {
    SiteId site = 0;
    // Transactions per second over all sites.
    double total_rate = 0;
    // Chooses the popular accounts. It is the same for all sources of a run.
    uint64_t seed = 0;
    // Differs among the sources of a run.
    uint32_t stream_index = 0;
    // Seeds the request ids, which must differ between two runs with one seed.
    uint64_t run_id = 0;
  };

  // `workload` and `accounts` must outlive this object.
  TrafficSource(const Workload& workload, const AccountSpace& accounts, const Options& options);

  // This site's part of Options::total_rate.
  double get_site_rate() const { return site_rate_; }
  // Returns the seconds to the next arrival of a Poisson process with `rate` arrivals per second.
  double draw_interval(double rate);
  // Fills a default-constructed `payment`. `unix_time` is its arrival time.
  void draw_payment(Duration unix_time, Payment& payment);

 private:
  struct GroupMembers {
    std::vector<AccountId> all;
    // Those at Options::site.
    std::vector<AccountId> local;
  };

  double get_site_share(const TrafficClass& traffic) const;
  std::vector<double> compute_class_rates(double total_rate) const;
  void move_hot_spots(int64_t period_index);
  AccountId draw_ordinary(SiteId site);
  AccountId draw_member(const std::vector<AccountId>& members);
  AccountId draw_first_account(const TrafficClass& traffic);
  void draw_other_read_accounts(const TrafficClass& traffic, Payment& payment);
  AccountId draw_payee(const TrafficClass& traffic, SiteId site);
  int64_t draw_amount(bool is_debit);
  void draw_transfer(const TrafficClass& traffic, Payment& payment);
  void draw_write(const TrafficClass& traffic, Duration unix_time, Payment& payment);
  // Makes `payment` a hold, and moves its credits to a capture.
  void split_hold(Duration unix_time, Payment& payment);
  bool is_hot_account(AccountId account) const;
  // Sets the fields of `payment` by which the report groups it.
  void classify_accounts(Payment& payment) const;
  void draw_request_id(Duration unix_time, Payment& payment);

  const Workload& workload_;
  const AccountSpace& accounts_;
  Options options_;
  Random random_;
  Random id_random_;
  // Indexed by SiteId.
  std::vector<ZipfSampler> samplers_;
  absl::discrete_distribution<uint16_t> any_site_;
  absl::discrete_distribution<uint16_t> other_site_;
  absl::discrete_distribution<uint32_t> classes_;
  // Indexed by GroupIndex.
  std::vector<GroupMembers> groups_;
  // The members of the groups that a class reads several accounts of.
  absl::flat_hash_set<AccountId> covered_accounts_;
  double site_rate_ = 0;
  int64_t hot_spot_period_index_ = 0;
  uint32_t rank_offset_ = 0;
};

}  // namespace tideline::bench
