#pragma once

#include "storage/io/storage_error.h"

namespace tideline {

// Refuses data that has a valid checksum but cannot be converted. That must not count as damage, because the
// other replicas have the same data, and would discard it too.
[[noreturn]] inline void throw_unconvertible_data(std::string_view description) {
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("cannot convert {}, although its checksum is valid", description));
}

}  // namespace tideline
