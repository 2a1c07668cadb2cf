#include "archive/format/objects.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace tideline::archive {
namespace {

// Keeps the directories of a file system small, so that a list of the newest objects stays cheap.
constexpr EpochIndex kEpochsPerDirectory = 100'000;

// Returns the first numbers in `name`, padded with zeros. Callers validate them by formatting them again.
std::array<uint64_t, 5> extract_numbers(const std::string& name) {
  std::array<uint64_t, 5> numbers{};
  size_t count = 0;
  for (const absl::string_view part : absl::StrSplit(name, absl::ByAnyChar("/-"))) {
    if (count < numbers.size() && absl::SimpleAtoi(part, &numbers[count])) ++count;
  }
  return numbers;
}

}  // namespace

ShardMap ShardMap::from_topology(const Topology& topology) {
  ShardMap map{static_cast<uint16_t>(topology.get_bucket_count())};
  map.incarnation = topology.version == 0 ? kUnknownIncarnation : topology.incarnation;
  for (const Topology::Route& route : topology.routes) map.routes.push_back({route.prefix, route.shards});
  return map;
}

std::string format_shard_prefix(std::string_view kind_prefix, ShardId shard) {
  return fmt::format("{}{:04}/", kind_prefix, int{shard});
}

std::string LogName::format_name() const {
  return fmt::format("{}{:010}/{:015}-{}-{}", format_shard_prefix(kLogPrefix, shard),
                     last_index / kEpochsPerDirectory, last_index, first_index, resolved_clock);
}

std::optional<LogName> LogName::parse_name(const std::string& name) {
  const auto [shard, directory, last_index, first_index, resolved_clock] = extract_numbers(name);
  const LogName result{static_cast<ShardId>(shard), first_index, last_index, resolved_clock};
  return result.format_name() == name ? std::optional(result) : std::nullopt;
}

std::string BaseName::format_name() const {
  return fmt::format("{}{:015}-{}", format_shard_prefix(kBasePrefix, shard), index, clock);
}

std::optional<BaseName> BaseName::parse_name(const std::string& name) {
  const auto numbers = extract_numbers(name);
  const BaseName result{static_cast<ShardId>(numbers[0]), numbers[1], numbers[2]};
  return result.format_name() == name ? std::optional(result) : std::nullopt;
}

std::string SplitName::format_name() const {
  return fmt::format("{}{:04}-{}-{}", kSplitPrefix, int{child}, int{parent}, clock);
}

std::optional<SplitName> SplitName::parse_name(const std::string& name) {
  const auto numbers = extract_numbers(name);
  const SplitName result{static_cast<ShardId>(numbers[0]), static_cast<ShardId>(numbers[1]), numbers[2]};
  const bool is_valid = result.parent < result.child && result.child < kMaxShardCount;
  return is_valid && result.format_name() == name ? std::optional(result) : std::nullopt;
}

std::string format_table_name(const TableInfo& table) {
  return fmt::format("{}{:020}-{:020}", kTablePrefix, table.table_id, table.checksum);
}

bool is_table_name(const std::string& name) {
  const auto numbers = extract_numbers(name);
  return format_table_name({.checksum = numbers[1], .table_id = numbers[0]}) == name;
}

std::string format_clock_name(std::string_view prefix, uint64_t clock) {
  return fmt::format("{}{:017}", prefix, clock);
}

std::optional<uint64_t> parse_clock_name(std::string_view prefix, const std::string& name) {
  const uint64_t clock = extract_numbers(name)[0];
  return format_clock_name(prefix, clock) == name ? std::optional(clock) : std::nullopt;
}

}  // namespace tideline::archive
