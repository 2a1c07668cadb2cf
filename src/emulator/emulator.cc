#include "emulator/emulator.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/descriptor_limit.h"
#include "emulator/client_proxy.h"
#include "emulator/control_socket.h"
#include "emulator/forwarder.h"
#include "emulator/json_format.h"
#include "model/ids.h"

namespace tideline::emulator {
namespace {

using nlohmann::json;

constexpr size_t kMaxForwarderCount = 2;
constexpr size_t kCoresPerForwarder = 8;
// The datagrams of an idle cluster grow with the square of its node count, so a large one gets more threads.
constexpr size_t kNodesPerForwarder = 12;
// Keeps the list of rules within one control message.
constexpr size_t kMaxRuleListBytes = 128 << 10;

absl::StatusOr<net::SocketAddress> resolve_loopback_address(const std::string& text) {
  absl::StatusOr<net::SocketAddress> address = net::SocketAddress::resolve_address(text);
  if (!address.ok() || address->is_loopback()) return address;
  return absl::InvalidArgumentError(
      fmt::format("emulator address {} is not loopback", address->format_text()));
}

absl::StatusOr<Destination> make_destination(const EmulatorOptions& options, size_t node_index) {
  const auto address = resolve_loopback_address(options.nodes[node_index].proxy_address);
  if (!address.ok()) return address.status();
  auto socket = net::UdpSocket::bind_address(*address);
  if (!socket.ok()) return socket.status();
  Destination destination{node_index, *std::move(socket)};
  destination.create_links(options);
  return destination;
}

class UdpEmulator final : public Emulator {
 public:
  UdpEmulator(EmulatorOptions options, FileDescriptor control_socket)
      : options_(std::move(options)), control_socket_(std::move(control_socket)) {
    // The client proxies refer to the elements.
    options_.nodes.reserve(kMaxNodeCount);
  }

  ~UdpEmulator() override {
    control_thread_.request_stop();
    poller_.wake_thread();
    unlink(options_.control_socket.c_str());
  }

  absl::Status start_threads() {
    const size_t core_count = std::thread::hardware_concurrency();
    const size_t max_count =
        std::max(std::clamp<size_t>(core_count / kCoresPerForwarder, 1, kMaxForwarderCount),
                 std::min(options_.nodes.size() / kNodesPerForwarder, core_count / 2));
    std::vector<std::vector<Destination>> groups(std::min(max_count, options_.nodes.size()));
    std::vector<net::SocketAddress> listen_addresses;
    for (size_t index = 0; index < options_.nodes.size(); ++index) {
      const auto listen_address = resolve_loopback_address(options_.nodes[index].listen_address);
      if (!listen_address.ok()) return listen_address.status();
      listen_addresses.push_back(*listen_address);
      auto destination = make_destination(options_, index);
      if (!destination.ok()) return destination.status();
      groups[index % groups.size()].push_back(*std::move(destination));
    }
    for (std::vector<Destination>& group : groups) {
      forwarders_.push_back(std::make_unique<Forwarder>(options_, listen_addresses, std::move(group)));
    }
    raise_descriptor_limit();
    auto client_proxy = ClientProxy::create_proxy(options_.nodes);
    if (!client_proxy.ok()) return client_proxy.status();
    client_proxies_.push_back(*std::move(client_proxy));
    poller_.add_descriptor(control_socket_.get_descriptor());
    control_thread_ = std::jthread([this](const std::stop_token& stop) { run_control_loop(stop); });
    return absl::OkStatus();
  }

 private:
  void run_control_loop(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      poller_.wait_until(Time::max());
      answer_control_request(control_socket_, [&](const std::string& request) {
        const absl::Status status = execute_request(request);
        return format_versioned_json(
            {{"code", status.code()}, {"message", std::string(status.message())}, {"rules", rules_}});
      });
    }
  }

  absl::Status execute_request(const std::string& text) try {
    const json request = parse_versioned_json(text);
    const std::string command = request.at("command");
    if (command == "list") return absl::OkStatus();
    if (command == "add_node") return add_node(request.at("node"));
    if (command == "set") return set_rules(request.at("rules"));
    if (command == "remove") return remove_rule(request.at("name"));
    if (command == "reset") return replace_rules({});
    return absl::InvalidArgumentError(fmt::format("unknown command \"{}\"", absl::CHexEscape(command)));
  } catch (const std::exception& error) {
    return absl::InvalidArgumentError(fmt::format("invalid control request: {}", error.what()));
  }

