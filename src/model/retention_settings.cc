#include "model/retention_settings.h"

#include <fmt/format.h>

#include "model/limits.h"

namespace tideline {
namespace {

bool is_too_short(uint64_t duration_us) { return duration_us != 0 && duration_us < kMinRetentionUs; }

}  // namespace

std::string find_nesting_error(const RetentionPolicy& policy, const HistoryPolicy& inner) {
  for (const HistoryPolicy& outer : policy.history) {
    if (!inner.prefix.starts_with(outer.prefix)) continue;
    if (inner.duration_us != 0 && inner.duration_us <= outer.duration_us) continue;
    return fmt::format("the history {:?} cannot outlast {:?}, whose retention includes it", inner.prefix,
                       outer.prefix);
  }
  return {};
}

std::string find_untimed_write_error(const RetentionPolicy& policy,
                                     std::optional<Duration> untimed_write_age) {
  if (policy.request_id_duration_us == 0 || !untimed_write_age || *untimed_write_age >= kUntimedWriteWindow)
    return {};
  return fmt::format(
      "a write without a request time arrived {}s ago, and a retention of request ids would answer such "
      "writes "
      "as EXPIRED. Give every write a UUIDv7 as its id, or a request_time, and repeat this command after {}s "
      "without one",
      *untimed_write_age / std::chrono::seconds(1), kUntimedWriteWindow / std::chrono::seconds(1));
}

std::string find_policy_error(const RetentionPolicy& policy) {
  if (is_too_short(policy.request_id_duration_us)) return "the retention of request ids must be at least 1s";
  if (is_too_short(policy.result_duration_us)) return "the retention of results must be at least 1s";
  if (policy.history.size() > kMaxHistoryPrefixCount)
    return fmt::format("the policy has {} history prefixes; the limit is {}", policy.history.size(),
                       kMaxHistoryPrefixCount);
  for (const auto& [prefix, duration_us, includes_plain_items] : policy.history) {
    if (prefix.size() > kMaxItemBytes - kStampSuffixBytes)
      return fmt::format("a history prefix has {} bytes; the limit is {}", prefix.size(),
                         kMaxItemBytes - kStampSuffixBytes);
    if (duration_us < kMinRetentionUs)
      return fmt::format("the retention of the history {:?} must be at least 1s", prefix);
    if (std::string error = find_nesting_error(policy, {prefix, duration_us}); !error.empty()) return error;
  }
  return {};
}

}  // namespace tideline
