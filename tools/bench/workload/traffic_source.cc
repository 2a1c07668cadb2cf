#include "bench/workload/traffic_source.h"

#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/codec.h"
#include "base/hash.h"
#include "bench/workload/account_groups.h"

namespace tideline::bench {
namespace {

// More than any account can hold, so the share of rejections stays constant however long a run lasts.
constexpr int64_t kUnfundedAmount = 100'000 * kMaxInitialBalance;
constexpr int64_t kFeeAmount = 1;
// A site may have a single shard, so a cross-shard pair may not exist.
constexpr int kMaxCrossShardDrawCount = 16;

}  // namespace

TrafficSource::TrafficSource(const Workload& workload, const AccountSpace& accounts, const Options& options)
    : workload_(workload),
      accounts_(accounts),
      options_(options),
      random_(hash_bytes(encode(options.stream_index), options.seed)),
      id_random_(hash_bytes(encode(options.stream_index), options.run_id)) {
  std::vector<double> weights;
  for (SiteId site = 0; site < accounts.get_site_count(); ++site) {
    samplers_.emplace_back(accounts.get_ordinary_count(site), workload.zipf_exponent, site + 1,
                           accounts.get_site_count());
    weights.push_back(samplers_.back().get_total_weight());
  }
  any_site_ = absl::discrete_distribution<uint16_t>(weights.begin(), weights.end());
  weights[options.site] = 0;
  other_site_ = absl::discrete_distribution<uint16_t>(weights.begin(), weights.end());
  move_hot_spots(0);
  const std::vector<double> rates = compute_class_rates(options.total_rate);
  site_rate_ = std::accumulate(rates.begin(), rates.end(), 0.0);
  if (site_rate_ > 0) classes_ = absl::discrete_distribution<uint32_t>(rates.begin(), rates.end());
}

double TrafficSource::get_site_share(const TrafficClass& traffic) const {
  if (!traffic.client_site.empty())
    return accounts_.get_site_id(traffic.client_site) == options_.site ? 1 : 0;
  const GroupIndex group = traffic.has_local_payee ? traffic.payee_group : traffic.account_group;
  if (group == kOrdinaryGroup) return any_site_.probabilities()[options_.site];
  return static_cast<double>(groups_[group].local.size()) / static_cast<double>(groups_[group].all.size());
}

// The classes with a rate are served first, then those with a rate per account. The shares divide the rest.
std::vector<double> TrafficSource::compute_class_rates(double total_rate) const {
  const auto get_group_rate = [&](const TrafficClass& traffic) {
    return traffic.rate_per_account * static_cast<double>(groups_[traffic.account_group].all.size());
  };
  double fixed_rate = 0;
  double group_rate = 0;
  for (const TrafficClass& traffic : workload_.classes) {
    fixed_rate += traffic.rate;
    group_rate += get_group_rate(traffic);
  }
  const double granted_fixed_rate = std::min(fixed_rate, total_rate);
  const double granted_group_rate = std::min(
      group_rate * std::min(1.0, total_rate / workload_.reference_rate), total_rate - granted_fixed_rate);
  const auto get_class_rate = [&](const TrafficClass& traffic) {
    if (traffic.rate > 0) return traffic.rate * granted_fixed_rate / fixed_rate;
    if (traffic.rate_per_account > 0) return get_group_rate(traffic) * granted_group_rate / group_rate;
    return traffic.share * (total_rate - granted_fixed_rate - granted_group_rate);
  };
  std::vector<double> rates;
  for (const TrafficClass& traffic : workload_.classes)
    rates.push_back(get_class_rate(traffic) * get_site_share(traffic));
  return rates;
}

void TrafficSource::move_hot_spots(int64_t period_index) {
  hot_spot_period_index_ = period_index;
  rank_offset_ = hash_bytes(encode(period_index), options_.seed) % accounts_.get_ordinary_count(0);
  groups_.clear();
  for (GroupIndex group = 0; group < workload_.groups.size(); ++group) {
    GroupMembers& members = groups_.emplace_back();
    members.all = list_group_members(workload_, group, accounts_, rank_offset_);
    std::ranges::copy_if(members.all, std::back_inserter(members.local),
                         [&](AccountId account) { return accounts_.get_site(account) == options_.site; });
  }
  covered_accounts_.clear();
  for (const TrafficClass& traffic : workload_.classes) {
    const std::vector<AccountId>& members = groups_[traffic.account_group].all;
    if (traffic.account_count > 1) covered_accounts_.insert(members.begin(), members.end());
  }
}

double TrafficSource::draw_interval(double rate) { return -std::log(1 - draw_fraction(random_)) / rate; }

AccountId TrafficSource::draw_ordinary(SiteId site) {
  const uint32_t index = samplers_[site].draw_index(random_) + rank_offset_;
  return accounts_.get_ordinary(site, index % accounts_.get_ordinary_count(site));
}

AccountId TrafficSource::draw_member(const std::vector<AccountId>& members) {
  return members[draw_below(random_, members.size())];
}

AccountId TrafficSource::draw_first_account(const TrafficClass& traffic) {
  if (traffic.account_group == kOrdinaryGroup) return draw_ordinary(options_.site);
  const GroupMembers& members = groups_[traffic.account_group];
  if (!traffic.client_site.empty()) return draw_member(members.all);
  return traffic.account_group == kFeeGroup ? members.local[0] : draw_member(members.local);
}

void TrafficSource::draw_other_read_accounts(const TrafficClass& traffic, Payment& payment) {
  std::vector<AccountId> candidates = groups_[traffic.account_group].all;
  std::erase(candidates, payment.account);
  for (AccountId account = payment.account; payment.shards.size() < traffic.account_count;) {
    if (traffic.has_distinct_sites) {
      std::erase_if(candidates, [&](AccountId other) {
        return accounts_.get_site(other) == accounts_.get_site(account);
      });
    }
    account = std::exchange(candidates[draw_below(random_, candidates.size())], candidates.back());
    candidates.pop_back();
    payment.other_read_accounts.push_back(account);
    payment.shards.push_back(accounts_.find_shard(account));
  }
}

AccountId TrafficSource::draw_payee(const TrafficClass& traffic, SiteId site) {
  if (traffic.payee_group == kOrdinaryGroup) return draw_ordinary(site);
  if (traffic.has_local_payee) return draw_member(groups_[traffic.payee_group].local);
  if (traffic.payee_group == kFeeGroup) return accounts_.get_fee_account(site);
  return draw_member(groups_[traffic.payee_group].all);
}

int64_t TrafficSource::draw_amount(bool is_debit) {
  if (is_debit && draw_event(random_, workload_.unfunded_share)) return kUnfundedAmount;
  if (is_debit && draw_event(random_, workload_.over_limit_share)) return workload_.debit_limit + 1;
  return 1 + static_cast<int64_t>(draw_below(random_, workload_.max_amount));
}

void TrafficSource::draw_transfer(const TrafficClass& traffic, Payment& payment) {
  SiteId site = options_.site;
  if (!traffic.cross_region_share) {
    site = any_site_(random_);
  } else if (draw_event(random_, *traffic.cross_region_share)) {
    site = other_site_(random_);
  }
  AccountId payee = draw_payee(traffic, site);
  payment.shards.push_back(accounts_.find_shard(payee));
  for (int draw_count = 1; payment.shards[0] == payment.shards[1]; ++draw_count) {
    const bool needs_other_shard = traffic.is_cross_shard && draw_count < kMaxCrossShardDrawCount;
    if (payee != payment.account && !needs_other_shard) break;
    if (traffic.payee_group == kOrdinaryGroup || traffic.account_group != kOrdinaryGroup) {
      payee = draw_payee(traffic, site);
      payment.shards[1] = accounts_.find_shard(payee);
    } else {
      payment.account = draw_ordinary(options_.site);
      payment.shards[0] = accounts_.find_shard(payment.account);
    }
  }
  const int64_t amount = draw_amount(/*is_debit=*/true);
  payment.legs.push_back({.account = payment.account, .amount = -amount});
  payment.legs.push_back({.account = payee, .amount = amount});
  payment.reads_payee_balance = traffic.reads_payee_balance;
  if (draw_event(random_, traffic.fee_share)) {
    const AccountId fee_account = accounts_.get_fee_account(options_.site);
    payment.legs[0].amount -= kFeeAmount;
    payment.legs.push_back({.account = fee_account, .amount = kFeeAmount});
    payment.shards.push_back(accounts_.find_shard(fee_account));
  }
}

void TrafficSource::draw_request_id(Duration unix_time, Payment& payment) {
  std::array<uint64_t, 2> words = {id_random_(), id_random_()};
  if (!workload_.has_random_request_ids) {
    // RFC 9562, version 7: 48 bits of milliseconds, the version, 12 random bits, the variant, 62 random bits.
    const auto unix_ms = static_cast<uint64_t>(unix_time.count() / 1000);
    words[0] = htobe64(unix_ms << 16 | 0x7000 | (words[0] & 0xFFF));
    words[1] = htobe64(uint64_t{2} << 62 | words[1] >> 2);
  }
  std::memcpy(payment.request_id.data(), words.data(), sizeof(words));
  payment.request_time = unix_time;
}

void TrafficSource::draw_payment(Duration unix_time, Payment& payment) {
  if (workload_.hot_spot_period > Duration(0) &&
      unix_time / workload_.hot_spot_period != hot_spot_period_index_) {
    move_hot_spots(unix_time / workload_.hot_spot_period);
  }
  payment.class_index = classes_(random_);
  const TrafficClass& traffic = workload_.classes[payment.class_index];
  payment.kind = traffic.kind;
  payment.account = draw_first_account(traffic);
  payment.shards.push_back(accounts_.find_shard(payment.account));
  if (traffic.account_count > 1) draw_other_read_accounts(traffic, payment);
  if (!traffic.is_read()) draw_write(traffic, unix_time, payment);
  if (payment.has_debit() && draw_event(random_, workload_.hold_share)) split_hold(unix_time, payment);
  classify_accounts(payment);
}

void TrafficSource::split_hold(Duration unix_time, Payment& payment) {
  const auto capture = std::make_shared<Payment>(payment);
  capture->kind = PaymentKind::kCapture;
  capture->class_index = workload_.classes.size() - 1;
  capture->hold = std::make_shared<Hold>(Hold{payment.account, payment.request_id, -payment.legs[0].amount});
  capture->legs[0].amount = 0;
  draw_request_id(unix_time + workload_.capture_delay, *capture);
  classify_accounts(*capture);
  payment.capture = capture;
  payment.legs.resize(1);
  payment.shards.resize(1);
  payment.reads_payee_balance = false;
}

bool TrafficSource::is_hot_account(AccountId account) const {
  if (!accounts_.is_ordinary(account)) return false;
  const SiteId site = accounts_.get_site(account);
  const uint64_t count = accounts_.get_ordinary_count(site);
  const uint64_t site_rank = (accounts_.get_ordinary_index(account) + count - rank_offset_ % count) % count;
  return site_rank * accounts_.get_site_count() + site < workload_.hot_account_count;
}

void TrafficSource::classify_accounts(Payment& payment) const {
  const auto touches_any = [&](const auto& is_member) {
    return is_member(payment.account) || std::ranges::any_of(payment.legs, is_member, &Leg::account) ||
           std::ranges::any_of(payment.other_read_accounts, is_member);
  };
  payment.touches_covered_account = !covered_accounts_.empty() && touches_any([&](AccountId account) {
    return covered_accounts_.contains(account);
  });
  payment.touches_hot_account = workload_.hot_account_count > 0 &&
                                touches_any([&](AccountId account) { return is_hot_account(account); });
}

void TrafficSource::draw_write(const TrafficClass& traffic, Duration unix_time, Payment& payment) {
  payment.history_random_bytes = workload_.history_random_bytes;
  if (traffic.has_payee()) {
    draw_transfer(traffic, payment);
  } else if (traffic.kind == PaymentKind::kDeposit) {
    payment.legs.push_back({.account = payment.account, .amount = draw_amount(/*is_debit=*/false)});
  } else if (traffic.kind == PaymentKind::kWithdrawal) {
    payment.legs.push_back({.account = payment.account, .amount = -draw_amount(/*is_debit=*/true)});
  } else {
    const auto source = static_cast<uint8_t>(random_() & 1);
    const int64_t amount = draw_amount(/*is_debit=*/true);
    payment.legs.push_back({payment.account, source, true, -amount});
    payment.legs.push_back({payment.account, static_cast<uint8_t>(1 - source), false, amount});
  }
  payment.is_resent =
      traffic.kind != PaymentKind::kInteractive && draw_event(random_, workload_.resend_share);
  draw_request_id(unix_time, payment);
}

}  // namespace tideline::bench
