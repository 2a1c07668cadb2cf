// The time of a request, which tells a late retry from a new request once the cluster has forgotten its id.
// All times are in microseconds since the Unix epoch.
#pragma once

#include <cstdint>
#include <string_view>

namespace tideline {

// 2020-01-01 and 2100-01-01. The bounds expose a wrong unit, and keep all but 1 in 7,000 random byte strings
// from passing as a UUIDv7.
constexpr uint64_t kMinRequestTime = 1'577'836'800'000'000;
constexpr uint64_t kEndOfRequestTimes = 4'102'444'800'000'000;

constexpr bool is_valid_request_time(uint64_t time) {
  return time >= kMinRequestTime && time < kEndOfRequestTimes;
}

// Returns the time in a UUIDv7 of 16 bytes, or of 32 hexadecimal digits with or without its hyphens. Returns
// 0 for any other `request_id`. Stored rows expire by this rule, so it must never accept fewer ids.
uint64_t parse_uuid_time(std::string_view request_id);

// `declared_time` is Transaction::request_time. Returns 0 if the request has no time.
inline uint64_t get_request_time(std::string_view request_id, uint64_t declared_time) {
  return declared_time != 0 ? declared_time : parse_uuid_time(request_id);
}

}  // namespace tideline
