// Converts the status of a library to the exception with which a command fails.
#pragma once

#include <absl/status/statusor.h>

#include <stdexcept>
#include <string>
#include <utility>

namespace tideline {

inline void throw_on_error(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
}

template <typename T>
T get_value_or_throw(absl::StatusOr<T> result) {
  throw_on_error(result.status());
  return *std::move(result);
}

}  // namespace tideline
