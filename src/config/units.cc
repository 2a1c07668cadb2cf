#include "config/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <charconv>
#include <cmath>
#include <span>

namespace tideline {
namespace {

struct Unit {
  std::string_view name;
  uint64_t factor;
};

// Days are only parsed.
constexpr Unit kDurationUnits[] = {{"h", 3'600'000'000}, {"m", 60'000'000}, {"s", 1'000'000},
                                   {"ms", 1'000},        {"us", 1},         {"d", 86'400'000'000}};
constexpr Unit kByteUnits[] = {
    {"TiB", uint64_t{1} << 40}, {"GiB", 1 << 30},      {"MiB", 1 << 20},  {"KiB", 1 << 10}, {"B", 1},
    {"TB", 1'000'000'000'000},  {"GB", 1'000'000'000}, {"MB", 1'000'000}, {"kB", 1'000},    {"", 1}};
// Quantities fit int64_t.
constexpr double kMaxQuantity = 0x1p62;

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const std::string stripped(absl::StripAsciiWhitespace(std::string(text)));
  double number = 0;
  const auto [end, error] =
      std::from_chars(stripped.data(), stripped.data() + stripped.size(), number, std::chars_format::fixed);
  if (error != std::errc() || !(number >= 0)) return std::nullopt;
  const std::string unit_name = absl::AsciiStrToLower(absl::StripLeadingAsciiWhitespace(end));
  for (const Unit& unit : units) {
    const double quantity = number * static_cast<double>(unit.factor);
    if (absl::AsciiStrToLower(std::string(unit.name)) == unit_name && quantity <= kMaxQuantity) {
      return std::llround(quantity);
    }
  }
  return std::nullopt;
}

// Uses the first of `units` that divides `quantity`. One of them has the factor 1.
std::string format_quantity(uint64_t quantity, std::span<const Unit> units) {
  const Unit* unit = units.data();
  while (unit->factor != 1 && (quantity == 0 || quantity % unit->factor != 0)) ++unit;
  return fmt::format("{}{}", quantity / unit->factor, unit->name);
}

bool has_ambiguous_unit(std::string_view text) {
  return absl::EndsWith(absl::StripTrailingAsciiWhitespace(std::string(text)), "M");
}

}  // namespace

std::string explain_duration_error(std::string_view text) {
  return has_ambiguous_unit(text) ? "; M could mean minutes or months, so write m for minutes, or d for days"
                                  : "";
}

std::optional<Duration> parse_duration(std::string_view text) {
  if (has_ambiguous_unit(text)) return std::nullopt;
  const std::optional<uint64_t> microseconds = parse_quantity(text, kDurationUnits);
  if (!microseconds) return std::nullopt;
  return Duration(*microseconds);
}

std::string format_duration(Duration duration) { return format_quantity(duration.count(), kDurationUnits); }

std::optional<uint64_t> parse_byte_count(std::string_view text) { return parse_quantity(text, kByteUnits); }

std::string format_byte_count(uint64_t byte_count) { return format_quantity(byte_count, kByteUnits); }

}  // namespace tideline
