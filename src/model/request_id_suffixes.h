// The suffixes that a request id of a write must not have, because internal rows use them.
#pragma once

#include <string_view>

namespace tideline {

// Follows the request id in the key of a shadow row. That leaves the id's own key free for the request of a
// payer who owns the partition.
constexpr std::string_view kShadowSuffix = "\xFF\xFEshadow";
// The same for RequestRow::Role::kResendHint.
constexpr std::string_view kResendHintSuffix = "\xFF\xFEresend";

constexpr bool is_reserved_request_id(std::string_view request_id) {
  return request_id.ends_with(kShadowSuffix) || request_id.ends_with(kResendHintSuffix);
}

}  // namespace tideline
