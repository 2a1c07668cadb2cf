// The error message for a misspelled key, command, node or other name.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tideline {

// Returns 'unknown KIND "NAME"', followed by the most similar of `known_names` or else by a list of them.
std::string describe_unknown_name(std::string_view kind, std::string_view name,
                                  const std::vector<std::string>& known_names);

}  // namespace tideline