  absl::Status add_node(const EmulatedNode& node) {
    std::vector<EmulatedNode>& nodes = options_.nodes;
    if (std::ranges::count(nodes, node.name, &EmulatedNode::name) > 0) return absl::OkStatus();
    if (nodes.size() >= kMaxNodeCount || forwarders_.empty())
      return absl::FailedPreconditionError(fmt::format("cannot add a node to {} nodes", nodes.size()));
    const auto listen_address = resolve_loopback_address(node.listen_address);
    if (!listen_address.ok()) return listen_address.status();
    nodes.push_back(node);
    auto destination = make_destination(options_, nodes.size() - 1);
    auto client_proxy =
        destination.ok() ? ClientProxy::create_proxy({&nodes.back(), 1}) : destination.status();
    if (!client_proxy.ok()) {
      nodes.pop_back();
      return client_proxy.status();
    }
    client_proxies_.push_back(*std::move(client_proxy));
    const size_t owner_index = (nodes.size() - 1) % forwarders_.size();
    forwarders_[owner_index]->add_node(*listen_address, *std::move(destination));
    for (size_t index = 0; index < forwarders_.size(); ++index) {
      if (index != owner_index) forwarders_[index]->add_node(*listen_address, std::nullopt);
    }
    return replace_rules(rules_);
  }

  static size_t erase_rule(std::vector<LinkRule>& rules, const std::string& name) {
    return std::erase_if(rules, [&](const LinkRule& rule) { return rule.name == name; });
  }

  absl::Status set_rules(const std::vector<LinkRule>& added_rules) {
    std::vector<LinkRule> rules = rules_;
    for (const LinkRule& rule : added_rules) {
      if (const absl::Status status = check_rule(rule, options_.nodes); !status.ok()) return status;
      erase_rule(rules, rule.name);
      rules.push_back(rule);
    }
    if (json(rules).dump().size() > kMaxRuleListBytes) {
      return absl::ResourceExhaustedError(
          fmt::format("the rules exceed {} bytes of JSON", kMaxRuleListBytes));
    }
    return replace_rules(std::move(rules));
  }

  absl::Status remove_rule(const std::string& name) {
    std::vector<LinkRule> rules = rules_;
    if (erase_rule(rules, name) > 0) return replace_rules(std::move(rules));
    return absl::NotFoundError(fmt::format("no rule is named \"{}\"", absl::CHexEscape(name)));
  }

  absl::Status replace_rules(std::vector<LinkRule> rules) {
    rules_ = rules;
    rules.insert(rules.end(), options_.base_rules.begin(), options_.base_rules.end());
    for (const std::unique_ptr<Forwarder>& forwarder : forwarders_) forwarder->apply_rules(rules);
    for (const std::unique_ptr<ClientProxy>& proxy : client_proxies_) proxy->apply_rules(rules);
    return absl::OkStatus();
  }

  // Only the control thread uses it after the start.
  EmulatorOptions options_;
  const FileDescriptor control_socket_;
  net::Poller poller_;
  std::vector<std::unique_ptr<Forwarder>> forwarders_;
  std::vector<std::unique_ptr<ClientProxy>> client_proxies_;
  std::vector<LinkRule> rules_;
  std::jthread control_thread_;
};

}  // namespace
}  // namespace tideline::emulator

namespace tideline {

absl::StatusOr<std::unique_ptr<Emulator>> Emulator::create_emulator(EmulatorOptions options) {
  for (const LinkRule& rule : options.base_rules) {
    if (const absl::Status status = emulator::check_rule(rule, options.nodes); !status.ok()) return status;
  }
  auto control_socket = emulator::bind_control_socket(options.control_socket);
  if (!control_socket.ok()) return control_socket.status();
  auto instance = std::make_unique<emulator::UdpEmulator>(std::move(options), *std::move(control_socket));
  if (const absl::Status status = instance->start_threads(); !status.ok()) return status;
  return instance;
}

}  // namespace tideline
