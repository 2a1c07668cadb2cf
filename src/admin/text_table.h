// Aligned columns for a terminal.
#pragma once

#include <string>
#include <vector>

namespace tideline {

// The first `text_column_count` columns are aligned left, and the others right. Cells get C escapes. No row
// is longer than the first.
std::string format_table(const std::vector<std::vector<std::string>>& rows, size_t text_column_count);

}  // namespace tideline
