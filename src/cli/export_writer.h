// Writes rows as JSON Lines, as in docs/applications/snapshot-reads.md. Equal rows have equal lines.
#pragma once

#include <cstdio>
#include <string_view>

#include "cli/json_lines_writer.h"
#include "tideline/snapshot.h"

namespace tideline {

// The methods throw std::system_error if `output` fails.
class ExportWriter {
 public:
  ExportWriter(std::FILE* output, std::string_view partition_prefix);

  void write_row(const client::RowView& row);
  // Writes the line that marks the export as complete.
  void finish_export();

 private:
  JsonLinesWriter writer_;
  uint64_t row_count_ = 0;
};

}  // namespace tideline
