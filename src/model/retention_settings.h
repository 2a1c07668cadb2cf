// What operators have asked of all shards. Any two values merge, so they may travel in any order.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/time.h"

namespace tideline {

constexpr uint64_t kMinRetentionUs = 1'000'000;

struct HistoryPolicy {
  std::string prefix;
  uint64_t duration_us = 0;
  // The operator has declared that existing plain items with a stamp suffix may expire too.
  bool includes_plain_items = false;

  auto operator<=>(const HistoryPolicy&) const = default;
  TIDELINE_FIELDS(prefix, duration_us, includes_plain_items)
};

// A duration of 0 means forever.
struct RetentionPolicy {
  // The leader of kPolicyShard accepts one policy for each version, and elsewhere the higher version wins. It
  // is 0 until an operator sets one.
  uint64_t version = 0;
  // A time of day that has certainly passed: one that the shards trust already, or that the operator has
  // typed.
  uint64_t start_clock = 0;
  uint64_t request_id_duration_us = 0;
  uint64_t result_duration_us = 0;
  std::vector<HistoryPolicy> history;

  // Results never outlast their request ids.
  uint64_t get_effective_result_duration() const {
    const auto [shorter, longer] = std::minmax(request_id_duration_us, result_duration_us);
    return shorter != 0 ? shorter : longer;
  }
  auto operator<=>(const RetentionPolicy&) const = default;
  TIDELINE_FIELDS(version, start_clock, request_id_duration_us, result_duration_us, history)
};

// The shard that orders the changes of the policy.
constexpr uint16_t kPolicyShard = 0;

// Every checkpoint has all history prefixes that a policy has ever had.
constexpr size_t kMaxHistoryPrefixCount = 64;

// Returns an empty string unless a prefix of `policy` would make `inner` expire early. A duration of 0 in
// `inner` means forever.
std::string find_nesting_error(const RetentionPolicy& policy, const HistoryPolicy& inner);
// Returns the field, the value and the limit if `policy` is invalid, and otherwise an empty string.
std::string find_policy_error(const RetentionPolicy& policy);

// A write without a request time prevents the start of a retention of request ids for this long.
constexpr Duration kUntimedWriteWindow = std::chrono::minutes(1);

// For a cluster in which no request id has expired yet. Returns an empty string unless `policy` would refuse
// writes like the one that lacked a request time `untimed_write_age` ago.
std::string find_untimed_write_error(const RetentionPolicy& policy,
                                     std::optional<Duration> untimed_write_age);

// The deadline of erasures: under any later policy, the stored results up to `erasure_clock` expire after the
// retention that was in effect when they were requested.
struct ErasureLimit {
  uint64_t erasure_clock = 0;
  uint64_t result_duration_us = 0;

  bool operator==(const ErasureLimit&) const = default;
  TIDELINE_FIELDS(erasure_clock, result_duration_us)
};

struct RetentionSettings {
  RetentionPolicy policy;
  // The clock of the last request for a purge of what was deleted until then.
  uint64_t purge_clock = 0;
  // The same for an erasure, whose purge also waits until the results until then have expired.
  uint64_t erasure_clock = 0;

  void merge_settings(const RetentionSettings& other) {
    if (other.policy.version != 0 && policy < other.policy) policy = other.policy;
    purge_clock = std::max(purge_clock, other.purge_clock);
    erasure_clock = std::max(erasure_clock, other.erasure_clock);
  }
  bool operator==(const RetentionSettings&) const = default;
  TIDELINE_FIELDS(policy, purge_clock, erasure_clock)
};

}  // namespace tideline
