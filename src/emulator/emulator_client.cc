#include "emulator/emulator_client.h"

#include "emulator/control_socket.h"
#include "emulator/json_format.h"

namespace tideline {
namespace {

using nlohmann::json;

// Returns the rules that are in force after the request.
absl::StatusOr<std::vector<LinkRule>> call_emulator(const std::filesystem::path& socket, json request) try {
  const auto text = emulator::send_control_request(socket, format_versioned_json(std::move(request)));
  if (!text.ok()) return text.status();
  const json response = parse_versioned_json(*text);
  const absl::Status status(response.at("code").get<absl::StatusCode>(),
                            response.at("message").get<std::string>());
  if (!status.ok()) return status;
  return response.at("rules").get<std::vector<LinkRule>>();
} catch (const std::exception& error) {
  return absl::InternalError(std::string("invalid response from the emulator: ") + error.what());
}

}  // namespace

absl::Status EmulatorClient::add_node(const EmulatedNode& node) const {
  return call_emulator(control_socket_, {{"command", "add_node"}, {"node", node}}).status();
}

absl::Status EmulatorClient::set_rule(const LinkRule& rule) const { return set_rules({rule}); }

absl::Status EmulatorClient::set_rules(const std::vector<LinkRule>& rules) const {
  return call_emulator(control_socket_, {{"command", "set"}, {"rules", rules}}).status();
}

absl::Status EmulatorClient::remove_rule(std::string_view name) const {
  return call_emulator(control_socket_, {{"command", "remove"}, {"name", name}}).status();
}

absl::Status EmulatorClient::reset_rules() const {
  return call_emulator(control_socket_, {{"command", "reset"}}).status();
}

absl::StatusOr<std::vector<LinkRule>> EmulatorClient::list_rules() const {
  return call_emulator(control_socket_, {{"command", "list"}});
}

}  // namespace tideline
