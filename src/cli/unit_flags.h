// Flags whose values have units, in the same notation as the cluster file.
#pragma once

#include <functional>
#include <string>

#include "cli/number_flags.h"
#include "config/units.h"

namespace tideline {

// A longer duration could overflow a time point in nanoseconds.
constexpr Duration kMaxFlagDuration = std::chrono::years(100);

// Accepts values such as "70ms" and "1.5s".
inline CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                        const std::function<void(Duration)>& set_value,
                                        const std::string& description) {
  const auto parse_value = [=](const std::string& text) {
    const std::optional<Duration> value = parse_duration(text);
    if (!value)
      throw CLI::ValidationError(name, "expected a duration with a unit, such as 70ms or 2s; found " + text +
                                           explain_duration_error(text));
    if (*value > kMaxFlagDuration)
      throw CLI::ValidationError(name, "expected at most 100 years; found " + text);
    set_value(*value);
  };
  return command.add_option_function<std::string>(name, parse_value, description)->type_name("DURATION");
}

// `value` must outlive the parsing. Its initial value is the default.
inline CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                        const std::string& description) {
  return add_duration_option(
             command, name, [&value](Duration parsed) { value = parsed; }, description)
      ->default_str(value == Duration::zero() ? "" : format_duration(value));
}

// Accepts values such as "64MiB" and "8GB".
inline CLI::Option* add_byte_count_option(CLI::App& command, const std::string& name,
                                          const std::function<void(uint64_t)>& set_value,
                                          const std::string& description) {
  const auto parse_value = [=](const std::string& text) {
    const std::optional<uint64_t> value = parse_byte_count(text);
    if (!value)
      throw CLI::ValidationError(name, "expected a byte count, such as 64MiB or 8GB; found " + text);
    set_value(*value);
  };
  return command.add_option_function<std::string>(name, parse_value, description)->type_name("SIZE");
}

}  // namespace tideline
