// Writes rows as JSON Lines, as in docs/applications/snapshot-reads.md. Equal rows have equal lines.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string_view>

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
  // Appends the member `name` if `bytes` is UTF-8, and otherwise `name`_base64, without the opening quote.
  void append_member(std::string_view name, std::string_view bytes);
  void append_text(std::string_view text) { buffer_.append(text); }
  void flush_buffer();

  std::FILE* const output_;
  fmt::memory_buffer buffer_;
  uint64_t row_count_ = 0;
};

}  // namespace tideline
