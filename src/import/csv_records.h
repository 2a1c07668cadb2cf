// Splits CSV (RFC 4180, in UTF-8) into records, and tracks their line numbers.
#pragma once

#include <istream>
#include <span>

#include "import/input_row.h"

namespace tideline {

struct CsvRecord {
  // Valid only while the record is visited.
  std::span<const std::string_view> fields;
  // The line on which the record starts.
  uint64_t line_number = 0;
};

// Visits each record that has a field other than whitespace. `first_line_number` is that of the current
// position of `input`. Throws InputError.
void read_csv_records(std::istream& input, char delimiter, uint64_t first_line_number,
                      absl::FunctionRef<void(const CsvRecord&)> visit_record);

}  // namespace tideline
