// The record of a CSV file that names its columns. Spreadsheets may save a title above it.
#pragma once

#include <istream>
#include <optional>
#include <string>
#include <vector>

namespace tideline {

// A line above the header that has a field other than whitespace.
struct PrecedingLine {
  uint64_t line_number = 0;
  std::string text;
  // Without surrounding whitespace.
  std::vector<std::string> fields;
};

struct CsvHeader {
  std::vector<std::string> column_names;
  char delimiter = ',';
  uint64_t line_number = 1;
  std::vector<PrecedingLine> preceding_lines;

  // Ignores ASCII case. Throws InputError if several columns have `name`.
  std::optional<size_t> find_column(const std::string& name) const;
  // Also throws InputError if no column has `name`. Its message ends with `hint`.
  size_t require_column(const std::string& name, const std::string& hint = "") const;
};

// Returns the first record that has all of `required_names`, and seeks `input` to its start. Throws
// InputError, which ends with `hint` if a column is missing.
CsvHeader seek_csv_header(std::istream& input, const std::vector<std::string>& required_names,
                          const std::string& hint = "");

}  // namespace tideline
