#include "bench/workload/traffic_source.h"

#include <cmath>
#include <cstring>
#include <numeric>

#include "base/codec.h"
#include "base/hash.h"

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
  any_site_ = absl::discrete_distribution<SiteId>(weights.begin(), weights.end());
  weights[options.site] = 0;
  other_site_ = absl::discrete_distribution<SiteId>(weights.begin(), weights.end());
  for (uint32_t index = 0; index < workload.merchant_count; ++index) {
    const AccountId merchant = accounts.get_merchant(index);
    if (accounts.get_site(merchant) == options.site) site_merchants_.push_back(merchant);
  }
  const std::vector<double> rates = compute_class_rates(options.total_rate);
  site_rate_ = std::accumulate(rates.begin(), rates.end(), 0.0);
  if (site_rate_ > 0) classes_ = absl::discrete_distribution<uint32_t>(rates.begin(), rates.end());
  move_hot_spots(0);
}

double TrafficSource::get_site_share(AccountGroup group) const {
  if (group == AccountGroup::kOrdinary) return any_site_.probabilities()[options_.site];
  if (group == AccountGroup::kFee) return 1.0 / accounts_.get_site_count();
  return static_cast<double>(site_merchants_.size()) / workload_.merchant_count;
}

std::vector<double> TrafficSource::compute_class_rates(double total_rate) const {
  std::vector<double> rates;
  for (const TrafficClass& traffic : workload_.classes) {
    const bool is_fee = traffic.account_group == AccountGroup::kFee;
    rates.push_back(traffic.rate_per_account *
                    (is_fee ? accounts_.get_site_count() : workload_.merchant_count));
  }
  const double fixed_rate = std::accumulate(rates.begin(), rates.end(), 0.0);
  const double granted_rate =
      std::min(fixed_rate * std::min(1.0, total_rate / workload_.reference_rate), total_rate);
  for (size_t index = 0; index < rates.size(); ++index) {
    const TrafficClass& traffic = workload_.classes[index];
    const double rate = traffic.share > 0 ? traffic.share * (total_rate - granted_rate)
                                          : rates[index] * granted_rate / fixed_rate;
    rates[index] = rate * get_site_share(traffic.account_group);
  }
  return rates;
}

void TrafficSource::move_hot_spots(int64_t period_index) {
  hot_spot_period_index_ = period_index;
  rank_offset_ = hash_bytes(encode(period_index), options_.seed) % accounts_.get_ordinary_count(0);
}

double TrafficSource::draw_interval(double rate) { return -std::log(1 - draw_fraction(random_)) / rate; }

AccountId TrafficSource::draw_ordinary(SiteId site) {
  const uint32_t index = samplers_[site].draw_index(random_) + rank_offset_;
  return accounts_.get_ordinary(site, index % accounts_.get_ordinary_count(site));
}

AccountId TrafficSource::draw_first_account(AccountGroup group) {
  if (group == AccountGroup::kOrdinary) return draw_ordinary(options_.site);
  if (group == AccountGroup::kFee) return accounts_.get_fee_account(options_.site);
  return site_merchants_[draw_below(random_, site_merchants_.size())];
}

AccountId TrafficSource::draw_payee(const TrafficClass& traffic, SiteId site) {
  if (traffic.payee_group == AccountGroup::kOrdinary) return draw_ordinary(site);
  if (traffic.payee_group == AccountGroup::kFee) return accounts_.get_fee_account(site);
  return accounts_.get_merchant(draw_below(random_, workload_.merchant_count));
}

int64_t TrafficSource::draw_amount(bool is_debit) {
  if (is_debit && draw_event(random_, workload_.unfunded_share)) return kUnfundedAmount;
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
    if (traffic.payee_group == AccountGroup::kOrdinary) {
      payee = draw_ordinary(site);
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
}

void TrafficSource::draw_payment(Duration unix_time, Payment& payment) {
  if (workload_.hot_spot_period > Duration(0) &&
      unix_time / workload_.hot_spot_period != hot_spot_period_index_) {
    move_hot_spots(unix_time / workload_.hot_spot_period);
  }
  payment.class_index = classes_(random_);
  const TrafficClass& traffic = workload_.classes[payment.class_index];
  payment.kind = traffic.kind;
  payment.account = draw_first_account(traffic.account_group);
  payment.shards.push_back(accounts_.find_shard(payment.account));
  if (traffic.kind == PaymentKind::kRead || traffic.kind == PaymentKind::kStatement) return;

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
