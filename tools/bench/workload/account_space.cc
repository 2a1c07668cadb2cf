#include "bench/workload/account_space.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>

#include "base/codec.h"
#include "base/hash.h"
#include "bench/workload/random.h"
#include "config/config_error.h"
#include "config/unknown_name.h"
#include "model/limits.h"

namespace tideline::bench {

PartitionName::PartitionName(std::string_view prefix, uint32_t number) {
  char* cursor = std::copy(prefix.begin(), prefix.end(), bytes_.data());
  *cursor++ = '~';
  size_ = std::to_chars(cursor, bytes_.data() + bytes_.size(), number).ptr - bytes_.data();
}

AccountSpace::AccountSpace(const ClusterConfig& config, uint32_t ordinary_count)
    : topology_(config.make_topology()),
      site_names_(config.get_site_names()),
      site_count_(static_cast<SiteId>(config.sites.size())),
      first_ordinary_((2 + kMaxMerchantCount / site_count_) * site_count_),
      ordinary_count_(ordinary_count) {
  for (const SiteConfig& site : config.sites) {
    if (site.prefixes.empty() || site.prefixes[0].size() > PartitionName::kMaxPrefixBytes) {
      throw std::runtime_error(
          fmt::format("the benchmark needs a partition prefix of at most {} bytes at site {}",
                      PartitionName::kMaxPrefixBytes, site.name));
    }
    prefixes_.push_back(site.prefixes[0]);
  }
  if (ordinary_count < 2U * site_count_) {
    throw std::runtime_error(fmt::format("--accounts is {}, but {} sites need at least {}", ordinary_count,
                                         site_count_, 2 * site_count_));
  }
}

SiteId AccountSpace::get_site_id(std::string_view name) const {
  const auto site = std::ranges::find(site_names_, name);
  if (site == site_names_.end()) throw ConfigError(describe_unknown_name("site", name, site_names_));
  return site - site_names_.begin();
}

std::vector<int64_t> get_initial_balances(const Workload& workload) {
  const int64_t balance = workload.initial_balance;
  if (workload.has_byte_values()) return {balance};
  if (workload.debit_limit == 0) return {balance, balance};
  return {balance, balance, 0, workload.debit_limit};
}

std::string_view get_filler(size_t size, uint64_t variant) {
  constexpr size_t kVariantCount = size_t{8} << 20;
  static const std::string pool = [] {
    std::string bytes(kVariantCount + kMaxValueBytes, '\0');
    Random random;
    for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
      const uint64_t word = random();
      std::memcpy(&bytes[offset], &word, sizeof(word));
    }
    return bytes;
  }();
  return std::string_view(pool).substr(variant % kVariantCount, size);
}

std::string encode_byte_value(const Workload& workload, AccountId account, int64_t balance) {
  const uint64_t hash = hash_bytes(encode(account));
  const double size_ratio = static_cast<double>(workload.max_value_bytes) / workload.min_value_bytes;
  const double size = workload.min_value_bytes * std::pow(size_ratio, static_cast<double>(hash) * 0x1p-64);
  std::string value(get_filler(std::lround(size), hash + balance));
  std::memcpy(value.data(), &balance, sizeof(balance));
  return value;
}

std::optional<int64_t> decode_balance(const Workload& workload, const client::Value& value) {
  if (!workload.has_byte_values()) {
    return value.kind == client::Value::Kind::kInteger ? std::optional(value.integer) : std::nullopt;
  }
  int64_t balance = 0;
  if (value.bytes.size() < sizeof(balance)) return std::nullopt;
  std::memcpy(&balance, value.bytes.data(), sizeof(balance));
  return balance;
}

}  // namespace tideline::bench
