// An import's file in either format, and its validation before the first write.
#pragma once

#include <filesystem>

#include "import/csv_reader.h"

namespace tideline {

enum class InputFormat : uint8_t { kJsonLines, kCsv };

struct InputFile {
  std::filesystem::path path;
  InputFormat format = InputFormat::kJsonLines;
  CsvMapping csv_mapping;
  // Precedes every partition of the file.
  std::string partition_prefix;
  // The items that have one of these prefixes and end with a stamp are history, also without a mark.
  std::vector<std::string> history_prefixes;
};

struct InputSummary {
  uint64_t row_count = 0;
  // Covers the keys, the values and their order, but not their notation.
  uint64_t checksum = 0;

  bool operator==(const InputSummary&) const = default;
};

// Visits the rows in order. Throws std::runtime_error with the path, the line and the cause.
void read_input_file(
    const InputFile& file, InputRowVisitor visit_row, SkipReporter report_skip = [](const std::string&) {});
// Like read_input_file, but also throws if a key occurs twice.
InputSummary validate_input_file(const InputFile& file, InputRowVisitor visit_row, SkipReporter report_skip);

// Adds `row` to the count and the checksum of `summary`.
void add_to_summary(const client::RowView& row, InputSummary& summary);

}  // namespace tideline
