// The errors that the parsers of a request share.
#pragma once

#include <absl/status/status.h>
#include <fmt/core.h>

#include <string_view>

namespace tideline {

inline absl::Status make_malformed_error() {
  return absl::InvalidArgumentError("the bytes are not a serialized Transaction");
}

inline absl::Status make_unknown_field_error(std::string_view message_name, int field_number) {
  return absl::InvalidArgumentError(fmt::format("{} has the unknown field {}", message_name, field_number));
}

}  // namespace tideline
