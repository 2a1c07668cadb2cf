// Changes the rules of a running emulator. A change is in force when the call returns.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string_view>
#include <utility>
#include <vector>

#include "emulator/emulator.h"

namespace tideline {

// Thread-safe: each call makes its own connection.
class EmulatorClient {
 public:
  explicit EmulatorClient(std::filesystem::path control_socket)
      : control_socket_(std::move(control_socket)) {}

  // Starts to forward the datagrams of one more node, unless it has a node of that name.
  absl::Status add_node(const EmulatedNode& node) const;
  absl::Status set_rule(const LinkRule& rule) const;
  // Sets all of the rules at once, or none if one is invalid.
  absl::Status set_rules(const std::vector<LinkRule>& rules) const;
  // Fails with kNotFound if no rule has this name.
  absl::Status remove_rule(std::string_view name) const;
  // Removes every rule except the base rules.
  absl::Status reset_rules() const;
  absl::StatusOr<std::vector<LinkRule>> list_rules() const;

 private:
  std::filesystem::path control_socket_;
};

}  // namespace tideline
