// The link emulator: a UDP proxy that delays, limits and drops datagrams. See README.md.
//
// Each node has one proxy address, to which all other nodes send. The emulator identifies the sender by its
// source address, which is its listen address.
//
// As a process: write format_emulator_options to FILE and run `tideline emulator --config FILE`. It serves
// once EmulatorClient::list_rules succeeds, and stops on SIGTERM or SIGINT.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "emulator/link_rule.h"

namespace tideline {

struct EmulatedNode {
  std::string name;
  std::string site;
  // HOST:PORT (UDP, loopback) where the node listens.
  std::string listen_address;
  // HOST:PORT (UDP, loopback) where the emulator receives datagrams for the node.
  std::string proxy_address;
  // HOST:PORT (TCP, IPv4 loopback) where the node and the emulator accept clients. Empty if clients connect
  // directly.
  std::string client_listen_address;
  std::string client_proxy_address;
};

struct EmulatorOptions {
  std::vector<EmulatedNode> nodes;
  // The permanent rules, such as the delays between sites. Clients cannot list or remove them.
  std::vector<LinkRule> base_rules;
  // The path of the Unix socket for EmulatorClient.
  std::filesystem::path control_socket;
  uint64_t random_seed = 1;
};

// The options as JSON.
std::string format_emulator_options(const EmulatorOptions& options);
absl::StatusOr<EmulatorOptions> parse_emulator_options(std::string_view text);

// Serves on its own threads until it is destroyed.
class Emulator {
 public:
  static absl::StatusOr<std::unique_ptr<Emulator>> create_emulator(EmulatorOptions options);
  virtual ~Emulator() = default;
};

}  // namespace tideline
