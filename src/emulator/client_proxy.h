// A TCP proxy in front of each node's client address, which delays or withholds the bytes of its connections.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <vector>

#include "emulator/emulator.h"

namespace tideline::emulator {

// Serves on its own thread until it is destroyed.
class ClientProxy {
 public:
  // Listens on the client_proxy_address of each node that has one. `nodes` must outlive the result.
  static absl::StatusOr<std::unique_ptr<ClientProxy>> create_proxy(std::span<const EmulatedNode> nodes);
  virtual ~ClientProxy() = default;

  // Returns once `rules` are in force.
  virtual void apply_rules(std::span<const LinkRule> rules) = 0;
};

}  // namespace tideline::emulator
