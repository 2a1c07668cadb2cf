// The record of a CSV file that names its columns. Spreadsheets may save a title above it.
#pragma once

#include <istream>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tideline {

struct CsvHeader {
  std::vector<std::string> column_names;
  char delimiter = ',';
  uint64_t line_number = 1;
  // The fields of the earlier records that have one for each column, by line number.
  std::map<uint64_t, std::vector<std::string>> preceding_records;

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
