#include "config/unknown_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <optional>

namespace tideline {
namespace {

constexpr size_t kMaxListedNameCount = 24;

// Returns the Levenshtein distance.
size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t column = 1; column < row.size(); ++column) {
      const size_t substitution = diagonal + (character == right[column - 1] ? 0 : 1);
      diagonal = row[column];
      row[column] = std::min({substitution, row[column] + 1, row[column - 1] + 1});
    }
  }
  return row.back();
}

std::optional<std::string> find_similar_name(const std::string& name, const std::vector<std::string>& names) {
  std::optional<std::string> best;
  size_t best_distance = name.size() / 3 + 2;
  for (const std::string& candidate : names) {
    const size_t distance = compute_edit_distance(name, candidate);
    if (distance >= best_distance || distance >= name.size()) continue;
    best = candidate;
    best_distance = distance;
  }
  return best;
}

}  // namespace

std::string describe_unknown_name(std::string_view kind, std::string_view name,
                                  const std::vector<std::string>& known_names) {
  std::string message = fmt::format("unknown {} \"{}\"", kind, absl::Utf8SafeCEscape(std::string(name)));
  if (const auto similar = find_similar_name(absl::AsciiStrToLower(std::string(name)), known_names)) {
    return fmt::format("{}; did you mean \"{}\"?", message, *similar);
  }
  if (known_names.empty() || known_names.size() > kMaxListedNameCount) return message;
  return fmt::format("{}; expected one of: {}", message, fmt::join(known_names, ", "));
}

}  // namespace tideline
