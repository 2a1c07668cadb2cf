#include "admin/text_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>

namespace tideline {

std::string format_table(const std::vector<std::vector<std::string>>& rows, size_t text_column_count) {
  std::vector<size_t> widths(rows[0].size());
  for (const std::vector<std::string>& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], absl::CEscape(row[column]).size());
  }
  std::string text;
  for (const std::vector<std::string>& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = absl::CEscape(row[column]);
      text += column < text_column_count ? fmt::format("{:<{}}  ", cell, widths[column])
                                         : fmt::format("{:>{}}  ", cell, widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

}  // namespace tideline
