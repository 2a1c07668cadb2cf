#include "emulator/json_format.h"

#include <fmt/format.h>

namespace tideline {

using nlohmann::json;

std::string format_versioned_json(json object) {
  object["version"] = kEmulatorFormatVersion;
  return object.dump(-1, ' ', /*ensure_ascii=*/false, json::error_handler_t::replace);
}

json parse_versioned_json(std::string_view text) {
  json object = json::parse(text);
  if (const int version = object.at("version"); version != kEmulatorFormatVersion) {
    throw std::runtime_error(
        fmt::format("format version is {}, expected {}", version, kEmulatorFormatVersion));
  }
  return object;
}

std::string format_emulator_options(const EmulatorOptions& options) {
  return format_versioned_json({{"nodes", options.nodes},
                                {"base_rules", options.base_rules},
                                {"control_socket", options.control_socket.string()},
                                {"random_seed", options.random_seed}});
}

absl::StatusOr<EmulatorOptions> parse_emulator_options(std::string_view text) try {
  const json object = parse_versioned_json(text);
  EmulatorOptions options;
  object.at("nodes").get_to(options.nodes);
  options.base_rules = object.value("base_rules", options.base_rules);
  options.control_socket = object.at("control_socket").get<std::string>();
  options.random_seed = object.value("random_seed", options.random_seed);
  return options;
} catch (const std::exception& error) {
  return absl::InvalidArgumentError(fmt::format("invalid emulator options: {}", error.what()));
}

}  // namespace tideline
