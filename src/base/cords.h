// Helpers for byte strings whose parts stay with their owners instead of being copied.
#pragma once

#include <absl/strings/cord.h>

#include <string_view>
#include <utility>

namespace tideline {

// Returns a cord that refers to `bytes`, and destroys `owner` with its last reference, on any thread. Without
// an `owner`, `bytes` must outlive the cord.
template <typename Owner = std::nullptr_t>
absl::Cord make_cord_reference(std::string_view bytes, Owner owner = {}) {
  return absl::MakeCordFromExternal({bytes.data(), bytes.size()}, [owner = std::move(owner)] {});
}

}  // namespace tideline
