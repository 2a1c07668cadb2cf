#include "config/controller_table.h"

#include <fmt/core.h>

#include "config/units.h"

namespace tideline {
namespace {

constexpr Duration kMinRepairDelay = std::chrono::seconds(1);
constexpr Duration kMaxRepairDelay = std::chrono::days(365);
constexpr int kMaxMovesPerNode = 64;

}  // namespace

ControllerOptions read_controller_table(const TableReader& root) {
  const TableReader table = root.get_table("controller", {"repair_delay", "balancing", "max_moves_per_node"});
  const ControllerOptions defaults;
  return {
      table.get_duration("repair_delay", kMinRepairDelay, kMaxRepairDelay, defaults.repair_delay),
      table.get_boolean("balancing", defaults.is_balancing_enabled),
      static_cast<int>(
          table.get_integer("max_moves_per_node", 1, kMaxMovesPerNode, defaults.max_moves_per_node)),
  };
}

std::string format_controller_table(const ControllerOptions& options) {
  const ControllerOptions defaults;
  std::string lines;
  if (options.repair_delay != defaults.repair_delay)
    lines += fmt::format("repair_delay = \"{}\"\n", format_duration(options.repair_delay));
  if (options.is_balancing_enabled != defaults.is_balancing_enabled)
    lines += fmt::format("balancing = {}\n", options.is_balancing_enabled);
  if (options.max_moves_per_node != defaults.max_moves_per_node)
    lines += fmt::format("max_moves_per_node = {}\n", options.max_moves_per_node);
  return lines.empty() ? "" : "\n[controller]\n" + lines;
}

void check_controller_options(const ControllerOptions& options) {
  const toml::table document = parse_toml_text(format_controller_table(options), "<options>");
  read_controller_table(TableReader(document, {"controller"}));
}

}  // namespace tideline
