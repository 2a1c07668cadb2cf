// Tells the titles above a CSV header from records, which sorting or joining files can put there.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "import/csv_header.h"

namespace tideline {

// Receives a message about input that is not imported.
using SkipReporter = absl::FunctionRef<void(const std::string&)>;

// Indexes of a header's columns.
struct RecordColumns {
  size_t partition_index = 0;
  std::span<const size_t> integer_indexes;
  // A record with text in one of these has a row, unless an integer column has text too.
  std::span<const size_t> text_indexes;
};

// Throws InputError if a line above the header looks like a record. No rule is certain, so it reports all
// other lines.
void check_title_lines(const CsvHeader& header, const RecordColumns& columns, SkipReporter report_skip);

}  // namespace tideline
