#include "config/controller_table.h"

#include <fmt/core.h>

#include "config/units.h"

namespace tideline {
namespace {

constexpr Duration kMinRepairDelay = std::chrono::seconds(1);
constexpr Duration kMaxRepairDelay = std::chrono::days(365);
constexpr int kMaxMovesPerNode = 64;
constexpr uint64_t kMinSplitBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxSplitBytes = uint64_t{1} << 40;

}  // namespace

ControllerOptions read_controller_table(const TableReader& root) {
  const TableReader table = root.get_table("controller", {"repair_delay", "balancing", "max_moves_per_node",
                                                          "splitting", "split_size", "split_write_rate"});
  const ControllerOptions defaults;
  return {
      table.get_duration("repair_delay", kMinRepairDelay, kMaxRepairDelay, defaults.repair_delay),
      table.get_boolean("balancing", defaults.is_balancing_enabled),
      static_cast<int>(
          table.get_integer("max_moves_per_node", 1, kMaxMovesPerNode, defaults.max_moves_per_node)),
      table.get_boolean("splitting", defaults.is_splitting_enabled),
      table.get_byte_count("split_size", kMinSplitBytes, kMaxSplitBytes, defaults.split_bytes),
      table.get_byte_count("split_write_rate", kMinSplitBytes, kMaxSplitBytes,
                           defaults.split_write_bytes_per_second),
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
  if (options.is_splitting_enabled != defaults.is_splitting_enabled)
    lines += fmt::format("splitting = {}\n", options.is_splitting_enabled);
  if (options.split_bytes != defaults.split_bytes)
    lines += fmt::format("split_size = \"{}\"\n", format_byte_count(options.split_bytes));
  if (options.split_write_bytes_per_second != defaults.split_write_bytes_per_second)
    lines +=
        fmt::format("split_write_rate = \"{}\"\n", format_byte_count(options.split_write_bytes_per_second));
  return lines.empty() ? "" : "\n[controller]\n" + lines;
}

void check_controller_options(const ControllerOptions& options) {
  const toml::table document = parse_toml_text(format_controller_table(options), "<options>");
  read_controller_table(TableReader(document, {"controller"}));
}

}  // namespace tideline
